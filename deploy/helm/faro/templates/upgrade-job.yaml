{{- $name := printf "%s-upgrade" .Release.Name }}
{{- $labels := include "faro.labels" (dict "root" . "kind" "upgrade") }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
rules:
  - apiGroups: [apps]
    resources: [statefulsets]
    verbs: [get, list, watch]
  - apiGroups: [""]
    resources: [pods]
    verbs: [get, list, watch]
  - apiGroups: [""]
    resources: [pods]
    verbs: [delete]
    resourceNames:
      {{- range $kind := list "coordinator" "server" }}
      {{- range until (int (get $.Values $kind).replicas) }}
      - {{ $.Release.Name }}-{{ $kind }}-{{ . }}
      {{- end }}
      {{- end }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
roleRef:
  apiGroup: rbac.authorization.k8s.io
  kind: Role
  name: {{ $name }}
subjects:
  - kind: ServiceAccount
    name: {{ $name }}
    namespace: {{ .Release.Namespace }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
data:
  {{- (.Files.Glob "files/*").AsConfig | nindent 2 }}
  admin.properties: |
    coordinators={{ include "faro.coordinators" . }}
    credential-file=/etc/faro/secret/admin.credential
    {{- if .Values.tlsSecretName }}
    tls.trust-file=/etc/faro/tls/ca.crt
    {{- end }}
{{- range $phase := list "pre" "post" }}
{{- with $ }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}{{ if eq $phase "pre" }}-check{{ end }}
  labels: {{- $labels | nindent 4 }}
  annotations:
    helm.sh/hook: {{ $phase }}-upgrade,{{ $phase }}-rollback
    helm.sh/hook-delete-policy: before-hook-creation
spec:
  # A failed wave stops the upgrade, so that a bad version reaches no further server.
  backoffLimit: 0
  template:
    spec:
      {{- include "faro.podSecurity" . | nindent 6 }}
      serviceAccountName: {{ $name }}
      restartPolicy: Never
      containers:
        - name: upgrade
          {{- include "faro.container" . | nindent 10 }}
          {{- if eq $phase "pre" }}
          # The ConfigMap is still that of the previous revision, which may lack this script.
          command: [bash, -c, {{ .Files.Get "files/check-replicas" | toJson }}]
          {{- else }}
          command: [/etc/faro/upgrade/upgrade-pods]
          {{- end }}
          env:
            - name: FARO_ADMIN_CONFIG
              value: /etc/faro/upgrade/admin.properties
            - name: RELEASE
              value: {{ .Release.Name | quote }}
            - name: SERVER_COUNT
              value: {{ .Values.server.replicas | quote }}
            - name: WAVE_SIZE
              value: {{ .Values.upgrade.waveSize | quote }}
            - name: LOCK_TIME_TO_LIVE
              value: {{ .Values.upgrade.lockTimeToLive | quote }}
          volumeMounts:
            {{- include "faro.secretMounts" . | nindent 12 }}
            - name: upgrade
              mountPath: /etc/faro/upgrade
      volumes:
        {{- include "faro.secretVolumes" (dict "root" . "secretKey" "admin.credential") | nindent 8 }}
        - name: upgrade
          configMap:
            name: {{ $name }}
            defaultMode: 0555
{{- end }}
{{- end }}
