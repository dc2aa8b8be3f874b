{{- with .Values.backup.archive }}
{{- $name := include "fairbuzz.name" $ }}
{{- $labels := include "fairbuzz.labels" (list $ "backup") }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}-backup
  labels: {{- $labels | nindent 4 }}
spec:
  # One follower stands by, in another zone.
  replicas: 2
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "fairbuzz.podDefaults" $ | nindent 6 }}
      automountServiceAccountToken: false
      {{- if $.Values.spread }}
      {{- include "fairbuzz.zoneSpread" (list $ "backup") | nindent 6 }}
      {{- end }}
      containers:
        - name: follower
          image: {{ quote $.Values.image }}
          {{- include "fairbuzz.containerSecurityContext" $ | nindent 10 }}
          resources: {{ toJson $.Values.backup.resources }}
          args:
            - backup
            - {{ print "--follow=" . | quote }}
            - --url=http://{{ $name }}:{{ int $.Values.service.port }}
            - --history-s={{ int $.Values.backup.historySeconds }}
          envFrom:
            - secretRef: { name: {{ quote $.Values.backup.secretName }} }
          volumeMounts:
            - { name: tmp, mountPath: /tmp }
      volumes:
        - name: tmp
          emptyDir: {}
---
{{ include "fairbuzz.disruptionBudget" (list $ "backup") }}
{{- end }}
