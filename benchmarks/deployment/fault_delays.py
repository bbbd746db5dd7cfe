"""Prints the fault delays of a run. The arguments are directories with a faults.txt, a timeline.csv or both."""
import csv
import json
import sys
from pathlib import Path

# A row of the timeline covers the second from its epoch_ms on.
MILLIS_BEFORE_FAULT = 6000
MILLIS_AFTER_FAULT = 60000


def read_lines(directories, name, header_count=0):
    return [line for directory in directories for file in directory.glob(name) for line in file.read_text().splitlines()[header_count:] if line]


def compute_fault_delays(directories):
    """A fault's range runs from 5 s before it to 60 s after it, or to the start of the next range."""
    faults = sorted((int(time), name) for name, time in map(str.split, read_lines(directories, "faults.txt")))
    delays = [(int(row[1]), float(row[3])) for row in csv.reader(read_lines(directories, "timeline.csv", 1))]
    next_starts = [time - MILLIS_BEFORE_FAULT for time, _ in faults[1:]] + [float("inf")]
    return [{"fault": name, "epoch_ms": time,
             "fault_delay_ms": int(max((delay for start, delay in delays
                                        if time - MILLIS_BEFORE_FAULT < start <= min(time + MILLIS_AFTER_FAULT, next_start)), default=0))}
            for (time, name), next_start in zip(faults, next_starts)]


if __name__ == "__main__":
    for fault in compute_fault_delays([Path(argument) for argument in sys.argv[1:]]):
        print(json.dumps(fault, separators=(",", ":")))
