{{- $name := include "fenceq.initJobName" . -}}
{{- if $name -}}
{{- $context := dict "root" . "role" "init" "name" $name "values" .Values.store -}}
# A rollback applies this manifest again, and must not initialize lost volumes. So the finished Job is kept. If it has been
# deleted, the new one can start no pod, because the second hook deletes its account.
{{- range $events, $deletePolicy := dict "pre-install,pre-upgrade" "before-hook-creation" "pre-rollback,post-delete" "before-hook-creation,hook-succeeded" }}
apiVersion: v1
kind: ServiceAccount
metadata:
  {{- include "fenceq.metadata" $context | nindent 2 }}
  annotations:
    helm.sh/hook: {{ $events | quote }}
    helm.sh/hook-delete-policy: {{ $deletePolicy | quote }}
---
{{- end }}
# This is no hook, because `helm install --wait` would first wait for the store nodes, which wait for this Job.
apiVersion: batch/v1
kind: Job
metadata:
  {{- include "fenceq.metadata" $context | nindent 2 }}
  annotations:
    helm.sh/resource-policy: keep
spec:
  backoffLimit: 10
  activeDeadlineSeconds: 7200
  template:
    metadata:
      labels:
        {{- include "fenceq.selectorLabels" $context | nindent 8 }}
    spec:
      {{- include "fenceq.podSpec" $context | nindent 6 }}
      serviceAccountName: {{ $name }}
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
