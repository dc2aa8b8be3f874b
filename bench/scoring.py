#!/usr/bin/env python3
"""Measures what grading, points and the reveal add to a burst, in rooms or in one huge game.

Plays workloads/scored_62k.json with and without them alternately, and prints one line for each run. The exit code is 1
if a run fails.
"""
import argparse
import json
import re
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
OMITTED_FIELDS: dict[str, list[str]] = {"plain": ["grading", "points", "reveal"], "no_points": ["points"], "scored": []}
WRITE_COUNTER = re.compile(r'^fairbuzz_gateway_socket_writes_total\{.*type="(\w+)".*\} (\S+)$', re.MULTILINE)
# Counts from the opening of a round. The scrape then falls between the intervals in which CPU time is measured.
SCRAPE_DELAY_SECONDS = 3.5


def write_workload(path: Path, variant: str, arguments: argparse.Namespace) -> None:
    workload = json.loads((ROOT_DIRECTORY / "workloads/scored_62k.json").read_text())
    room_count = max(1, workload["rooms"] * arguments.players // workload["players"])
    workload.update(rooms=room_count, players=arguments.players, rounds=arguments.rounds, round_interval_ms=8000)
    if arguments.huge_game:
        workload.update(rooms=1, show={"kind": "one_game"}, links=[{**workload["links"][0], "share": 1}])
        for name in ("room_size", "behaviors", "churn_per_round", "prompt_spread_ms"):
            del workload[name]
    for name in OMITTED_FIELDS[variant]:
        del workload["question"][name]
    path.write_text(json.dumps(workload))


def count_writes(directory: Path) -> Counter[str]:
    """Returns the socket writes of all nodes since their start, by the frame that caused them."""
    manifest = json.loads(next(directory.glob("cluster-*/cluster.json")).read_text())
    counts: Counter[str] = Counter()
    for node in manifest["nodes"]:
        request = urllib.request.Request(f"{node['http_url']}/metrics",
                                         headers={"Authorization": f"Bearer {manifest['api_key']}"})
        with urllib.request.urlopen(request) as response:
            for cause, count in WRITE_COUNTER.findall(response.read().decode()):
                counts[cause] += int(float(count))
    return counts


def run_variant(variant: str, directory: Path, arguments: argparse.Namespace) -> str:
    directory.mkdir(parents=True)
    write_workload(directory / "workload.json", variant, arguments)
    command = [str(ROOT_DIRECTORY / "bin/fairbuzz"), "load", f"--workload={directory}/workload.json",
               f"--server-cpus={arguments.server_cpus}", f"--output={directory}"]
    samples = []
    with (open(directory / "run.log", "w") as log,
          subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process):
        for line in process.stdout or []:
            log.write(line)
            # A round's line is printed when the next round opens.
            if line.startswith(("Round 1 of", f"Round {arguments.rounds - 2} of")):
                time.sleep(SCRAPE_DELAY_SECONDS)
                samples.append(count_writes(directory))
    if process.returncode != 0:
        sys.exit(f"{variant} exited with {process.returncode}; see {directory}/run.log")
    report = json.loads((directory / "report.json").read_text())
    writes = samples[-1] - samples[0]
    return (f"{variant}: burst_us={report['server_burst_cpu_us']} total_us={report['server_cpu_us_per_answer']}"
            f" wait_p50={report['ruling_wait_ms']['p50']} wait_p99={report['ruling_wait_ms']['p99']}"
            f" writes={writes.total() / writes['prompt']:.2f}"
            f" other_writes={writes['other'] / writes['prompt']:.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--server-cpus", required=True)
    parser.add_argument("--output", type=Path, required=True, help="a directory that does not exist")
    parser.add_argument("--players", type=int, default=62_500)
    parser.add_argument("--huge-game", action="store_true")
    parser.add_argument("--variants", nargs="+", choices=OMITTED_FIELDS, default=["plain", "scored"])
    parser.add_argument("--rounds", type=int, choices=range(4, 100), metavar="N", default=5)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    for repeat in range(arguments.repeats):
        for variant in arguments.variants:
            print(run_variant(variant, arguments.output / f"{variant}-{repeat + 1}", arguments), flush=True)


if __name__ == "__main__":
    main()
