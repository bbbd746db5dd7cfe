"""Reads what sample_machine.py has printed."""

import collections
import csv
import itertools


def read_samples(directory):
    with open(directory / "machine.log", newline="") as log_file:
        # A loss of power can truncate the last row.
        return [{name: float(value) for name, value in row.items()} for row in csv.DictReader(log_file) if all(row.values())]


def compute_rates(samples, start, end):
    """Returns the growth of each counter per second, between two epoch seconds."""
    totals = collections.Counter()
    for earlier, later in itertools.pairwise(sample for sample in samples if start <= sample["time"] <= end):
        # The engine's total falls when one of its processes ends.
        totals.update({name: max(0, later[name] - earlier[name]) for name in later})
    return collections.Counter({name: total / totals["time"] for name, total in totals.items()})


def group_by_role(directories):
    groups = collections.defaultdict(list)
    for directory in directories:
        groups["+".join((directory / "roles.txt").read_text().split())].append(directory)
    return dict(sorted(groups.items()))
