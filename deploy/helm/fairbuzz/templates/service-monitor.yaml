{{- if .Values.serviceMonitor.enabled }}
{{- $labels := include "fairbuzz.labels" (list . "node") }}
apiVersion: monitoring.coreos.com/v1
kind: ServiceMonitor
metadata:
  name: {{ include "fairbuzz.name" . }}
  labels: {{ merge (fromYaml $labels) .Values.serviceMonitor.labels | toJson }}
spec:
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  # The shipped alerts expect job="fairbuzz".
  jobLabel: app.kubernetes.io/name
  endpoints:
    - port: http
      interval: 10s
      scrapeTimeout: 8s
      authorization:
        credentials: {{ toJson .Values.serviceMonitor.apiKeySecret }}
      # A pod keeps its name, but not its address.
      relabelings:
        - { sourceLabels: [__meta_kubernetes_pod_name], targetLabel: instance }
{{- end }}
