{{- $context := dict "root" . "role" "store" "values" .Values.store -}}
{{- $nodes := list -}}
{{- range $index := until (int .Values.store.replicas) -}}
{{- $address := include "fenceq.storeAddress" (dict "root" $ "index" $index) -}}
{{- $nodes = append $nodes (printf "%s-store-%d=%s" (include "fenceq.name" $) $index $address) -}}
{{- end -}}
{{ include "fenceq.roleResources" $context }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  {{- include "fenceq.metadata" $context | nindent 2 }}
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
        {{- with .Values.store.storage.className }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.store.storage.size | quote }}}
