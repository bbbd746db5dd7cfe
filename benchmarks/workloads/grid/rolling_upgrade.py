"""Upgrades the cluster of a run of `grid delay` to the build of tests/build-next-release, as docs/operations/upgrade.md describes."""

import subprocess
import time

from monitor import get_epoch_ms

PAUSE_SECONDS = 8


class RollingUpgrade:
    def __init__(self, injector, root):
        self.injector = injector
        self.root = root
        self.next_directory = injector.arguments.directory / "next-release"
        self.old_ids = injector.monitor.list_nodes("worker")
        self.coordinator_ids = injector.monitor.list_nodes("coordinator")

    def run_steps(self):
        """Also kills the alert worker while both releases run, and takes the way back once."""
        subprocess.run(
            [self.root / "tests/build-next-release", self.next_directory], check=True
        )
        steps = {
            "next-coordinators": lambda: self.restart_coordinators(self.next_directory),
            "next-workers": self.add_workers,
            "kill": lambda: self.injector.inject_kill("alerts", 2),
            "way-back": lambda: self.move_regions(self.root, to_old_workers=True),
            "next-again": lambda: self.move_regions(
                self.next_directory, to_old_workers=False
            ),
            "finalize": self.finalize_upgrade,
        }
        for name, run_step in steps.items():
            self.injector.record_step(f"release:{name}")
            run_step()
            time.sleep(PAUSE_SECONDS)
        self.check_load_continues()

    def restart_coordinators(self, release_directory):
        self.injector.release_directory = release_directory
        self.injector.run_weir(
            "node", "restart", "--id", ",".join(self.coordinator_ids)
        )

    def add_workers(self):
        self.injector.run_weir(
            "cluster", "start", "--workers", str(2 * len(self.old_ids))
        )
        self.wait_for_regions(on_old_workers=False)

    def move_regions(self, release_directory, to_old_workers):
        self.restart_coordinators(release_directory)
        self.wait_for_regions(to_old_workers)

    def finalize_upgrade(self):
        self.injector.run_weir("worker", "drain", *self.old_ids)
        self.injector.stop_nodes(self.old_ids)
        # The leader counts a worker until it has been silent for 3 s.
        time.sleep(4)
        self.injector.run_weir("cluster", "finalize")

    def wait_for_regions(self, on_old_workers):
        while any(
            (worker in self.old_ids) != on_old_workers
            for region in self.injector.monitor.regions.values()
            for worker in region["workers"]
        ):
            self.check_load_continues()
            time.sleep(0.5)

    def check_load_continues(self):
        if get_epoch_ms() > self.injector.end_ms:
            raise TimeoutError(
                f"the upgrade has outlasted the load of duration={self.injector.arguments.duration}"
            )
