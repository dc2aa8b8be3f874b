# The Helm chart

## The problem

Release 0.4.0 shipped nothing for containers, and three of its assumptions fail on Kubernetes: that an operator drains a node before it leaves, that a balancer
checks two routes, and that a node knows its zone.

## Scaling down

A scale-down and a restart both end in SIGTERM. After SIGTERM a node keeps its replicas, so stopping three of six nodes at once stopped every shard that had two of them.
The first scale-up in the test placed three new shards on exactly the three new nodes.

| Option | Verdict |
|---|---|
| Drain at every stop | Each restart would copy all data twice, and three nodes cannot drain |
| A Helm hook that drains before an upgrade | Needs no API access, but `kubectl scale` and autoscalers bypass it |
| An operator | A second program for one decision |
| **A preStop hook reads the StatefulSet's replica count, and leaves a file** | Chosen |

The node drains itself, over the peer port. A hook that ran `fairbuzz drain` would need an API key, and a second JVM within the pod's memory limit.
A refused drain is repeated for ever, because a pod that keeps serving does no harm.

Every start ends the node's drain. Remembering on the disk who asked for it would fail for a node that returns with an empty volume before its removal.
The cost: an operator's own drain of a pod ends with that pod's next restart.

## Routers

| In front of the nodes | Verdict |
|---|---|
| A Service on `/readyz` | A restarted node awaits its players before it is ready, so they must reach it earlier. It also ignores `?node=` |
| A Service with `publishNotReadyAddresses` | Keeps sending connections to the pods of a lost zone |
| **HAProxy, with a server for each pod name** | Chosen. It has the checks and routing of `deploy/haproxy.cfg`, which a test compares |

## Zones

One StatefulSet for each zone would roll three nodes at once, because a disruption budget does not limit updates. An init container that reads its Node needs a
ClusterRole. From 1.35, a pod has its machine's zone label, so the chart requires that version, and a pod without the label refuses to start.

## Names, addresses and secrets

| Input | Result |
|---|---|
| Secrets as symbolic links with mode 0440, `lost+found`, a user without a passwd entry, `FAIRBUZZ_PORT=tcp://...` | Worked |
| Peer names that appear 4 s after the start, or end in a dot; HTTPS to such a name; `--host ::1` | Worked |
| An API key with a trailing newline | The Java host client put it in a header. Fixed |
| No CPU limit | The JVM counts the machine's processors, and shards are never removed. The chart passes the CPU request |
| `storage.retention_s: 2592000` in Helm's values | Helm prints `2.592e+06`. The chart encodes numbers as JSON |
| HTTPS to a host with an underscore | The JDK refuses to verify it. The error now says so |

## One run

With 30 players and about four runnable threads for each core, all promises held in 530 questions.

| Step | Until all shards were healthy and every node led one |
|---|---|
| Rolling restart of 3 | 77 s |
| 3 to 6 nodes | 13 s |
| 6 to 3 | 9 s |
| 3 to 6 again | 53 s, because existing replicas move one at a time for each node |
