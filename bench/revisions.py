#!/usr/bin/env python3
"""Compares git revisions by the CPU time and wake-ups of each kind of thread, on one Linux machine.

A VARIANT is REVISION[,tls][,set=KEY=VALUE]...[,jvm=OPTION]... The variants run alternately, each as one
cluster on loopback. The exit code is 1 if a run fails.
"""
import argparse
import json
import os
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
from dataclasses import dataclass, field
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
MACHINES_COMMAND = str(ROOT_DIRECTORY / "bench/machines")

# The title, phase and field index of each table.
MEASURES = [("Burst CPU, ms", "burst", 0), ("Burst wake-ups", "burst", 2),
            ("Idle CPU, ms", "idle", 0), ("Idle wake-ups", "idle", 2)]

# By thread name and phase: CPU time, time waiting for a core, and context switches.
Usage = dict[str, dict[str, list[int]]]


@dataclass
class Variant:
    name: str
    prepare_options: list[str] = field(default_factory=list)
    # A node sizes its thread pools as on the target's two-core machine.
    jvm_options: list[str] = field(default_factory=lambda: ["-XX:ActiveProcessorCount=2"])
    runs: list[Usage] = field(default_factory=list)


def build_revision(revision: str) -> Path:
    """Returns the launcher of a built copy of `revision`, which later calls reuse."""
    git = ["git", "-C", str(ROOT_DIRECTORY)]
    commit = subprocess.check_output([*git, "rev-parse", "--verify", f"{revision}^{{commit}}"], text=True).strip()
    directory = ROOT_DIRECTORY / "target/revisions" / commit
    if not directory.exists():
        directory.parent.mkdir(parents=True, exist_ok=True)
        partial_directory = tempfile.mkdtemp(dir=directory.parent)
        archive = subprocess.check_output([*git, "archive", commit])
        subprocess.run(["tar", "-xC", partial_directory], input=archive, check=True)
        os.rename(partial_directory, directory)
    subprocess.run([directory / "bin/fairbuzz", "--version"], stdout=subprocess.DEVNULL, check=True)
    return directory / "bin/fairbuzz"


def build_variant(text: str) -> Variant:
    variant = Variant(text)
    revision, *options = text.split(",")
    for option in options:
        if option == "tls" or option.startswith("set="):
            variant.prepare_options.append(f"--{option}")
        elif option.startswith("jvm="):
            variant.jvm_options.append(option.removeprefix("jvm="))
        else:
            sys.exit(f"variant {text} has the unknown option {option}")
    variant.prepare_options.append(f"--launcher={build_revision(revision)}")
    return variant


def write_workload(path: Path, arguments: argparse.Namespace) -> None:
    workload = json.loads(arguments.workload.read_text())
    room_count = max(1, workload["rooms"] * arguments.players // workload["players"])
    workload.update(rooms=room_count, players=arguments.players, rounds=arguments.rounds, round_interval_ms=8000)
    path.write_text(json.dumps(workload))


def run_variant(variant: Variant, directory: Path, arguments: argparse.Namespace) -> Usage:
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    write_workload(directory / "workload.json", arguments)
    *servers, generator = (f"127.0.0.{2 + index}" for index in range(arguments.servers + 1))
    subprocess.run([MACHINES_COMMAND, "prepare", directory, f"--workload={directory}/workload.json",
                    f"--servers={','.join(servers)}", f"--generators={generator}", f"--workers={arguments.workers}",
                    f"--base-port={arguments.base_port + 1}", *variant.prepare_options], check=True)
    environment = {**os.environ, "FAIRBUZZ_NODE_JAVA_OPTIONS": " ".join(variant.jvm_options)}
    cpus_by_host = {**dict.fromkeys(servers, arguments.server_cpus), generator: arguments.generator_cpus}
    with open(directory / "run.log", "w") as log:
        processes = [
            subprocess.Popen(["taskset", "-c", cpus, MACHINES_COMMAND, "run", directory, f"--host={host}",
                              f"--output={directory}"], stdout=log, stderr=log, env=environment)
            for host, cpus in cpus_by_host.items()
        ]
        try:
            has_passed = all(os.wait()[1] == 0 for _ in processes)
        finally:
            for process in processes:
                process.terminate()
        merge_command = [MACHINES_COMMAND, "merge", str(directory), f"--output={directory}"]
        if not has_passed or subprocess.call(merge_command, stdout=log, stderr=log) != 0:
            sys.exit(f"variant {variant.name} failed; see the logs in {directory}")
    usage: Usage = json.loads((directory / "machines.json").read_text())["servers"]
    return {name: phases for name, phases in usage.items() if not name.startswith("machine ")}


def format_cell(values: list[int], reference_values: list[int]) -> str:
    median, reference = statistics.median(values), statistics.median(reference_values)
    change = f", {median / reference - 1:+.0%}" if reference and values is not reference_values else ""
    return f"{median:.0f} ({min(values)} to {max(values)}){change}"


def print_table(variants: list[Variant], title: str, phase: str, field_index: int) -> None:
    rows = [[title, *(variant.name for variant in variants)]]
    for name in dict.fromkeys(name for variant in variants for usage in variant.runs for name in usage):
        columns = [[usage[name][phase][field_index] if name in usage else 0 for usage in variant.runs]
                   for variant in variants]
        rows.append([name, *(format_cell(values, columns[0]) for values in columns)])
    widths = [max(map(len, column)) for column in zip(*rows)]
    print("", *("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows), sep="\n")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("variants", nargs="+", metavar="VARIANT")
    parser.add_argument("--server-cpus", required=True, metavar="LIST", help="shared by the servers, such as 0-5")
    parser.add_argument("--generator-cpus", required=True, metavar="LIST")
    parser.add_argument("--workload", type=Path, default=ROOT_DIRECTORY / "workloads/cuvette_250k.json")
    parser.add_argument("--players", type=int, default=11_719, help="default: %(default)s, as 250,000 on 64 servers")
    parser.add_argument("--servers", type=int, default=3, choices=range(3, 65), metavar="COUNT",
                        help="default: %(default)s")
    parser.add_argument("--workers", type=int, default=2, help="generator processes; default: %(default)s")
    parser.add_argument("--rounds", type=int, default=4, help="default: %(default)s")
    parser.add_argument("--repeats", type=int, default=3, help="default: %(default)s")
    parser.add_argument("--base-port", type=int, default=7400, help="the lowest port; default: %(default)s")
    parser.add_argument("--output", type=Path, default=ROOT_DIRECTORY / "target/revision-runs",
                        help="its directories variant-*-run-* are replaced")
    arguments = parser.parse_args()
    if min(arguments.players, arguments.workers, arguments.rounds, arguments.repeats) < 1:
        parser.error("--players, --workers, --rounds and --repeats must be at least 1")
    return arguments


def compare_variants(arguments: argparse.Namespace) -> None:
    variants = [build_variant(text) for text in arguments.variants]
    for repeat in range(1, arguments.repeats + 1):
        for number, variant in enumerate(variants, 1):
            print(f"run {repeat} of {arguments.repeats}: {variant.name}", file=sys.stderr)
            variant.runs.append(run_variant(variant, arguments.output / f"variant-{number}-run-{repeat}", arguments))
    print("One server in 2 s: the median (range) of the runs, and the change from the first variant.")
    print("A kind of thread with under 3 ms of CPU time counts as 0.")
    for measure in MEASURES:
        print_table(variants, *measure)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(130))
    try:
        compare_variants(parse_arguments())
    except (OSError, subprocess.CalledProcessError) as error:
        sys.exit(str(error))
