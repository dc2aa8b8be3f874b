#!/usr/bin/env python3
"""Usage: [STALL_SECONDS=0.5] run_with_stalls.py COMMAND...

Runs COMMAND as a busy build machine would. About every 2 s, one of its processes or all of them stop for STALL_SECONDS,
and one fsync in 200 takes 0.5 s longer. Needs a C compiler. See journal/decisions/test-stalls.md.
"""

import contextlib
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

STALL_SECONDS = float(os.environ.get("STALL_SECONDS", "0.5"))


def list_descendants(pid: int) -> list[int]:
    children: list[int] = []
    with contextlib.suppress(OSError):
        for children_file in Path(f"/proc/{pid}/task").glob("*/children"):
            children.extend(map(int, children_file.read_text().split()))
    return children + [descendant for child in children for descendant in list_descendants(child)]


def is_stopped(pid: int) -> bool:
    with contextlib.suppress(OSError):
        return "State:\tT" in Path(f"/proc/{pid}/status").read_text()
    return False


def send_signal(pids: list[int], signal_number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def run_command(command: list[str], library: Path) -> int:
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("slow_fsync.c")], check=True)
    process = subprocess.Popen(command, env={**os.environ, "LD_PRELOAD": str(library)})
    stall_count = 0
    while process.poll() is None:
        time.sleep(random.uniform(0.5, 2.5))
        # SIGCONT would end a pause that COMMAND itself injects.
        if pids := [pid for pid in list_descendants(process.pid) if not is_stopped(pid)]:
            stalled_pids = pids if random.random() < 0.3 else [random.choice(pids)]
            try:
                send_signal(stalled_pids, signal.SIGSTOP)
                time.sleep(STALL_SECONDS)
            finally:
                send_signal(stalled_pids, signal.SIGCONT)
            stall_count += 1
    print(f"stall_count={stall_count}")
    return process.returncode


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        sys.exit(run_command(sys.argv[1:], Path(directory, "slow_fsync.so")))
