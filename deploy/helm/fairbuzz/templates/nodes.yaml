{{- $name := include "fairbuzz.name" . }}
{{- $labels := include "fairbuzz.labels" (list . "node") }}
{{- $domain := include "fairbuzz.nodeDomain" . }}
{{- $peerPort := add1 .Values.ports.client }}
{{- $seeds := list }}
{{- range until (int .Values.replicationFactor) }}
{{- $seeds = append $seeds (printf "%s-%d@%s-%d.%s:%d" $name . $name . $domain $peerPort) }}
{{- end }}
{{- $replicas := .Values.replicas }}
{{- if kindIs "invalid" $replicas }}
{{- $replicas = lookup "apps/v1" "StatefulSet" .Release.Namespace $name | dig "spec" "replicas" .Values.replicationFactor }}
{{- end }}
{{- if or (gt (int $replicas) (int .Values.maxReplicas)) (and (ne (int $replicas) 0) (lt (int $replicas) (int .Values.replicationFactor))) }}
{{- fail (printf "replicas=%v must be 0, or from replicationFactor=%v to maxReplicas=%v" $replicas .Values.replicationFactor .Values.maxReplicas) }}
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ $name }}-nodes
  replicas: {{ int $replicas }}
  # No node is ready before the others run. Updates still take one pod at a time.
  podManagementPolicy: Parallel
  # Lets the players of a restarted node return before the next one stops.
  minReadySeconds: 10
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "fairbuzz.podDefaults" . | nindent 6 }}
      serviceAccountName: {{ $name }}
      terminationGracePeriodSeconds: {{ int .Values.terminationGracePeriodSeconds }}
      {{- if .Values.spread }}
      {{- include "fairbuzz.zoneSpread" (list . "node") | nindent 6 }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- $labels | nindent 18 }}
      {{- end }}
      containers:
        - name: node
          image: {{ quote .Values.image }}
          {{- include "fairbuzz.containerSecurityContext" . | nindent 10 }}
          resources: {{ toJson .Values.resources }}
          {{- if .Values.spread }}
          # An empty node.zone would count as absent, and a shard's replicas could then share a zone.
          command:
            - bash
            - -c
            - ': "${POD_ZONE:?the pod has no label topology.kubernetes.io/zone; enable PodTopologyLabelsAdmission}"; exec fairbuzz "$@"'
            - fairbuzz
          {{- end }}
          args:
            - node
            - --config=/etc/fairbuzz/fairbuzz.properties
            - --data-dir=/var/lib/fairbuzz
            - --node-id=$(POD_NAME)
            - --host=$(POD_IP)
            - --port={{ int .Values.ports.client }}
            - --set=peer.advertise=$(POD_NAME).{{ $domain }}:{{ $peerPort }}
            - --set=peer.tls_dir=/etc/fairbuzz
            - --set=client.keys_file=/etc/fairbuzz/client-keys.json
            - {{ print "--set=client.url=" .Values.url | quote }}
            - --set=client.behind_tls_proxy=true
            - --set=cluster.seeds={{ join "," $seeds }}
            - --set=cluster.replication_factor={{ .Values.replicationFactor }}
            - --set=node.scale_down_file=/tmp/scale-down
            {{- if .Values.spread }}
            - --set=node.machine=$(POD_MACHINE)
            - --set=node.zone=$(POD_ZONE)
            {{- end }}
            {{- range $key, $value := .Values.settings }}
            {{- if kindIs "map" $value }}
            {{- fail (printf "settings.%s is a map; write each key with its dots, and escape them in --set" $key) }}
            {{- end }}
            - {{ print "--set=" $key "=" (include "fairbuzz.settingValue" $value) | quote }}
            {{- end }}
          env:
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: POD_IP
              valueFrom: { fieldRef: { fieldPath: status.podIP } }
            - name: POD_MACHINE
              valueFrom: { fieldRef: { fieldPath: spec.nodeName } }
            - name: POD_ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
            - name: POD_CPU_COUNT
              valueFrom: { resourceFieldRef: { resource: requests.cpu, divisor: "1" } }
            # Without a CPU limit, the JVM would count all processors of the machine.
            - name: FAIRBUZZ_NODE_JAVA_OPTIONS
              value: {{ print "-XX:ActiveProcessorCount=$(POD_CPU_COUNT) " .Values.javaOptions | quote }}
          ports:
            - { name: http, containerPort: {{ int .Values.ports.client }} }
            - { name: peer, containerPort: {{ $peerPort }} }
          startupProbe:
            httpGet: { path: /healthz, port: http }
            periodSeconds: 2
            failureThreshold: 300
          # The routers have checks of their own. This one gates updates and evictions.
          readinessProbe:
            httpGet: { path: /readyz, port: http }
            periodSeconds: 2
            timeoutSeconds: 5
          # A node that is busy with a mass reconnect accepts connections late, and a restart would cause another.
          livenessProbe:
            httpGet: { path: /healthz, port: http }
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 12
            terminationGracePeriodSeconds: 45
          lifecycle:
            preStop:
              exec:
                command:
                  - bash
                  - -c
                  - {{ .Files.Get "files/detect-scale-down.sh" | quote }}
                  - detect-scale-down
                  - /apis/apps/v1/namespaces/{{ .Release.Namespace }}/statefulsets/{{ $name }}/scale
                  - {{ quote .Values.replicationFactor }}
                  - {{ int .Values.ports.client | quote }}
          volumeMounts:
            - { name: data, mountPath: /var/lib/fairbuzz }
            - { name: config, mountPath: /etc/fairbuzz, readOnly: true }
            - { name: tmp, mountPath: /tmp }
      volumes:
        - name: config
          secret: { secretName: {{ quote .Values.secretName }}, defaultMode: 288 } # 0440
        - name: tmp
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests:
            storage: {{ quote .Values.storage.size }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}-nodes
  labels: {{- $labels | nindent 4 }}
spec:
  clusterIP: None
  # A starting or draining node is not ready, and needs its peers.
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
  ports:
    - { name: http, port: {{ int .Values.ports.client }} }
    - { name: peer, port: {{ $peerPort }} }
---
{{ include "fairbuzz.disruptionBudget" (list . "node") }}
