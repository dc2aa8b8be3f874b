{{/* A StatefulSet's name has at most 52 characters, and a Service's starts with a letter and has no dot. */}}
{{- define "fairbuzz.name" -}}
{{- $name := .Release.Name | replace "." "-" -}}
{{- ternary $name (print "fairbuzz-" $name) (regexMatch "^([a-z].*)?fairbuzz" $name) | trunc 52 | trimSuffix "-" -}}
{{- end -}}

{{/* Takes the root context and a component's name. */}}
{{- define "fairbuzz.labels" -}}
app.kubernetes.io/name: fairbuzz
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end -}}

{{/* The domain of the nodes' names. Its trailing dot saves the lookups in the pod's search domains. */}}
{{- define "fairbuzz.nodeDomain" -}}
{{ include "fairbuzz.name" . }}-nodes.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain | trimSuffix "." }}.
{{- end -}}

{{- define "fairbuzz.podDefaults" -}}
enableServiceLinks: false
securityContext: {{ toJson .Values.podSecurityContext }}
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
nodeSelector: {{ toJson .Values.nodeSelector }}
tolerations: {{ toJson .Values.tolerations }}
{{- end -}}

{{- define "fairbuzz.containerSecurityContext" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities:
    drop: [ALL]
{{- end -}}

{{/* Takes what fairbuzz.labels takes. The machines of a lost zone are tainted, so it blocks no scale-up in the others. */}}
{{- define "fairbuzz.zoneSpread" -}}
topologySpreadConstraints:
  - topologyKey: topology.kubernetes.io/zone
    maxSkew: 1
    whenUnsatisfiable: DoNotSchedule
    nodeTaintsPolicy: Honor
    labelSelector:
      matchLabels: {{- include "fairbuzz.labels" . | nindent 8 }}
{{- end -}}

{{/* Takes what fairbuzz.labels takes. */}}
{{- define "fairbuzz.disruptionBudget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ include "fairbuzz.name" (first .) }}-{{ last . }}
  labels: {{- include "fairbuzz.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "fairbuzz.labels" . | nindent 6 }}
{{- end -}}

{{/* Prints a value of `settings`. Helm reads numbers as floats, and would print 2592000 as 2.592e+06. */}}
{{- define "fairbuzz.settingValue" -}}
{{- if kindIs "string" . }}{{ . }}{{ else if kindIs "slice" . }}{{ join "," . }}{{ else }}{{ toJson . }}{{ end -}}
{{- end -}}
