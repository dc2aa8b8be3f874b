{{/* deploy/haproxy.cfg, which explains each directive, with the nodes' addresses from DNS and without TLS. */}}
{{- define "fairbuzz.haproxyConfig" -}}
global
    maxconn {{ int .Values.router.maxConnections }}
    nbthread "${POD_CPU_COUNT}"
    tune.bufsize 65536

resolvers pods
    parse-resolv-conf
    timeout resolve 1s
    # The address of a deleted pod is soon reused, but an outage of DNS must remove no node.
    hold nx 5s
    hold other 1d
    hold refused 1d
    hold timeout 1d

defaults
    mode http
    timeout http-request 10s
    timeout connect 500ms
    timeout client 60s
    timeout server 60s
    timeout tunnel 60s
    timeout check 500ms
    retries 3
    option redispatch 1
    option abortonclose
    default-server check inter 500ms fall 2 rise 1
    default-server resolvers pods init-addr none resolve-prefer ipv4 resolve-opts allow-dup-ip

frontend fairbuzz
    bind "${POD_IP}:{{ int .Values.ports.router }}"
    # For kubectl port-forward.
    bind 127.0.0.1:{{ int .Values.ports.router }}
    monitor-uri /router-healthz
    http-request del-header Cookie
    http-error status 503 content-type application/problem+json hdr Retry-After 1 hdr Access-Control-Allow-Origin * string '{"type":"about:blank","title":"Service Unavailable","status":503,"code":"unavailable","detail":"the proxy reached no node; the request is safe to retry"}'
    http-error status 502 content-type application/problem+json hdr Retry-After 1 hdr Access-Control-Allow-Origin * string '{"type":"about:blank","title":"Service Unavailable","status":503,"code":"unavailable","detail":"the node did not respond; the request may have taken effect, and is safe to retry"}'
    http-error status 504 content-type application/problem+json hdr Retry-After 1 hdr Access-Control-Allow-Origin * string '{"type":"about:blank","title":"Service Unavailable","status":503,"code":"unavailable","detail":"the node did not respond; the request may have taken effect, and is safe to retry"}'
    http-after-response set-status 503 if { status 502 504 }
    use_backend players if { path /v1/play } { nbsrv(players) gt 0 }
    use_backend hosts if !{ path /v1/play } { nbsrv(hosts) gt 0 }
    default_backend running_nodes

backend players
    option httpchk GET /v1/play?reject_isolated=1
    use-server %[url_param(node)] if { url_param(node) -m found }
    timeout server 1s
    retry-on conn-failure empty-response response-timeout
    {{- include "fairbuzz.haproxyServers" . }}

backend hosts
    option httpchk GET /readyz?reject_isolated=1
    default-server on-marked-down shutdown-sessions
    {{- include "fairbuzz.haproxyServers" . }}

backend running_nodes
    option httpchk GET /healthz
    use-server %[url_param(node)] if { url_param(node) -m found }
    {{- include "fairbuzz.haproxyServers" . }}
{{ end -}}

{{- define "fairbuzz.haproxyServers" -}}
{{- range until (int .Values.maxReplicas) }}
{{- $nodeId := printf "%s-%d" (include "fairbuzz.name" $) . }}
    server {{ $nodeId }} {{ $nodeId }}.{{ include "fairbuzz.nodeDomain" $ | trimSuffix "." }}:{{ int $.Values.ports.client }}
{{- end }}
{{- end -}}
