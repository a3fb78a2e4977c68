{{- if or .Release.IsInstall .Values.store.initializeOnUpgrade -}}
{{- $name := printf "%s-init-%d" (include "fenceq.name" .) .Release.Revision -}}
{{- $context := dict "root" . "role" "init" "name" $name "values" .Values.store -}}
# This is no hook, because `helm install --wait` would first wait for the store nodes, which wait for this Job.
apiVersion: batch/v1
kind: Job
metadata:
  {{- include "fenceq.metadata" $context | nindent 2 }}
spec:
  backoffLimit: 10
  template:
    metadata:
      labels:
        {{- include "fenceq.selectorLabels" $context | nindent 8 }}
    spec:
      {{- include "fenceq.podSpec" $context | nindent 6 }}
      restartPolicy: Never
      containers:
        - {{- include "fenceq.container" $context | nindent 10 }}
          args:
            - store
            - init
            - --address={{ include "fenceq.storeAddress" (dict "root" . "index" 0) }}
            - --timeout-seconds=600
            {{- include "fenceq.tlsArguments" $context | nindent 12 }}
          resources:
            requests: {cpu: 100m, memory: 512Mi}
            limits: {memory: 512Mi}
          volumeMounts:
            {{- include "fenceq.volumeMounts" $context | nindent 12 }}
      volumes:
        {{- include "fenceq.volumes" $context | nindent 8 }}
{{- end }}
