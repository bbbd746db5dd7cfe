"""Reads the files that a run of `grid delay` writes, and computes its figures. With a directory as its argument, prints the engine's cores."""
import csv
import itertools
import json
import math
import sys
from pathlib import Path

MILLIS_BEFORE_FAULT = 5000
# Output counts as current below these delays.
CURRENT_ALERT_MILLIS = 1000
CURRENT_WINDOW_MILLIS = 10_000


def compute_cores(samples, prefix=""):
    """Returns the average core count of the processes whose name starts with `prefix`."""
    cpu_seconds = sum(max(0, seconds - previous["cpu_seconds"].get(name, 0))
                      for previous, sample in itertools.pairwise(samples)
                      for name, seconds in sample["cpu_seconds"].items() if name.startswith(prefix))
    return cpu_seconds * 1000 / (samples[-1]["epoch_ms"] - samples[0]["epoch_ms"])


def count_rollbacks(samples):
    """Returns the rollbacks of all regions. Each takes the next attempt number of the job."""
    attempts = [max(region["attempt"] for region in sample["regions"].values()) for sample in samples if sample["regions"]]
    return attempts[-1] - attempts[0]


class LiveRun:
    """The measured range runs from 5 s before the first fault, or else from the end of the warm-up, to the end of the load."""

    def __init__(self, directory):
        self.summary = json.loads((directory / "live.json").read_text().splitlines()[-1])
        with open(directory / "timeline.csv", newline="") as file:
            self.timeline = [{name: float(value) for name, value in row.items()} for row in csv.DictReader(file)]
        self.samples = [json.loads(line) for line in (directory / "samples.jsonl").read_text().splitlines()]
        self.fault_times = [int(time) for time in (directory / "faults.txt").read_text().split()[1::2]]
        self.warmup_end_ms = self.summary["start_ms"] + 1000 * self.summary["warmup_seconds"]
        self.range_start_ms = min(self.fault_times) - MILLIS_BEFORE_FAULT if self.fault_times else self.warmup_end_ms

    def get_time(self, second):
        return self.summary["start_ms"] + 1000 * second

    def select_samples(self, start_ms=None, end_ms=math.inf):
        return [sample for sample in self.samples if (start_ms or self.range_start_ms) <= sample["epoch_ms"] <= end_ms]

    def find_max_delay(self, kind, start_ms=None, end_ms=math.inf):
        """`kind` is alert, ack or window. A row of the timeline covers the second from its epoch_ms on."""
        return max(row[f"max_{kind}_delay_ms"] for row in self.timeline if (start_ms or self.range_start_ms) - 1000 < row["epoch_ms"] < end_ms)

    def find_usual_delay(self, kind):
        """Returns the largest delay between the warm-up and the measured range."""
        return self.find_max_delay(kind, self.warmup_end_ms, self.range_start_ms - 1000)

    def find_catch_up_seconds(self, start_ms):
        """Returns the time from `start_ms` until both a second's alerts and a close's windows have arrived as current output."""
        arrivals = [next((row["epoch_ms"] + row[column] for row in self.timeline if row["epoch_ms"] >= start_ms and 0 < row[column] <= limit), math.inf)
                    for column, limit in (("max_alert_delay_ms", CURRENT_ALERT_MILLIS), ("max_window_delay_ms", CURRENT_WINDOW_MILLIS))]
        return (max(arrivals) - start_ms) / 1000

    def list_lags(self, region_name, start_ms, end_ms=math.inf):
        """Returns the (epoch milliseconds, unread records) that the job's status has reported for a region."""
        lags = [(sample["epoch_ms"], sample["regions"].get(region_name, {}).get("source_lag")) for sample in self.select_samples(start_ms, end_ms)]
        return [(time, lag) for time, lag in lags if lag is not None]

    def compute_cores(self, prefix=""):
        return compute_cores(self.select_samples(self.warmup_end_ms), prefix)

    def compute_steal_cores(self):
        first, last = self.samples[0], self.samples[-1]
        return (last["steal_seconds"] - first["steal_seconds"]) * 1000 / (last["epoch_ms"] - first["epoch_ms"])


if __name__ == "__main__":
    print(f"engine_cores={LiveRun(Path(sys.argv[1])).compute_cores():.2f}")
