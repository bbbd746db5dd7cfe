"""Samples the engine and injects the faults of a run of `grid delay`, whose usage lists them. It returns when the load and all faults have ended."""
import argparse
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
import zipfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from monitor import Monitor, get_epoch_ms, sleep_until
from records import compute_cores
from rolling_upgrade import RollingUpgrade

ROOT = Path(__file__).resolve().parents[3]
FAULT_PATTERN = re.compile(r"(?P<name>(?P<kind>[a-z]+)(:(?P<target>[\w-]+))?(:(?P<seconds>\d+(\.\d+)?))?)@(?P<second>\d+)(?P<close>\+close)?")
DEFAULT_SECONDS = {"pause": 1, "kill": 20, "silence": 20, "slow": 20, "overload": 60}
# A window of 30 s closes 5 s after its end, and its drain takes more than 500 ms.
WINDOW_MILLIS = 30_000
CLOSE_PHASE_MILLIS = 5400
CALIBRATION_SAMPLE_COUNT = 31


def send_signal(pids, number):
    for pid in pids:
        os.kill(pid, number)


class Injector:
    """The method inject_KIND(target, seconds) applies a fault, and returns when it has ended."""

    def __init__(self, arguments, end_ms):
        self.arguments = arguments
        self.end_ms = end_ms
        self.release_directory = ROOT
        self.monitor = Monitor(arguments.directory, bool(arguments.faults))

    def run_weir(self, *arguments):
        subprocess.run(["taskset", "-c", self.arguments.engine_cpus, self.release_directory / "bin/weir", *arguments, "--directory", self.arguments.directory / "cluster"],
                       stdout=sys.stderr, check=True)

    def find_region_worker(self, region_name):
        """Prefers a worker that no other region uses."""
        members = self.monitor.regions[region_name]["workers"]
        shared = {worker for name, region in self.monitor.regions.items() if name != region_name for worker in region["workers"]}
        candidates = [worker for worker in members if worker not in shared] or members
        return candidates[len(candidates) // 2]

    def find_zone(self):
        """Returns the workers with the alert worker's host label, the leader, and the broker that is Kafka's active controller."""
        labels = {worker["id"]: worker["host_label"] for worker in self.monitor.fetch_json("/api/workers")}
        label = labels[self.find_region_worker("alerts")]
        quorum_state = json.loads((self.arguments.broker_directory / "1/data/__cluster_metadata-0/quorum-state").read_text())
        return [*(worker for worker in labels if labels[worker] == label), self.monitor.leader_id, f"broker-{quorum_state['leaderId']}"]

    def find_nodes(self, target):
        if target in self.monitor.regions:
            names = [self.find_region_worker(target)]
        elif target == "zone":
            names = self.find_zone()
        else:
            names = {"leader": [self.monitor.leader_id], "all": self.monitor.list_nodes()}.get(target, [target])
        if not all(map(self.monitor.read_pids, names)):
            raise ValueError(f"target={target} is names={names}, which are not all processes of this run")
        print(f"target={target} is {' '.join(names)}", file=sys.stderr)
        return names

    def list_pids(self, names):
        return [pid for name in names for pid in self.monitor.read_pids(name)]

    def inject_kill(self, target, seconds):
        """A killed broker or store stays down."""
        names = self.find_nodes(target)
        send_signal(self.list_pids(names), signal.SIGKILL)
        time.sleep(seconds)
        for node_id in self.monitor.list_nodes():
            if node_id in names:
                self.run_weir("node", "start", "--id", node_id)

    def inject_silence(self, target, seconds):
        pids = self.list_pids(self.find_nodes(target))
        send_signal(pids, signal.SIGSTOP)
        time.sleep(seconds)
        send_signal(pids, signal.SIGCONT)

    inject_pause = inject_silence

    def inject_slow(self, target, seconds):
        pids = self.list_pids(self.find_nodes(target))
        start_ms = get_epoch_ms()
        for period_ms in range(start_ms, start_ms + round(1000 * seconds), 100):
            send_signal(pids, signal.SIGSTOP)
            sleep_until(period_ms + 90)
            send_signal(pids, signal.SIGCONT)
            sleep_until(period_ms + 100)

    def inject_overload(self, _target, seconds):
        """Kills half of the workers, and binds the others to half of the cores that all have used. They stay bound."""
        used_cores = compute_cores(self.monitor.samples[-CALIBRATION_SAMPLE_COUNT:], "worker")
        core_count = max(1, int(used_cores / 2))
        print(f"workers with used_cores={used_cores:.2f} get core_count={core_count}", file=sys.stderr)
        workers = self.monitor.list_nodes("worker")
        lost = [worker for worker in workers if worker not in self.monitor.regions["alerts"]["workers"]][:len(workers) // 2]
        first_cpu = int(self.arguments.engine_cpus.split("-")[0])
        send_signal(self.list_pids(lost), signal.SIGKILL)
        for pid in self.list_pids(set(workers) - set(lost)):
            for thread_id in os.listdir(f"/proc/{pid}/task"):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread_id), range(first_cpu, first_cpu + core_count))
        time.sleep(seconds)
        self.run_weir("cluster", "start")

    def inject_busy(self, _target, _seconds):
        """Each loop also ends with this process."""
        first_cpu = int(self.arguments.engine_cpus.split("-")[0])
        source = f"import os, time\nwhile os.getppid() == {os.getpid()} and time.time() < {self.end_ms / 1000}: sum(range(10000))"
        processes = [subprocess.Popen(["taskset", "-c", str(cpu), sys.executable, "-c", source]) for cpu in range(first_cpu, max(os.sched_getaffinity(0)) + 1)]
        for process in processes:
            process.wait()

    def inject_none(self, _target, _seconds):
        """Only marks the start of the measured range."""

    def inject_restart(self, target, _seconds):
        for node_id in self.find_nodes(target):
            self.stop_nodes([node_id])
            self.run_weir("node", "start", "--id", node_id)

    def stop_nodes(self, node_ids):
        for node_id in node_ids:
            pid, = self.monitor.read_pids(node_id)
            os.kill(pid, signal.SIGTERM)
            # The command line of a process that has ended is empty until its parent reaps it.
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                while Path(f"/proc/{pid}/cmdline").read_bytes():
                    time.sleep(0.05)

    def inject_drain(self, target, _seconds):
        self.run_weir("worker", "drain", *self.find_nodes(target))

    def inject_workers(self, count, _seconds):
        self.run_weir("cluster", "start", "--workers", count)

    def inject_rescale(self, parallelism, _seconds):
        self.run_weir("job", "rescale", "grid", "--parallelism", parallelism)

    def inject_savepoint(self, _target, _seconds):
        self.run_weir("savepoint", "create", "grid")

    def inject_upgrade(self, _target, _seconds):
        """Another content gives the JAR another name and class loader, so its code starts uncompiled."""
        jar = shutil.copy(ROOT / "examples/grid/target/grid.jar", self.arguments.directory)
        with zipfile.ZipFile(jar, "a") as archive:
            archive.writestr("build.txt", str(time.time_ns()))
        self.run_weir("job", "upgrade", "grid", "--jar", jar)

    def inject_release(self, _target, _seconds):
        RollingUpgrade(self, ROOT).run_steps()

    def record_step(self, name):
        with open(self.arguments.directory / "faults.txt", "a") as file:
            print(name, get_epoch_ms(), file=file)

    def schedule_fault(self, fault, start_ms):
        time_ms = start_ms + 1000 * int(fault["second"])
        sleep_until(time_ms + ((CLOSE_PHASE_MILLIS - time_ms) % WINDOW_MILLIS if fault["close"] else 0))
        self.record_step(fault["name"])
        getattr(self, f"inject_{fault['kind']}")(fault["target"], float(fault["seconds"] or DEFAULT_SECONDS.get(fault["kind"], 0)))


def parse_fault(text):
    fault = FAULT_PATTERN.fullmatch(text)
    if not fault or not hasattr(Injector, f"inject_{fault['kind']}"):
        raise argparse.ArgumentTypeError(f"fault={text} is not KIND[:TARGET[:SECONDS]]@SECOND with a kind of benchmarks/grid --help")
    return fault


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="only check the syntax of the faults")
    parser.add_argument("--directory", type=Path)
    parser.add_argument("--broker-directory", type=Path)
    parser.add_argument("--engine-cpus", help="FIRST-LAST")
    parser.add_argument("--start-ms", type=int)
    parser.add_argument("--duration", type=int, required=True)
    parser.add_argument("faults", nargs="*", type=parse_fault)
    arguments = parser.parse_args()
    for fault in arguments.faults:
        if int(fault["second"]) >= arguments.duration:
            parser.error(f"fault={fault[0]} is not within duration={arguments.duration}")
    if arguments.check:
        return
    end_ms = arguments.start_ms + 1000 * arguments.duration
    injector = Injector(arguments, end_ms)
    (arguments.directory / "faults.txt").touch()
    with ThreadPoolExecutor(1 + len(arguments.faults)) as executor:
        futures = [executor.submit(injector.monitor.record_samples, end_ms),
                   *(executor.submit(injector.schedule_fault, fault, arguments.start_ms) for fault in arguments.faults)]
    for future in futures:
        future.result()


if __name__ == "__main__":
    main()
