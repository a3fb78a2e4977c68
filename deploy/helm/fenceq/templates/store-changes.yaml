{{- /*
A rollback renders no template and follows no procedure, so it must not undo a change of these values. Each change adds a ConfigMap.
A revision's pre-rollback hook creates the ConfigMap of the next change, which fails if that change has been made.
*/ -}}
{{- $store := .Values.store -}}
{{- $values := printf "replicas=%v port=%v size=%v className=%v" $store.replicas $store.port $store.storage.size $store.storage.className -}}
{{- $prefix := printf "%s-no-rollback-past-store-change" (include "fenceq.name" .) -}}
{{- $changes := list -}}
{{- range $index := until 1000 -}}
{{- $stored := dig "metadata" "annotations" "fenceq.io/store-values" "" (lookup "v1" "ConfigMap" $.Release.Namespace (printf "%s-%d" $prefix $index)) -}}
{{- if not $stored }}{{ break }}{{ end -}}
{{- $changes = append $changes $stored -}}
{{- end -}}
{{- if ne $values (last $changes | default "") }}{{ $changes = append $changes $values }}{{ end -}}
{{- range $index, $change := $changes }}
apiVersion: v1
kind: ConfigMap
metadata:
  {{- include "fenceq.metadata" (dict "root" $ "role" "store" "name" (printf "%s-%d" $prefix $index)) | nindent 2 }}
  annotations:
    fenceq.io/store-values: {{ $change | quote }}
# Helm 4 applies a hook to an existing object, where Helm 3 fails to create it.
immutable: true
---
{{- end }}
apiVersion: v1
kind: ConfigMap
metadata:
  {{- include "fenceq.metadata" (dict "root" . "role" "store" "name" (printf "%s-%d" $prefix (len $changes))) | nindent 2 }}
  annotations:
    helm.sh/hook: pre-rollback
    helm.sh/hook-weight: "-1"
    helm.sh/hook-delete-policy: hook-succeeded
data: {hook: pre-rollback}
