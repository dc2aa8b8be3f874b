#!/usr/bin/env python3
"""Prints the CPU time of a burst for each player, its ratio to the minimal server's, and the knee.

Each step plays the workload with more players for each server core, on loopback.
Arguments after -- go to `fairbuzz load`. The exit code is 1 if a run fails its history check.
"""
import argparse
import json
import statistics
import subprocess
import sys
from pathlib import Path
from typing import Any

BENCH_DIRECTORY = Path(__file__).resolve().parent
MINIMAL_PLAYER_COUNT = 4000
MINIMAL_ROUND_COUNT = 7
MAX_SERVICE_LAG_MS = 100
MIN_PEAK_SHARE = 0.9

Report = dict[str, Any]

# The title, and the function of a report and the minimal server's microseconds.
COLUMNS: list[tuple[str, Any]] = [
    ("burst us", lambda report, _: report["server_burst_cpu_us"]),
    ("/ minimum", lambda report, minimum: round(report["server_burst_cpu_us"] / minimum, 1)),
    ("idle us/s", lambda report, _: report["server_idle_cpu_us"]),
    ("lag p50 ms", lambda report, _: round(report["service_lag_ms"]["p50"])),
    ("lag p99", lambda report, _: round(report["service_lag_ms"]["p99"])),
    ("prompt p99", lambda report, _: round(report["prompt_lag_ms"]["p99"])),
    ("in 300 ms", lambda report, _: f"{compute_peak_share(report):.0%}"),
    ("flagged", lambda report, _: f"{report['honest_winners_flagged'] / max(1, report['honest_winners']):.1%}"),
    ("generator us", lambda report, _: report["generator_burst_cpu_us"]),
    ("its lag p99", lambda report, _: round(report["generator_lag_ms"]["p99"])),
    ("passed", lambda report, _: report["passed"]),
]


def parse_cpus(text: str) -> list[int]:
    ranges = [[int(bound) for bound in part.split("-")] for part in text.split(",")]
    return [cpu for bounds in ranges for cpu in range(bounds[0], bounds[-1] + 1)]


def pin_command(cpus: list[int], *command: object) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cpus)), *map(str, command)]


def measure_minimum(arguments: argparse.Namespace) -> float:
    """Returns the median of the minimal server's rounds, in microseconds for each player."""
    directory = BENCH_DIRECTORY / "minimal"
    subprocess.run(["make", "-sC", directory], check=True)
    address = ["127.0.0.1", arguments.base_port]
    server_command = pin_command(arguments.server_cpus[:1], directory / "server", *address)
    with subprocess.Popen(server_command, stdout=subprocess.PIPE, text=True) as server:
        try:
            if server.stdout is None or not server.stdout.readline():
                sys.exit("the minimal server did not start")
            client_command = [directory / "client", *address, MINIMAL_PLAYER_COUNT, MINIMAL_ROUND_COUNT]
            subprocess.run(pin_command(arguments.generator_cpus[:1], *client_command), check=True)
            return statistics.median(map(float, server.stdout))
        finally:
            server.kill()


def play_step(arguments: argparse.Namespace, players_per_core: int) -> Report:
    directory = arguments.output / f"step-{players_per_core}"
    directory.mkdir(parents=True, exist_ok=True)
    workload = json.loads(arguments.workload.read_text())
    player_count = players_per_core * len(arguments.server_cpus)
    workload.update(rooms=max(1, workload["rooms"] * player_count // workload["players"]), players=player_count)
    if arguments.seed is not None:
        workload["seed"] = arguments.seed
    (directory / "workload.json").write_text(json.dumps(workload))
    (directory / "report.json").unlink(missing_ok=True)
    command = pin_command(
        arguments.generator_cpus, BENCH_DIRECTORY.parent / "bin/fairbuzz", "load", f"--output={directory}",
        f"--workload={directory}/workload.json", f"--nodes={arguments.nodes}", f"--base-port={arguments.base_port}",
        f"--server-cpus={','.join(map(str, arguments.server_cpus))}", *arguments.load_arguments)
    with open(directory / "load.log", "w") as log:
        subprocess.run(command, stdout=log, stderr=log)
    if not (directory / "report.json").exists():
        sys.exit(f"the run with {player_count} players has no report; see {directory}/load.log")
    report: Report = json.loads((directory / "report.json").read_text())
    if report["server_burst_cpu_us"] is None:
        sys.exit(f"{arguments.workload} must have no faults and a round_interval_ms of at least 2000")
    return report


def compute_peak_share(report: Report) -> float:
    peak_count = statistics.median(entry["peak_answers_per_300ms"] for entry in report["rounds"])
    return float(peak_count * len(report["rounds"]) / report["answers"])


def is_below_knee(report: Report) -> bool:
    has_low_lag = report["service_lag_ms"]["p99"] <= MAX_SERVICE_LAG_MS
    return bool(report["passed"] and has_low_lag and compute_peak_share(report) >= MIN_PEAK_SHARE)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("load_arguments", nargs="*", metavar="LOAD_ARGUMENT")
    parser.add_argument("--server-cpus", type=parse_cpus, required=True, metavar="LIST", help="such as 0-2")
    parser.add_argument("--generator-cpus", type=parse_cpus, required=True, metavar="LIST", help="such as 3-8")
    parser.add_argument("--output", type=Path, required=True, help="receives a directory for each step")
    parser.add_argument("--nodes", type=int, default=3, help="they divide the server CPUs; default: %(default)s")
    parser.add_argument("--steps", type=lambda text: sorted(map(int, text.split(","))), default="2000,4000,6000,8000",
                        help="players for each server core; default: %(default)s")
    parser.add_argument("--workload", type=Path, default=BENCH_DIRECTORY.parent / "workloads/capacity_fiber.json",
                        help="its rooms and players are scaled; default: workloads/capacity_fiber.json")
    parser.add_argument("--seed", type=int, help="replaces the workload's")
    parser.add_argument("--base-port", type=int, default=7400, help="default: %(default)s")
    return parser.parse_args()


def measure_capacity(arguments: argparse.Namespace) -> bool:
    minimum_micros = measure_minimum(arguments)
    print(f"The minimal server takes {minimum_micros} us for each player.")
    print("players/core", *(title for title, _ in COLUMNS), sep="  ", flush=True)
    reports = []
    for players_per_core in arguments.steps:
        reports.append(play_step(arguments, players_per_core))
        cells = [str(get_value(reports[-1], minimum_micros)).rjust(len(title)) for title, get_value in COLUMNS]
        print(f"{players_per_core:12}", *cells, sep="  ", flush=True)
    knee_index = next((index for index, report in enumerate(reports) if not is_below_knee(report)), len(reports))
    bounds = [0, *arguments.steps, "more"]
    print(f"The knee (p99 service lag of {MAX_SERVICE_LAG_MS} ms, {MIN_PEAK_SHARE:.0%} of answers in 300 ms) "
          f"is between {bounds[knee_index]} and {bounds[knee_index + 1]} players for each core.")
    return all(report["passed"] for report in reports)


if __name__ == "__main__":
    try:
        sys.exit(0 if measure_capacity(parse_arguments()) else 1)
    except (OSError, subprocess.CalledProcessError) as error:
        sys.exit(str(error))
