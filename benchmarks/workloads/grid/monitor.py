"""Observes the engine of a run of `grid delay`: its processes, their CPU time and the job's status."""
import contextlib
import http.client
import json
import os
import re
import time
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
REQUEST_TIMEOUT_SECONDS = 0.5


def get_epoch_ms():
    return time.time_ns() // 1_000_000


def sleep_until(epoch_ms):
    time.sleep(max(0, epoch_ms / 1000 - time.time()))


class Monitor:
    def __init__(self, directory, has_status):
        """Without `has_status`, it sends no request to the engine."""
        self.directory = directory
        self.has_status = has_status
        self.samples = []
        self.leader_id = None
        self.regions = {}

    def list_nodes(self, role=""):
        return sorted(file.stem for file in self.directory.glob(f"cluster/pids/{role}*.pid"))

    def read_pids(self, name):
        """`name` is a node's id, `store` or `broker-N`. A peer's file has several pids."""
        files = [self.directory / f"{name}.pid", self.directory / f"cluster/pids/{name}.pid"]
        return [int(pid) for file in files if file.exists() for pid in file.read_text().split()]

    def fetch_json(self, path):
        """Returns the leader's response, or None if no coordinator gives one."""
        base_port = json.loads((self.directory / "cluster/cluster.json").read_text())["base_port"]
        headers = {"Authorization": "Bearer " + (self.directory / "cluster/token").read_text().strip(), "Weir-Leader-Only": "true"}
        for node_id in sorted(self.list_nodes("coordinator"), key=lambda node_id: node_id != self.leader_id):
            port = base_port + 2 * int(re.search(r"\d+", node_id)[0]) - 1
            connection = http.client.HTTPConnection("127.0.0.1", port, timeout=REQUEST_TIMEOUT_SECONDS)
            with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
                connection.request("GET", path, headers=headers)
                response = connection.getresponse()
                if response.status == 200:
                    self.leader_id = node_id
                    return json.load(response)
        return None

    def record_samples(self, end_ms):
        """Writes a line of samples.jsonl each second."""
        with open(self.directory / "samples.jsonl", "w", buffering=1) as file:
            while (now_ms := get_epoch_ms()) < end_ms:
                sample = {"epoch_ms": now_ms, "cpu_seconds": self.read_cpu_seconds(),
                          "steal_seconds": int(Path("/proc/stat").read_text().split()[8]) / TICKS_PER_SECOND, "regions": {}}
                if self.has_status and (job := self.fetch_json("/api/jobs/grid")):
                    self.regions = {region["name"]: {field: region[field] for field in ("attempt", "source_lag", "missing_cores", "workers")} for region in job["regions"]}
                    sample.update(regions=self.regions, leader=self.leader_id, stall_cause=job["stall_cause"])
                self.samples.append(sample)
                print(json.dumps(sample), file=file)
                sleep_until(now_ms + 1000)

    def read_cpu_seconds(self):
        """Returns the CPU seconds of each running engine process, by NODE/PID."""
        seconds = {}
        for node_id in self.list_nodes():
            for pid in self.read_pids(node_id):
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                    seconds[f"{node_id}/{pid}"] = (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND
        return seconds
