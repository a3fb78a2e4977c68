{{/* The name of the Service for clients, and the prefix of all other names. */}}
{{- define "fenceq.name" -}}
{{- $name := contains "fenceq" .Release.Name | ternary .Release.Name (printf "%s-fenceq" .Release.Name) -}}
{{- /* A StatefulSet's name has at most 52 characters, and the longest suffix has 7. */ -}}
{{- if not (regexMatch "^[a-z]([-a-z0-9]{0,43}[a-z0-9])?$" $name) -}}
{{- fail (printf "the release name gives the resource name %s, which must be a DNS label of at most 45 characters that starts with a letter" $name) -}}
{{- end -}}
{{- $name -}}
{{- end }}

{{- define "fenceq.domain" -}}
{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/* The names under which clients reach any broker, separated by commas. */}}
{{- define "fenceq.clientHosts" -}}
{{- $name := include "fenceq.name" . -}}
{{- $namespaced := printf "%s.%s" $name .Release.Namespace -}}
{{- $hosts := list $name $namespaced (printf "%s.svc" $namespaced) (printf "%s.%s" $name (include "fenceq.domain" .)) -}}
{{- concat $hosts .Values.broker.allowedHosts | join "," -}}
{{- end }}

{{/* The Job that store.initializeOnUpgrade has started, if the previous revision had that value too. */}}
{{- define "fenceq.previousRepairJobName" -}}
{{- $service := lookup "v1" "Service" .Release.Namespace (include "fenceq.name" .) -}}
{{- dig "metadata" "annotations" "fenceq.io/repair-job" "" $service -}}
{{- end }}

{{/*
The name of this revision's Job that initializes the store, or nothing. Helm reuses values, so store.initializeOnUpgrade counts
again only while its previous Job has not succeeded, and no rollback has deleted that Job's account.
 The Jobs of an earlier installation outlast it, and keep their names.
*/}}
{{- define "fenceq.initJobName" -}}
{{- $isRequested := .Values.store.initializeOnUpgrade -}}
{{- with include "fenceq.previousRepairJobName" . -}}
{{- $job := lookup "batch/v1" "Job" $.Release.Namespace . -}}
{{- $isRequested = and $isRequested $job (lookup "v1" "ServiceAccount" $.Release.Namespace .) (not (dig "status" "succeeded" 0 $job)) -}}
{{- end -}}
{{- if or .Release.IsInstall $isRequested -}}
{{- range $number := untilStep (int .Release.Revision) (add .Release.Revision 1000 | int) 1 -}}
{{- $name := printf "%s-init-%d" (include "fenceq.name" $) $number -}}
{{- if not (lookup "batch/v1" "Job" $.Release.Namespace $name) }}{{ $name }}{{ break }}{{ end -}}
{{- end -}}
{{- end -}}
{{- end }}

{{/* The templates below take a dict with "root", the chart's context, and "role". */}}

{{/* A pod of the role has the host name POD.DOMAIN. */}}
{{- define "fenceq.podDomain" -}}
{{ include "fenceq.name" .root }}-{{ .role }}.{{ include "fenceq.domain" .root }}
{{- end }}

{{/* The host:port of the store node with the ordinal "index". */}}
{{- define "fenceq.storeAddress" -}}
{{ include "fenceq.name" .root }}-store-{{ .index }}.{{ include "fenceq.podDomain" (dict "root" .root "role" "store") }}:{{ .root.Values.store.port }}
{{- end }}

{{- define "fenceq.selectorLabels" -}}
app.kubernetes.io/name: fenceq
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{- define "fenceq.metadata" -}}
name: {{ .name | default (printf "%s-%s" (include "fenceq.name" .root) .role) }}
namespace: {{ .root.Release.Namespace | quote }}
labels:
  {{- include "fenceq.selectorLabels" . | nindent 2 }}
  app.kubernetes.io/version: {{ .root.Chart.AppVersion | quote }}
  app.kubernetes.io/managed-by: {{ .root.Release.Service }}
{{- end }}

{{- define "fenceq.tlsSecret" -}}
{{ .root.Values.tlsSecret | default (printf "%s-tls" (include "fenceq.name" .root)) | quote }}
{{- end }}

{{/* The fields of every pod. "values" has the role's scheduling options. */}}
{{- define "fenceq.podSpec" -}}
automountServiceAccountToken: false
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- with .root.Values.image.pullSecrets }}
imagePullSecrets:
  {{- range . }}
  - name: {{ . | quote }}
  {{- end }}
{{- end }}
{{- range $key, $value := pick .values "nodeSelector" "tolerations" "priorityClassName" }}
{{- if $value }}
{{ $key }}: {{ toJson $value }}
{{- end }}
{{- end }}
{{- end }}

{{/* The fields of every container. */}}
{{- define "fenceq.container" -}}
name: {{ .role }}
image: {{ printf "%s:%s" .root.Values.image.repository (.root.Values.image.tag | default .root.Chart.AppVersion) | quote }}
imagePullPolicy: {{ .root.Values.image.pullPolicy }}
terminationMessagePolicy: FallbackToLogsOnError
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{- define "fenceq.tlsArguments" -}}
- --tls-ca=/etc/fenceq/tls/ca.crt
- --tls-cert=/etc/fenceq/tls/tls.crt
- --tls-key=/etc/fenceq/tls/tls.key
{{- end }}

{{/* Netty unpacks its native libraries into /tmp. */}}
{{- define "fenceq.volumeMounts" -}}
- {name: tls, mountPath: /etc/fenceq/tls, readOnly: true}
- {name: tmp, mountPath: /tmp}
{{- end }}

{{- define "fenceq.volumes" -}}
- name: tls
  secret: {secretName: {{ include "fenceq.tlsSecret" . }}, defaultMode: 288} # 0440
- name: tmp
  emptyDir: {}
{{- end }}

{{/* The fields of a store node's or a broker's container. Both name the port of their probes "https". */}}
{{- define "fenceq.nodeContainer" -}}
{{- include "fenceq.container" . }}
env:
  - name: POD_NAME
    valueFrom: {fieldRef: {fieldPath: metadata.name}}
  - name: FENCEQ_JAVA_OPTIONS
    value: {{ printf "-XX:MaxRAMPercentage=40 %s" .values.javaOptions | trim | quote }}
  {{- if .root.Values.spread.zones }}
  # Empty, and then ignored, unless Kubernetes copies this label from the pod's node.
  - name: FENCEQ_{{ upper .role }}_ZONE
    valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
  {{- end }}
resources: {{ toJson .values.resources }}
# A store node verifies its logs before it listens.
startupProbe:
  httpGet: {scheme: HTTPS, port: https, path: /healthz}
  periodSeconds: 2
  timeoutSeconds: 6
  failureThreshold: 900
livenessProbe:
  httpGet: {scheme: HTTPS, port: https, path: /healthz}
  periodSeconds: 10
  timeoutSeconds: 6
  failureThreshold: 6
readinessProbe:
  httpGet: {scheme: HTTPS, port: https, path: /readyz}
  periodSeconds: 2
  timeoutSeconds: 6
  failureThreshold: 2
{{- end }}

{{/* toJson keeps a large number from becoming 1e+06. */}}
{{- define "fenceq.settingArguments" -}}
{{- range $option, $value := .values.settings }}
- {{ printf "--%s=%s" $option (kindIs "string" $value | ternary $value (toJson $value)) | quote }}
{{- end }}
{{- end }}

{{/* The fields of a StatefulSet, up to its pods' containers. */}}
{{- define "fenceq.statefulSetSpec" -}}
serviceName: {{ include "fenceq.name" .root }}-{{ .role }}
replicas: {{ .values.replicas }}
# No store node is ready before the others run. Updates still replace one pod at a time.
podManagementPolicy: Parallel
# Without the partition, the controller would create a deleted pod from its earlier template.
updateStrategy: {type: RollingUpdate, rollingUpdate: {partition: 0}}
selector:
  matchLabels:
    {{- include "fenceq.selectorLabels" . | nindent 4 }}
template:
  metadata:
    labels:
      {{- include "fenceq.selectorLabels" . | nindent 6 }}
    annotations: {{ toJson .values.podAnnotations }}
  spec:
    {{- include "fenceq.podSpec" . | nindent 4 }}
    terminationGracePeriodSeconds: 60
    {{- if .root.Values.spread.hosts }}
    affinity:
      podAntiAffinity:
        requiredDuringSchedulingIgnoredDuringExecution:
          - topologyKey: kubernetes.io/hostname
            labelSelector:
              matchLabels:
                {{- include "fenceq.selectorLabels" . | nindent 16 }}
    {{- end }}
    {{- if .root.Values.spread.zones }}
    topologySpreadConstraints:
      - topologyKey: topology.kubernetes.io/zone
        maxSkew: 1
        {{- if eq .role "store" }}
        minDomains: 3
        whenUnsatisfiable: DoNotSchedule
        {{- else }}
        # The brokers of a lost zone can run in the others.
        whenUnsatisfiable: ScheduleAnyway
        {{- end }}
        labelSelector:
          matchLabels:
            {{- include "fenceq.selectorLabels" . | nindent 12 }}
    {{- end }}
{{- end }}

{{/* The headless Service that names the role's pods, and their disruption budget. */}}
{{- define "fenceq.roleResources" -}}
apiVersion: v1
kind: Service
metadata:
  {{- include "fenceq.metadata" . | nindent 2 }}
spec:
  clusterIP: None
  # A node is ready only once the others reach it, so its name must resolve before that.
  publishNotReadyAddresses: true
  selector:
    {{- include "fenceq.selectorLabels" . | nindent 4 }}
  ports:
    - {name: {{ .role }}, port: {{ .values.port }}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  {{- include "fenceq.metadata" . | nindent 2 }}
spec:
  maxUnavailable: 1
  # Store nodes that still serve are not ready while another is down, and must then not be evicted.
  unhealthyPodEvictionPolicy: IfHealthyBudget
  selector:
    matchLabels:
      {{- include "fenceq.selectorLabels" . | nindent 6 }}
{{- end }}
