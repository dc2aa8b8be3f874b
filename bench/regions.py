#!/usr/bin/env python3
"""Plays five variants of workloads/regions_12k.json at once, each on its own cores of 32. See README.md."""

import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
GENERATOR_CPU_COUNT = 2
PORTS_PER_VARIANT = 100
BASE_PORT = 7600
ROOMS: dict[str, Any] = {"players": 6000, "rooms": 200, "rounds": 10, "round_interval_ms": 5000, "faults": []}
SHOW: dict[str, Any] = {**ROOMS, "show": {"kind": "rooms"}, "prompt_spread_ms": None, "round_interval_ms": 5500}
# A client that under-reports would win every question of the show, and leave no honest winner to count.
SHOW["behaviors"] = {"no_answer": 0.02, "vanish": 0.001, "reconnect": 0.002, "duplicate": 0.02}
LOSS = {"round": 3, "offset_ms": 300, "action": "kill_region", "target": "primary", "duration_ms": 25000}

# The name, the changed fields, the node count and the nodes' CPU count. A field with None is removed.
VARIANTS: list[tuple[str, dict[str, Any], int, int]] = [
    ("rooms_one_site", {**ROOMS, "regions": None}, 3, 4),
    ("rooms_regions", ROOMS, 3, 4),
    ("show_one_site", {**SHOW, "regions": None}, 3, 4),
    ("show_regions", SHOW, 3, 4),
    ("region_loss", {**ROOMS, "rounds": 5, "round_interval_ms": 10000, "faults": [LOSS]}, 6, 6),
]


def start_variants(directory: Path) -> list[subprocess.Popen[str]]:
    base_workload = json.loads((ROOT_DIRECTORY / "workloads/regions_12k.json").read_text())
    processes = []
    first_cpu = 0
    for index, (name, changes, node_count, cpu_count) in enumerate(VARIANTS):
        workload = {key: value for key, value in {**base_workload, **changes}.items() if value is not None}
        (directory / f"{name}.json").write_text(json.dumps(workload))
        command = [
            "taskset", "-c", f"{first_cpu}-{first_cpu + cpu_count + GENERATOR_CPU_COUNT - 1}",
            str(ROOT_DIRECTORY / "bin/fairbuzz"), "load", f"--workload={directory / name}.json",
            f"--output={directory / name}", f"--nodes={node_count}",
            f"--server-cpus={first_cpu}-{first_cpu + cpu_count - 1}",
            f"--base-port={BASE_PORT + PORTS_PER_VARIANT * index}",
        ]
        processes.append(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True))
        first_cpu += cpu_count + GENERATOR_CPU_COUNT
    return processes


def main() -> int:
    directory = Path(tempfile.mkdtemp(prefix="fairbuzz-regions-"))
    processes = start_variants(directory)
    print(f"The reports are in {directory}. Latencies are mean, p50, p99 and maximum.")
    for (name, *_), process in zip(VARIANTS, processes):
        lines = process.communicate()[0].splitlines()
        prefixes = ("ruling_wait_ms", "service_lag_ms", "seal_to_rank_ms", "honest_winners", "PASSED", "FAILED")
        words = " ".join([line for line in lines if line.startswith(prefixes)] or lines[-3:]).split()
        print(f"{name}:", *(word for word in words if not word.startswith(("winner_flags", "seats_", "unread_"))))
    return max(process.returncode for process in processes)


if __name__ == "__main__":
    sys.exit(main())
