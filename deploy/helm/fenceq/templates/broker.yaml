{{- $context := dict "root" . "role" "broker" "values" .Values.broker -}}
{{- $name := include "fenceq.name" . -}}
{{- $addresses := list -}}
{{- range $index := until (int .Values.store.replicas) -}}
{{- $addresses = append $addresses (include "fenceq.storeAddress" (dict "root" $ "index" $index)) -}}
{{- end -}}
{{ include "fenceq.roleResources" $context }}
---
apiVersion: v1
kind: Service
metadata:
  {{- include "fenceq.metadata" (dict "root" . "role" "broker" "name" $name) | nindent 2 }}
  {{- if .Values.store.initializeOnUpgrade }}
  # No procedure deletes this Service, unlike the store's StatefulSet.
  annotations:
    fenceq.io/repair-job: {{ include "fenceq.initJobName" . | default (include "fenceq.previousRepairJobName" .) | quote }}
  {{- end }}
spec:
  selector:
    {{- include "fenceq.selectorLabels" $context | nindent 4 }}
  ports:
    - {name: https, port: {{ .Values.broker.port }}, targetPort: https}
---
# Brokers have no volume. The StatefulSet gives them the host names that the certificate covers.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  {{- include "fenceq.metadata" $context | nindent 2 }}
spec:
  {{- include "fenceq.statefulSetSpec" $context | nindent 2 }}
      containers:
        - {{- include "fenceq.nodeContainer" $context | nindent 10 }}
          args:
            - broker
            - --name=$(POD_NAME)
            - --store={{ join "," $addresses }}
            - --advertise-host=$(POD_NAME).{{ include "fenceq.podDomain" $context }}
            - --listen=0.0.0.0:{{ .Values.broker.port }}
            - --peer-listen=0.0.0.0:{{ .Values.broker.peerPort }}
            - {{ printf "--allowed-host=%s" (include "fenceq.clientHosts" .) | quote }}
            - --tokens=/etc/fenceq/tokens/tokens.json
            {{- include "fenceq.tlsArguments" $context | nindent 12 }}
            {{- include "fenceq.settingArguments" $context | indent 12 }}
          ports:
            - {name: https, containerPort: {{ .Values.broker.port }}}
            - {name: peer, containerPort: {{ .Values.broker.peerPort }}}
          lifecycle:
            # The Service stops sending new connections before the port closes.
            preStop: {sleep: {seconds: 5}}
          volumeMounts:
            {{- include "fenceq.volumeMounts" $context | nindent 12 }}
            - {name: tokens, mountPath: /etc/fenceq/tokens, readOnly: true}
      volumes:
        {{- include "fenceq.volumes" $context | nindent 8 }}
        - name: tokens
          secret: {secretName: {{ .Values.tokensSecret | default (printf "%s-tokens" $name) | quote }}, defaultMode: 288} # 0440
