{{- $name := include "fenceq.name" . -}}
{{- if .Values.monitoring.enabled }}
{{- range $role, $job := dict "broker" "fenceq" "store" "fenceq-store" }}
{{- $context := dict "root" $ "role" $role }}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  {{- include "fenceq.metadata" $context | nindent 2 }}
    {{- with $.Values.monitoring.labels }}
    {{- toYaml . | nindent 4 }}
    {{- end }}
spec:
  selector:
    matchLabels:
      {{- include "fenceq.selectorLabels" $context | nindent 6 }}
  podMetricsEndpoints:
    - port: https
      scheme: https
      tlsConfig:
        serverName: {{ $name }}.{{ include "fenceq.domain" $ }}
        ca:
          secret: {name: {{ include "fenceq.tlsSecret" $context }}, key: ca.crt}
      {{- if eq $role "broker" }}
      authorization:
        credentials: {name: {{ $.Values.monitoring.tokenSecret | default (printf "%s-monitoring" $name) | quote }}, key: token}
      {{- end }}
      # The alert rules select by this job, and a pod's name outlasts its address.
      relabelings:
        - {targetLabel: job, replacement: {{ $job }}}
        - {targetLabel: instance, sourceLabels: [__meta_kubernetes_pod_name]}
{{- end }}
{{- end }}
{{- with .Values.monitoring.alertRules }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  {{- include "fenceq.metadata" (dict "root" $ "role" "alerts") | nindent 2 }}
    {{- with $.Values.monitoring.labels }}
    {{- toYaml . | nindent 4 }}
    {{- end }}
spec:
  groups: {{ get (fromYaml .) "groups" | required "monitoring.alertRules must be a Prometheus rule file" | toYaml | nindent 4 }}
{{- end }}
