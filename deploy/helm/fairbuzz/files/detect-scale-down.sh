#!/usr/bin/env bash
# The preStop hook of a node. Creates node.scale_down_file if the StatefulSet no longer includes this pod.
# Usage: detect-scale-down SCALE_PATH REPLICATION_FACTOR CLIENT_PORT
set -euo pipefail

readonly scale_path=$1 replication_factor=$2 client_port=$3
readonly account_directory=/var/run/secrets/kubernetes.io/serviceaccount

format_host() {
  if [[ $1 == *:* ]]; then echo "[$1]"; else echo "$1"; fi
}

# Prints the body, and then the status.
get_scale() {
  curl --silent --show-error --noproxy '*' --max-time 5 --write-out '%{http_code}' --cacert "$account_directory/ca.crt" \
    --header @- "https://$(format_host "$KUBERNETES_SERVICE_HOST"):$KUBERNETES_SERVICE_PORT$scale_path" \
    <<<"Authorization: Bearer $(<"$account_directory/token")"
}

# An uninstallation deletes the StatefulSet (404), the Role (403) and the account (401). After other failures, the node keeps serving.
until response=$(get_scale) && [[ $response =~ (200|401|403|404)$ ]]; do
  sleep 1
done

# The response omits a count of 0. Below replication_factor, no drain is possible, and the replicas stay on their volumes.
replica_pattern='"spec":\{"replicas":([0-9]+)'
if [[ ${response//[[:space:]]/} =~ $replica_pattern ]] &&
  ((BASH_REMATCH[1] >= replication_factor && ${POD_NAME##*-} >= BASH_REMATCH[1])); then
  # A node that is still starting may already have replicas, and handles SIGTERM only once it is healthy.
  curl --silent --noproxy '*' --max-time 5 --retry 60 --retry-delay 1 --retry-all-errors --output /dev/null \
    "http://$(format_host "$POD_IP"):$client_port/healthz" || true
  touch /tmp/scale-down
fi
