# The shipped proxy configurations failed hosts and cut players

Model testers and a model's review found the first three. The fourth was found while tracing one failure of the Helm chart's check.

| Symptom | Cause | Fix |
|---|---|---|
| Behind nginx, hosts got 503 while joins were overloaded | Players' and hosts' probes shared their failure counts | Each kind of probe has its own upstream |
| Behind nginx, `status` failed while nodes awaited `confirm-disk` | The last probe was `/readyz` | It is `/healthz`, as with HAProxy |
| HAProxy cut, at a later drain, the players who had joined in an overload | They fell back to the hosts' backend, which has `on-marked-down` | They fall back to `running_nodes` |
| HAProxy answered with an HTML page and status 502 if a node died during the first request of a connection | Only 503 had a problem document | 502 and 504 become that 503, as with nginx |

**Test.** `BalancerConfigIT` runs both proxies before mock nodes. Each of its four cases fails with the earlier configurations.

## The chart's check

`chart_check` failed one of its 50 checks in one CI run, whose output was cut. On a loaded machine, 4 of 23 whole runs failed in the same way: a long poll got
HAProxy's HTML page with status 502. A node had stopped during the first request of a client's connection; on a reused connection, HAProxy closes instead.
The check was right, and is unchanged. Repeating only the loss of a zone, 27 times, did not show it.
