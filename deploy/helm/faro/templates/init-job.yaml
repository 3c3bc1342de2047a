{{- /*
Creates the cluster once, on the volume that the first coordinator then adopts. An init container
would create a second cluster if that coordinator ever lost its volume.
*/}}
{{- $podName := printf "%s-coordinator-0" .Release.Name }}
{{- $claimName := printf "data-0-%s" $podName }}
{{- if not (lookup "v1" "PersistentVolumeClaim" .Release.Namespace $claimName) }}
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: {{ $claimName }}
  labels: {{- include "faro.labels" (dict "root" . "kind" "coordinator") | nindent 4 }}
  annotations:
    helm.sh/hook: pre-install
    helm.sh/hook-weight: "-1"
    # The default policy would delete an existing claim.
    helm.sh/hook-delete-policy: hook-failed
spec: {{- include "faro.volumeClaim" .Values.coordinator | nindent 2 }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-init
  labels: {{- include "faro.labels" (dict "root" . "kind" "init") | nindent 4 }}
  annotations:
    helm.sh/hook: pre-install
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  backoffLimit: 0
  template:
    spec:
      {{- include "faro.podSecurity" . | nindent 6 }}
      automountServiceAccountToken: false
      restartPolicy: Never
      nodeSelector: {{ toJson .Values.coordinator.nodeSelector }}
      tolerations: {{ toJson .Values.coordinator.tolerations }}
      containers:
        - name: init
          {{- include "faro.container" . | nindent 10 }}
          args:
            - coordinator
            - init
            {{- include "faro.options" (dict "root" . "kind" "coordinator") | trim | nindent 12 }}
          env:
            - name: POD_NAME
              value: {{ $podName }}
          volumeMounts:
            {{- include "faro.secretMounts" . | nindent 12 }}
            - name: data
              mountPath: /data/0
      volumes:
        {{- include "faro.secretVolumes" (dict "root" . "secretKey" "cluster.key") | nindent 8 }}
        - name: data
          persistentVolumeClaim:
            claimName: {{ $claimName }}
{{- end }}
