{{- $context := dict "root" . "role" "store" "values" .Values.store -}}
{{- $nodes := list -}}
{{- range $index := until (int .Values.store.replicas) -}}
{{- $address := include "fenceq.storeAddress" (dict "root" $ "index" $index) -}}
{{- $nodes = append $nodes (printf "%s-store-%d=%s" (include "fenceq.name" $) $index $address) -}}
{{- end -}}
{{- $storage := .Values.store.storage -}}
{{- $existing := lookup "apps/v1" "StatefulSet" .Release.Namespace (printf "%s-store" (include "fenceq.name" .)) -}}
{{- if $existing -}}
{{- /* Kubernetes would refuse this change only after others have been applied. It also rewrites a size such as 1024Gi. */ -}}
{{- $claim := (first $existing.spec.volumeClaimTemplates).spec -}}
{{- $sizes := list $claim.resources.requests.storage (dig "metadata" "annotations" "fenceq.io/storage-size" "" $existing) -}}
{{- if or (not (has $storage.size $sizes)) (ne $storage.className ($claim.storageClassName | default "")) -}}
{{- fail (printf "store.storage cannot change from size=%s and className=%q while the StatefulSet %s exists; set these values, or see \"Grow the volumes\" in docs/kubernetes.md" (first $sizes) ($claim.storageClassName | default "") $existing.metadata.name) -}}
{{- end -}}
{{- /* No peer would reach the first pod on another port, so the rolling update would end there. */ -}}
{{- $port := (first (first $existing.spec.template.spec.containers).ports).containerPort | int -}}
{{- if and (ne $port (int .Values.store.port)) (dig "status" "readyReplicas" 0 $existing) -}}
{{- fail (printf "store.port cannot change from %d in a rolling update; see \"Change the store's port\" in docs/kubernetes.md" $port) -}}
{{- end -}}
{{- end -}}
{{- if and (include "fenceq.initJobName" .) $existing (not (dig "status" "readyReplicas" 0 $existing)) }}
# No store node is ready without the others, so a rolling update would end after one pod. This hook deletes the StatefulSet,
# which the upgrade then creates again. The volumes stay.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  {{- include "fenceq.metadata" $context | nindent 2 }}
  annotations:
    helm.sh/hook: pre-upgrade
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  {{- include "fenceq.statefulSetSpec" (dict "root" . "role" "store" "values" (set (deepCopy .Values.store) "replicas" 0)) | nindent 2 }}
      containers:
        - {{- include "fenceq.container" $context | nindent 10 }}
---
{{- end }}
{{ include "fenceq.roleResources" $context }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  {{- include "fenceq.metadata" $context | nindent 2 }}
  annotations:
    fenceq.io/storage-size: {{ $storage.size | quote }}
spec:
  {{- include "fenceq.statefulSetSpec" $context | nindent 2 }}
      containers:
        - {{- include "fenceq.nodeContainer" $context | nindent 10 }}
          args:
            - store
            - --name=$(POD_NAME)
            - --nodes={{ join "," $nodes }}
            - --data-dir=/var/lib/fenceq/store
            - --listen=0.0.0.0:{{ .Values.store.port }}
            - --http-listen=0.0.0.0:{{ .Values.store.httpPort }}
            {{- include "fenceq.tlsArguments" $context | nindent 12 }}
            {{- include "fenceq.settingArguments" $context | indent 12 }}
          ports:
            - {name: store, containerPort: {{ .Values.store.port }}}
            - {name: https, containerPort: {{ .Values.store.httpPort }}}
          volumeMounts:
            {{- include "fenceq.volumeMounts" $context | nindent 12 }}
            - {name: data, mountPath: /var/lib/fenceq}
      volumes:
        {{- include "fenceq.volumes" $context | nindent 8 }}
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Retain, whenScaled: Retain}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $storage.className }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources:
          requests: {storage: {{ $storage.size | quote }}}
