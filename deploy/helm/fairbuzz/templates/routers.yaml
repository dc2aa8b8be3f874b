{{- $name := include "fairbuzz.name" . }}
{{- $labels := include "fairbuzz.labels" (list . "router") }}
{{- $config := include "fairbuzz.haproxyConfig" . }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}-router
  labels: {{- $labels | nindent 4 }}
data:
  haproxy.cfg: | {{- $config | nindent 4 }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}-router
  labels: {{- $labels | nindent 4 }}
spec:
  replicas: {{ int .Values.router.replicas }}
  # Lets the players of one router reconnect before the next one stops.
  minReadySeconds: 45
  strategy:
    rollingUpdate: { maxSurge: 1, maxUnavailable: 0 }
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
      annotations:
        checksum/config: {{ sha256sum $config | quote }}
    spec:
      {{- include "fairbuzz.podDefaults" . | nindent 6 }}
      automountServiceAccountToken: false
      {{- if .Values.spread }}
      {{- include "fairbuzz.zoneSpread" (list . "router") | nindent 6 }}
      {{- end }}
      containers:
        - name: haproxy
          image: {{ quote .Values.router.image }}
          {{- include "fairbuzz.containerSecurityContext" . | nindent 10 }}
          resources: {{ toJson .Values.router.resources }}
          command: [haproxy, -W, -db, -f, /etc/router/haproxy.cfg]
          env:
            - name: POD_IP
              valueFrom: { fieldRef: { fieldPath: status.podIP } }
            - name: POD_CPU_COUNT
              valueFrom: { resourceFieldRef: { resource: requests.cpu, divisor: "1" } }
          ports:
            - { name: http, containerPort: {{ int .Values.ports.router }} }
          # It does not depend on the nodes: after a restart of all of them, players must return without a probe's delay.
          readinessProbe:
            httpGet: { path: /router-healthz, port: http }
            initialDelaySeconds: 3
            periodSeconds: 2
            timeoutSeconds: 5
          livenessProbe:
            httpGet: { path: /router-healthz, port: http }
            timeoutSeconds: 10
            failureThreshold: 6
          # Until the Service sends no new connection here.
          lifecycle:
            preStop:
              sleep: { seconds: 10 }
          volumeMounts:
            - { name: config, mountPath: /etc/router, readOnly: true }
      volumes:
        - name: config
          configMap: { name: {{ $name }}-router }
---
{{ include "fairbuzz.disruptionBudget" (list . "router") }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector: {{- $labels | nindent 4 }}
  ports:
    - { name: http, port: {{ int .Values.service.port }}, targetPort: http }
