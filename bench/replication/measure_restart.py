#!/usr/bin/env python3
"""Usage: measure_restart.py CLUSTER_DIRECTORY TRIAL_COUNT LAUNCHER...

Starts all nodes of a stopped `fairbuzz cluster start` directory, each on two of this process's CPUs, and kills them
once every client port is open. Each LAUNCHER is a command that runs a bin/fairbuzz; they alternate.
See journal/decisions/start-up.md.
"""

import os
import re
import shlex
import socket
import subprocess
import sys
import time
from pathlib import Path


def wait_for_client_port(config_file: Path, process: subprocess.Popen[bytes]) -> None:
    port = int(re.findall(r"client\.listen=.*:(\d+)", config_file.read_text())[0])
    while process.poll() is None:
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port)) == 0:
                return
        time.sleep(0.02)
    raise RuntimeError(f"the node of {config_file} exited with code {process.returncode}")


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def measure_restart(directory: Path, launcher: str) -> str:
    cpus = sorted(os.sched_getaffinity(0))
    processes: dict[Path, subprocess.Popen[bytes]] = {}
    start_time = time.monotonic()
    try:
        for index, config_file in enumerate(sorted(directory.glob("n*.properties"))):
            affinity = ["taskset", "-c", f"{cpus[2 * index]},{cpus[2 * index + 1]}"]
            with (directory / config_file.stem / "node.log").open("wb") as log:
                processes[config_file] = subprocess.Popen(
                    [*affinity, *shlex.split(launcher), "node", "--config", config_file], stdout=log, stderr=log
                )
        for config_file, process in processes.items():
            wait_for_client_port(config_file, process)
        cpu_seconds = sum(read_cpu_seconds(process.pid) for process in processes.values()) / len(processes)
        return f"open_after_s={time.monotonic() - start_time:.2f} cpu_s_per_node={cpu_seconds:.2f}"
    finally:
        for process in processes.values():
            process.kill()
            process.wait()


if __name__ == "__main__":
    for _ in range(int(sys.argv[2])):
        for launcher_command in sys.argv[3:]:
            print(measure_restart(Path(sys.argv[1]), launcher_command), launcher_command, flush=True)
