"""Joins the writers' samples with the debug lines of the alert region, which must run on one machine."""

import bisect
import collections
import datetime
import re
from collections.abc import Iterator
from pathlib import Path

# Equal to the periods of LogTimeTrace and AlertSampler.
SAMPLE_PERIOD_MILLIS = 53
MAX_STEP_MILLIS = 60_000
PART_NAMES = (
    "input_acknowledgment", "next_heartbeat", "heartbeat_acknowledgment", "feeder_fetch", "join_release", "reading_fetch",
    "next_checkpoint", "markers", "log_append", "commit", "write_start", "write", "previous_transaction", "end_transaction",
    "transaction_markers_and_consumer",
)
SOURCE_LINE = re.compile(r"source=(\S+) task=(\d+) has passed (.*)")
CHECKPOINT_LINE = re.compile(r"region=alerts \w+\[checkpointId=(\d+), startEpochMillis=(\d+), snapshotMicros=(\d+), writeMicros=(\d+)")
TRANSACTION_LINE = re.compile(r"\.alerts\.\w+-\d+ has committed minOffsets=\{(.*)\} writeMillis=(\d+) acknowledgmentMillis=(\d+) commitStartMillis=(\d+)")


def parse_line_time(line: str) -> int:
    return round(datetime.datetime.fromisoformat(line.partition(" ")[0]).timestamp() * 1000)


def read_rows(file: Path) -> dict[str, list[list[int]]]:
    """Returns the numbers of each row, by its first column."""
    rows = collections.defaultdict(list)
    for kind, values in re.findall(r"^(\w+),([-\d,]+)$", file.read_text(), re.MULTILINE):
        rows[kind].append([int(value) for value in values.split(",")])
    return rows


class Clock:
    """Converts a machine's epoch milliseconds into those of the first writer."""

    def __init__(self, rows: list[list[int]]) -> None:
        self.rows = rows or [[0, 0]]

    def convert_time(self, millis: int) -> int:
        return millis + self.rows[max(0, bisect.bisect(self.rows, [millis]) - 1)][1]


class EngineEvents:
    """The events in the workers' logs. After a rollback, the later event counts."""

    def __init__(self, directory: Path) -> None:
        self.clock = Clock(read_rows(directory / "clock.log")["clock"])
        # By source, partition and sample time: the event's epoch millisecond, the task, and the next snapshot's id.
        self.passes: dict[tuple[str, str, int], list[int]] = {}
        self.checkpoints: dict[int, list[int]] = {}
        self.transactions: dict[int, list[list[int]]] = collections.defaultdict(list)
        self.last_log_times: dict[tuple[str, str], int] = {}
        self.pending_passes: dict[tuple[str, int], list[list[int]]] = collections.defaultdict(list)
        for log_file in sorted(directory.glob("worker-*.log")):
            with open(log_file, errors="replace") as lines:
                for line in lines:
                    self.add_line(line)
        for transactions in self.transactions.values():
            transactions.sort()

    def add_line(self, line: str) -> None:
        if match := SOURCE_LINE.search(line):
            for name, value, millis in re.findall(r"(\w+)/(\d+)@(\d+) ", match[3]):
                self.add_source_event(match[1], int(match[2]), name, int(value), int(millis))
        elif match := CHECKPOINT_LINE.search(line):
            checkpoint_id, start_millis, snapshot_micros, write_micros = map(int, match.groups())
            self.checkpoints[checkpoint_id] = [start_millis, start_millis + round(snapshot_micros / 1000),
                                               start_millis + round((snapshot_micros + write_micros) / 1000), parse_line_time(line)]
        elif match := TRANSACTION_LINE.search(line):
            for partition, offset in re.findall(r"(\d+)=(\d+)", match[1]):
                self.transactions[int(partition)].append([int(offset), *map(int, match.groups()[1:]), parse_line_time(line)])

    def add_source_event(self, source: str, task: int, name: str, value: int, millis: int) -> None:
        if name == "snapshot":
            for event in self.pending_passes.pop((source, task), []):
                event.append(value)
            return
        name = f"join-{task}" if name == "join" else name
        previous = self.last_log_times.get((source, name), 0)
        self.last_log_times[source, name] = value
        if not 0 < value - previous < MAX_STEP_MILLIS:
            return
        event = [millis, task]
        self.pending_passes[source, task].append(event)
        for sample_time in range(previous - previous % SAMPLE_PERIOD_MILLIS + SAMPLE_PERIOD_MILLIS, value + 1, SAMPLE_PERIOD_MILLIS):
            self.passes[source, name, sample_time] = event

    def list_times(self, ts: int, partition: int, feeder_partitions: list[int], output_partition: int, offset: int) -> list[int]:
        """Returns the ends of the parts from feeder_fetch to end_transaction. Raises LookupError if the logs lack one."""
        read = self.passes["readings", str(partition), ts]
        release = self.passes["readings", f"join-{read[1]}", ts]
        transactions = self.transactions[output_partition]
        transaction = transactions[bisect.bisect(transactions, [offset + 1]) - 1]
        feeder_millis = max(self.passes["feeder-events", str(feeder), ts][0] for feeder in feeder_partitions)
        return [self.clock.convert_time(millis)
                for millis in (feeder_millis, release[0], read[0], *self.checkpoints[max(read[2], release[2])], *transaction[1:])]


def split_delay(start_millis: int, end_times: list[int]) -> list[int]:
    """A part gets only the time by which it ends after all earlier ones, so the parts add up to the last end."""
    parts = []
    for end_millis in end_times:
        parts.append(max(0, min(end_millis, end_times[-1]) - start_millis))
        start_millis += parts[-1]
    return parts


def trace_alerts(directory: Path, sample_files: list[Path]) -> Iterator[list[int]]:
    """Yields ts, the input partition, the slowest feeder partition, the output partition and the parts of each sampled alert."""
    engine = EngineEvents(directory)
    writers = [(rows, Clock(rows["clock"])) for rows in map(read_rows, sample_files)]
    heartbeats = collections.defaultdict(list)
    for rows, clock in writers:
        for partition, ts, millis in rows["heartbeat"]:
            heartbeats[partition].append([ts, clock.convert_time(ts), clock.convert_time(millis)])
    for rows, clock in writers:
        acknowledgments = {(partition, ts): millis for partition, ts, millis in rows["reading"]}
        for partition, ts, output_partition, offset, arrival_millis in rows["alert"]:
            try:
                engine_times = engine.list_times(ts, partition, list(heartbeats), output_partition, offset)
                awaited = {feeder: records[bisect.bisect(records, [ts + 1])] for feeder, records in heartbeats.items()}
                acknowledgment_millis = clock.convert_time(acknowledgments[partition, ts])
            except LookupError:
                continue
            slowest_feeder = max(awaited, key=lambda feeder: awaited[feeder][2])
            # The engine can have a record before its writer has the acknowledgment.
            writer_times = [min(acknowledgment_millis, engine_times[2]), max(record[1] for record in awaited.values()),
                            min(awaited[slowest_feeder][2], engine_times[0])]
            yield [ts, partition, slowest_feeder, output_partition,
                   *split_delay(clock.convert_time(ts), [*writer_times, *engine_times, clock.convert_time(arrival_millis)])]
