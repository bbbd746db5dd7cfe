"""Prints this machine's counters every 100 ms, as CSV. The argument is the directory of the pid files."""

import contextlib
import os
import sys
import time
from pathlib import Path

INTERVAL_SECONDS = 0.1
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
PROCESS_PREFIXES = {"engine": ("worker", "coordinator", "floor", "jet"), "gateway": ("gateway",)}


def read_rows(name):
    return [line.replace(":", " ").split() for line in Path("/proc", name).read_text().splitlines()]


def read_process_seconds(pid_directory, prefixes):
    tick_count = 0
    for pid_file in pid_directory.iterdir():
        if pid_file.name.startswith(prefixes):
            with contextlib.suppress(OSError):
                for pid in pid_file.read_text().split():
                    fields = Path("/proc", pid, "stat").read_text().rpartition(")")[2].split()
                    tick_count += int(fields[11]) + int(fields[12])
    return tick_count / TICKS_PER_SECOND


def read_pressure_seconds(resource):
    """Returns for how long at least one thread has waited for the resource."""
    return int(read_rows(f"pressure/{resource}")[0][-1].removeprefix("total=")) / 1e6


def read_counters(pid_directory):
    """Each counter but the time is a total in seconds or bytes."""
    user, nice, system, idle, iowait, irq, softirq, steal = (int(ticks) / TICKS_PER_SECOND for ticks in read_rows("stat")[0][1:9])
    interfaces = [row for row in read_rows("net/dev")[2:] if row[0] != "lo"]
    return {
        "time": time.time(),
        "busy": user + nice + system + irq + softirq,
        "steal": steal,
        "idle": idle + iowait,
        # A tunnel's bytes appear on two interfaces.
        "received": max((int(row[1]) for row in interfaces), default=0),
        "sent": max((int(row[9]) for row in interfaces), default=0),
        "cpu_pressure": read_pressure_seconds("cpu"),
        "io_pressure": read_pressure_seconds("io"),
        **{name: read_process_seconds(pid_directory, prefixes) for name, prefixes in PROCESS_PREFIXES.items()},
    }


def main():
    pid_directory = Path(sys.argv[1])
    print(*read_counters(pid_directory), sep=",")
    while True:
        print(*(round(value, 3) for value in read_counters(pid_directory).values()), sep=",", flush=True)
        time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)


if __name__ == "__main__":
    main()
