{{- /*
Creates the cluster once, on the volume that the first coordinator then adopts. An init container
would create a second cluster if that coordinator ever lost its volume.

The first coordinator's claim outlives a failed job, so it proves nothing. The StatefulSets create
the other claims, and only after the job has succeeded.
*/}}
{{- $podName := printf "%s-coordinator-0" .Release.Name }}
{{- $claimName := printf "data-0-%s" $podName }}
{{- $firstClaim := lookup "v1" "PersistentVolumeClaim" .Release.Namespace $claimName }}
{{- $secondClaim := lookup "v1" "PersistentVolumeClaim" .Release.Namespace (printf "data-0-%s-coordinator-1" .Release.Name) }}
{{- $serverClaim := lookup "v1" "PersistentVolumeClaim" .Release.Namespace (printf "data-0-%s-server-0" .Release.Name) }}
{{- if not (or $secondClaim (and $firstClaim $serverClaim)) }}
{{- if not $firstClaim }}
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
{{- end }}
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
          # An earlier installation may have failed after its job.
          command: [sh, -c, 'test -f /data/0/coordinator/identity || exec faro coordinator init "$@"', sh]
          args:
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
