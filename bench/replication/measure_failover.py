#!/usr/bin/env python3
"""Usage: measure_failover.py CLUSTER_DIRECTORY [TRIAL_COUNT]

Pauses and kills the nodes of a running `fairbuzz cluster start`, and reads from their logs how long each group took to
get a leader that has committed an entry. See journal/decisions/raft-failover.md.
"""

import json
import os
import signal
import statistics
import subprocess
import sys
import time
from datetime import datetime
from pathlib import Path

WARM_UP_GROUP_ID = "shard-999999999"


def read_election_times(directory: Path, start_time: float) -> dict[str, float]:
    """Returns the milliseconds from start_time to each group's first election after it."""
    delays: dict[str, float] = {}
    for log_file in directory.glob("*/node.log"):
        for line in log_file.read_text().splitlines():
            if " is led by this node" in line and WARM_UP_GROUP_ID not in line:
                delay = 1000 * (datetime.fromisoformat(line.split()[0]).timestamp() - start_time)
                group_id = line.split("groupId=")[1].split()[0]
                if delay > 0:
                    delays[group_id] = min(delay, delays.get(group_id, delay))
    return delays


def main() -> None:
    directory = Path(sys.argv[1])
    trial_count = int(sys.argv[2]) if len(sys.argv) > 2 else 9
    nodes = json.loads((directory / "cluster.json").read_text())["nodes"]
    restarted: list[subprocess.Popen[bytes]] = []
    for pause_seconds in (0.2, 0.5, 2, None):
        delays: list[float] = []
        for trial in range(trial_count):
            node = nodes[trial % len(nodes)]
            start_time = time.time()
            os.kill(node["pid"], signal.SIGSTOP if pause_seconds else signal.SIGKILL)
            time.sleep(pause_seconds or 1)
            if pause_seconds:
                os.kill(node["pid"], signal.SIGCONT)
            time.sleep(1)
            delays.extend(read_election_times(directory, start_time).values())
            if not pause_seconds:
                with (directory / node["node_id"] / "node.log").open("ab") as log:
                    restarted.append(subprocess.Popen(node["command"], stdout=log, stderr=log))
                node["pid"] = restarted[-1].pid
            if delays:
                time.sleep(8)  # Leadership returns to the preferred leader.
        summary = f"median_ms={statistics.median(delays):.0f} max_ms={max(delays):.0f}" if delays else ""
        print(f"pause_seconds={pause_seconds}" if pause_seconds else "kill", f"elections={len(delays)}", summary)
    for process in restarted:
        process.terminate()


if __name__ == "__main__":
    main()
