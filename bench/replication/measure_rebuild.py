#!/usr/bin/env python3
"""Usage: measure_rebuild.py DIRECTORY SERVER_CPUS GENERATOR_CPUS LAUNCHER [CLUSTER_START_OPTION...]

Kills one of four nodes that hold 25 million answers, plays bursts on the others, and compares the rounds during the
rebuild of its replicas with those before and after. LAUNCHER is a bin/fairbuzz. The first run fills DIRECTORY/template,
and needs JDK 25 as `java` and the output of `./mvnw package -DskipTests`. See journal/decisions/rebuild.md.
"""

import contextlib
import json
import os
import re
import shutil
import signal
import statistics
import subprocess
import sys
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

DIRECTORY = Path(sys.argv[1]).absolute()
SERVER_CPUS, GENERATOR_CPUS, LAUNCHER = sys.argv[2:5]
WORKLOAD = {
    "name": "rebuild",
    "seed": 71,
    "rooms": 150,
    "players": 9000,
    "rounds": 50,
    "round_interval_ms": 2000,
    "room_size": {"distribution": "zipf", "exponent": 0.5, "max": 500},
    "question": {"answer_window_ms": 600},
    "reaction_ms": {"distribution": "uniform", "min": 200, "max": 500},
    "links": [{"name": "fiber", "share": 1, "rtt_ms": 15, "jitter_ms": 2}],
}


@contextlib.contextmanager
def run_cluster(directory: Path) -> Iterator[dict[str, Any]]:
    settings = ["cluster.read_only_shards=0,1,2", "cluster.first_shard_id=3", "cluster.rebuild_delay_ms=45000"]
    command = [LAUNCHER, "cluster", "start", "--nodes=4", f"--data-dir={directory}", f"--server-cpus={SERVER_CPUS}"]
    command += [f"--set={setting}" for setting in settings] + sys.argv[5:]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as launcher:
        try:
            next(line for line in launcher.stdout or [] if "is ready" in line)
            yield json.loads((directory / "cluster.json").read_text())
        finally:
            launcher.terminate()


def fill_template(template: Path) -> None:
    target = Path(__file__).absolute().parents[2] / "fairbuzz-cli/target"
    class_path = f"{target}/classes:{target}/test-classes:{target}/lib/*:{DIRECTORY}"
    source_file = Path(__file__).with_name("FillStore.java")
    subprocess.run(["javac", "-cp", class_path, "-d", DIRECTORY, source_file], check=True)
    with run_cluster(template):
        command = ["java", "-Danswers=25000000", "-cp", class_path, "io.fairbuzz.cli.storage.FillStore"]
        subprocess.run([*command, template / "cluster.json"], check=True)


def read_copied_mebibytes(manifest: dict[str, Any]) -> float:
    headers = {"Authorization": f"Bearer {manifest['api_key']}"}
    byte_count = 0.0
    for node in manifest["nodes"]:
        with urllib.request.urlopen(urllib.request.Request(node["http_url"] + "/metrics", headers=headers)) as response:
            byte_count += float(re.findall(r'received_bytes_total\{class="bulk"} (\S+)', response.read().decode())[0])
    return byte_count / 2**20


def play_rounds(manifest: dict[str, Any], directory: Path) -> list[float]:
    """Returns the mebibytes that the nodes received in each round."""
    (directory / "survivors.json").write_text(json.dumps(manifest))
    (directory / "workload.json").write_text(json.dumps(WORKLOAD))
    command = ["taskset", "-c", GENERATOR_CPUS, LAUNCHER, "load", f"--output={directory}"]
    command += [f"--workload={directory}/workload.json", f"--cluster={directory}/survivors.json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as load:
        totals = [read_copied_mebibytes(manifest) for line in load.stdout or [] if line.startswith("Round ")]
    return [total - previous for previous, total in zip([0, *totals], totals)]


def main() -> None:
    template, directory = DIRECTORY / "template", DIRECTORY / "run"
    if not template.exists():
        fill_template(template)
    shutil.rmtree(directory, ignore_errors=True)
    subprocess.run(["cp", "-a", template, directory], check=True)
    os.sync()
    with run_cluster(directory) as manifest:
        os.kill(manifest["nodes"].pop(2)["pid"], signal.SIGKILL)
        copied = play_rounds(manifest, directory)
    report = json.loads((directory / "report.json").read_text())
    generator_lag_ms = report["generator_lag_ms"]["p99"]
    print(f"passed={report['passed']} copied_mib={sum(copied):.0f} generator_lag_p99_ms={generator_lag_ms}")
    for copying in (False, True):
        rounds = [(entry, size) for entry, size in zip(report["rounds"], copied) if (size > 8) == copying]
        if lags := [round(entry["service_lag_ms"]["p99"]) for entry, _ in rounds]:
            rate = statistics.median(size for _, size in rounds) / 2
            print(f"copying={copying} mib_per_s={rate:.0f} median_p99_lag_ms={statistics.median(lags)} rounds={lags}")


if __name__ == "__main__":
    main()
