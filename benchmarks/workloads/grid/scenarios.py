"""Runs one scenario with benchmarks/grid, and prints its figures beside their targets as the last line.
Exits with 0 if the output is exact, also when a target is missed, with 1 if it is not, and with 2 after an error."""
import argparse
import json
import math
import os
import signal
import subprocess
import sys
import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from records import CURRENT_ALERT_MILLIS, LiveRun, count_rollbacks

GRID = Path(__file__).resolve().parents[2] / "grid"
STORM = ("--workload", "gridcheck.workload.measured.AlertBurstLoad")
S3 = ("--store", "s3")
# A fault that outlasts the load, whose last 60 s it occupies.
UNTIL_END = 63
FEEDER_STALL_MILLIS = 7000
DEFECT_COUNTS = ("duplicate", "unexpected", "wrong", "order_violations", "surplus")


class InexactOutputError(Exception):
    pass


class InvalidRunError(Exception):
    pass


@dataclass(frozen=True)
class Figure:
    name: str
    value: float
    maximum: float | None = None
    minimum: float | None = None

    def is_met(self):
        return (self.maximum is None or self.value <= self.maximum) and (self.minimum is None or self.value >= self.minimum)

    def __str__(self):
        target = f" (<={self.maximum})" if self.maximum is not None else f" (>={self.minimum})" if self.minimum is not None else ""
        return f"{self.name}={self.value:.{0 if abs(self.value) >= 100 or isinstance(self.value, int) else 2}f}{target}"


@dataclass(frozen=True)
class Scenario:
    description: str
    measure: Callable
    rate: int = 500_000
    seconds: int | None = None
    """The default of --seconds, in a scenario whose length can change."""


def has_wrong_records(value):
    """Returns whether a JSON value of gridcheck's counts a defect other than missing records, which may only be late."""
    if isinstance(value, dict):
        return any(value.get(name) for name in DEFECT_COUNTS) or has_wrong_records(list(value.values()))
    return isinstance(value, list) and any(map(has_wrong_records, value))


class Runner:
    """Runs benchmarks/grid with the command line's options. Each run has a numbered directory of logs."""

    def __init__(self, arguments, log_directory):
        self.arguments = arguments
        self.rate = arguments.rate
        self.seconds = arguments.seconds
        self.log_directory = log_directory
        self.run_count = 0

    def run_grid(self, mode, *options):
        """Returns the directory of logs and the JSON lines of the output."""
        self.run_count += 1
        directory = self.log_directory / f"run-{self.run_count}"
        command = [GRID, mode, "--rate", self.rate, *options, *self.arguments.grid_options]
        with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True,
                              env={"WEIR_LOG_LEVEL": "info", **os.environ, "WEIR_LOG_DIRECTORY": str(directory)}) as process:
            try:
                output = process.stdout.read()
            except BaseException:
                process.terminate()
                process.wait()
                raise
        print(output, end="", file=sys.stderr, flush=True)
        results = [json.loads(line) for line in output.splitlines() if line.startswith("{")]
        # A summary with an error is that of a failed tool, and says nothing about the output.
        if any(result.get("ok") is False and "error" not in result for result in results):
            raise InexactOutputError("wrong" if has_wrong_records(results) else "incomplete")
        if process.returncode != 0:
            raise InvalidRunError(f"benchmarks/grid ended with exit_code={process.returncode}")
        return directory, results

    def run_live(self, duration, *options):
        return LiveRun(self.run_grid("delay", "--engine", self.arguments.engine, "--duration", duration, *options)[0])


def get_p99(run, kind):
    return run.summary[f"{kind}_delay_ms"]["p99"]


def list_context(run):
    """Returns the figures that show whether the machine and the input, rather than the engine, caused a delay."""
    return [Figure("max_ack_delay_ms", run.find_max_delay("ack")), Figure("steal_cores", run.compute_steal_cores())]


def list_fault_figures(run, target_ms):
    return [Figure("max_alert_delay_ms", run.find_max_delay("alert"), target_ms), Figure("max_window_delay_ms", run.find_max_delay("window")),
            Figure("rollbacks", count_rollbacks(run.select_samples())), Figure("usual_alert_ms", run.find_usual_delay("alert")), *list_context(run)]


def measure_live(runner):
    run = runner.run_live(110)
    return [Figure("alert_p99_ms", get_p99(run, "alert"), 60), Figure("window_p99_ms", get_p99(run, "window"), 1500),
            Figure("engine_cores", run.compute_cores(), 3.5), *list_context(run)]


def measure_storm(runner):
    run = runner.run_live(110, *STORM)
    return [Figure("alert_p99_ms", get_p99(run, "alert"), 114), Figure("engine_cores", run.compute_cores()), *list_context(run)]


def define_replay(meter_count, targets):
    def measure_replay(runner):
        rates = {engine: {result["run"]: result["readings_per_cpu_second"] for result in runner.run_grid("efficiency", "--engine", engine)[1] if "run" in result}
                 for engine in ("weir", "flink")}
        return [*(Figure(f"{run}_ratio", rates["weir"][run] / rates["flink"][run], minimum=target) for run, target in targets.items()),
                *(Figure(f"{engine}_{run}_per_cpu_second", rates[engine][run]) for engine in rates for run in targets)]

    return Scenario(f"Weir and then Flink replay {meter_count:,} meters, cold and warm", measure_replay, meter_count // 4)


def define_fault(description, fault, target_ms):
    return Scenario(description, lambda runner: list_fault_figures(runner.run_live(100, *S3, "--faults", f"{fault}:{UNTIL_END}@40"), target_ms))


def define_zone_fault(description, kind):
    def measure_zone_fault(runner):
        run = runner.run_live(130, *S3, *STORM, "--brokers", 3, "--cluster", "--workers 6 --zones 3", "--faults", f"{kind}:zone:{UNTIL_END}@70")
        return [Figure("above_ack_ms", run.find_max_delay("alert") - run.find_max_delay("ack"), 2000), *list_fault_figures(run, 10_000)]

    return Scenario(description, measure_zone_fault)


def measure_silent_store(runner):
    run = runner.run_live(40 + runner.seconds + 120, *S3, "--faults", f"silence:store:{runner.seconds}@40")
    return [*list_fault_figures(run, 1000), Figure("catch_up_s", run.find_catch_up_seconds(run.get_time(40 + runner.seconds)))]


def measure_partition_backlog(runner):
    run = runner.run_live(30 + runner.seconds + 60, *S3, "--workload", "gridcheck.workload.measured.PartitionBacklogLoad", "--faults", "none@30")
    return list_fault_figures(run, 1000)


def measure_stalled_feeder(runner):
    run = runner.run_live(60, *S3, "--workload", "gridcheck.workload.measured.StalledFeederLoad", "--faults", "none@30")
    return list_fault_figures(run, FEEDER_STALL_MILLIS + 2000)


def measure_half_capacity(runner):
    return_second = 50 + runner.seconds
    run = runner.run_live(return_second + 60, *S3, "--warmup", 50, "--faults", f"overload:workers:{runner.seconds}@50")
    return_ms = run.get_time(return_second)
    overload_lags = run.list_lags("main", run.get_time(50), return_ms)
    window_share = 1 - overload_lags[-1][1] / runner.rate / ((overload_lags[-1][0] - run.get_time(50)) / 1000)
    if window_share > 0.9:
        raise InvalidRunError(f"window_share={window_share:.2f} exceeds 0.9, so the workers were not overloaded: raise rate={runner.rate}")
    lags = run.list_lags("main", return_ms)
    peak_ms = max(lags, key=lambda pair: pair[1])[0]
    return [Figure("alert_p99_ms", get_p99(run, "alert"), 1000), Figure("later_rollbacks", count_rollbacks(run.select_samples(run.get_time(60), return_ms)), 1),
            Figure("lag_falls_after_s", math.inf if peak_ms == lags[-1][0] else (peak_ms - return_ms) / 1000, 30),
            Figure("window_share", window_share), *list_context(run)]


def measure_backlog(runner):
    live_cores = runner.run_live(80, *S3).compute_cores()
    core_count = int(5 * live_cores)
    target_seconds = runner.seconds // 4
    run = runner.run_live(runner.seconds + target_seconds + 60, *S3, "--backlog", runner.seconds, "--warmup", runner.seconds, "--engine-cores", core_count)
    submit_ms = run.get_time(runner.seconds)
    if (ack_delay_ms := run.find_max_delay("ack", submit_ms - 1000, submit_ms)) > CURRENT_ALERT_MILLIS:
        raise InvalidRunError(f"the writer was ack_delay_ms={ack_delay_ms} behind before the submission: lower rate={runner.rate}")
    return [Figure("catch_up_s", run.find_catch_up_seconds(submit_ms), target_seconds), Figure("live_cores", live_cores),
            Figure("core_count", core_count), Figure("steal_cores", run.compute_steal_cores())]


def define_operations(description, *operations):
    """The operations are 20 s apart. At least one close precedes them, and gives the usual window delay."""
    def measure_operations(runner):
        faults = " ".join(f"{operation}@{60 + 20 * index}" for index, operation in enumerate(operations))
        run = runner.run_live(100 + 20 * len(operations), *S3, "--faults", faults)
        usual_ms = run.find_usual_delay("window")
        return [Figure("window_above_usual_ms", run.find_max_delay("window") - usual_ms, 3000), *list_fault_figures(run, 1000), Figure("usual_window_ms", usual_ms)]

    return Scenario(description, measure_operations)


def measure_rolling_upgrade(runner):
    return list_fault_figures(runner.run_live(60 + runner.seconds, *S3, "--faults", "release@60"), 1000)


def define_rollback_count(description, format_faults, **defaults):
    def measure_rollbacks(runner):
        run = runner.run_live(30 + runner.seconds, *S3, "--faults", format_faults(runner.seconds))
        return [Figure("rollbacks", count_rollbacks(run.samples), 0), Figure("max_alert_delay_ms", run.find_max_delay("alert")), *list_context(run)]

    return Scenario(description, measure_rollbacks, **defaults)


def measure_many_jobs(runner):
    run = runner.run_live(110, *S3, "--cluster", "--workers 8 --hosts 2", "--other-jobs", 50)
    return [Figure("alert_p99_ms", get_p99(run, "alert"), 250), Figure("coordinator_cores", run.compute_cores("coordinator"), 1.5),
            Figure("worker_cores", run.compute_cores("worker")), *list_context(run)]


SCENARIOS = {
    "live": Scenario("the measured load, without a fault", measure_live, 2_000_000),
    "storm": Scenario("30% of the readings alert for 40 s", measure_storm, 2_000_000),
    "replay-8m": define_replay(8_000_000, {"warm": 3, "cold": 2}),
    "replay-1m": define_replay(1_000_000, {"warm": 2, "cold": 1.3}),
    "worker-killed": define_fault("the alert worker is killed", "kill:alerts", 400),
    "worker-silent": define_fault("the alert worker is silent", "silence:alerts", 1000),
    "worker-slow": define_fault("the alert worker runs a tenth of the time", "slow:alerts", 1000),
    "leader-killed": define_fault("the leader is killed", "kill:leader", 500),
    "leader-silent": define_fault("the leader is silent", "silence:leader", 1500),
    "leader-slow": define_fault("the leader runs a tenth of the time", "slow:leader", 1500),
    "store-silent": Scenario("the store is silent", measure_silent_store, 100_000, 600),
    "zone-killed": define_zone_fault("a zone is killed in a storm", "kill"),
    "zone-silent": define_zone_fault("a zone is silent in a storm", "silence"),
    "partition-backlog": Scenario("one partition has a backlog", measure_partition_backlog, seconds=300),
    "feeder-stalled": Scenario("feeder-events is silent for 7 s, as in a broker's failover", measure_stalled_feeder, 2_000_000),
    "half-capacity": Scenario("half of the workers and of their cores are lost, and return", measure_half_capacity, 2_000_000, 90),
    "backlog": Scenario("the job starts behind, on five times the cores of the live load", measure_backlog, 100_000, 3600),
    "workers-added": define_operations("two workers are added, one by one", "workers:5", "workers:6"),
    "workers-drained": define_operations("the alert worker is drained, and then another", "drain:alerts", "drain:main"),
    "workers-restarted": define_operations("all four workers restart, one by one", *(f"restart:worker-{number}" for number in range(1, 5))),
    "rescale": define_operations("the parallelism changes to 24", "rescale:24"),
    "job-upgrade": define_operations("the job gets another JAR", "upgrade"),
    "rolling-upgrade": Scenario("Weir is upgraded, with a killed alert worker and the way back", measure_rolling_upgrade, seconds=200),
    "no-fault": define_rollback_count("nothing happens", lambda _: "none@30", rate=100_000, seconds=1800),
    "busy-cores": define_rollback_count("another process spins on every core", lambda _: "busy@30", rate=100_000, seconds=1800),
    "short-pauses": define_rollback_count("the alert worker pauses for 300 ms, every 7 s",
                                          lambda seconds: " ".join(f"pause:alerts:0.3@{30 + second}" for second in range(0, seconds, 7)), seconds=70),
    "many-jobs": Scenario("50 other jobs commit beside the grid job", measure_many_jobs, 20_000),
}


def parse_arguments():
    table = "\n".join(f"  {name:18} {scenario.description} (--rate {scenario.rate}{f' --seconds {scenario.seconds}' if scenario.seconds else ''})"
                      for name, scenario in SCENARIOS.items())
    parser = argparse.ArgumentParser("benchmarks/scenario", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False,
                                     epilog=f"Other options go to benchmarks/grid. WEIR_LOG_DIRECTORY keeps the logs.\n\nscenarios:\n{table}")
    parser.add_argument("name", choices=SCENARIOS, metavar="SCENARIO")
    parser.add_argument("--rate", type=int, help="readings/s; a replay has four times as many meters")
    parser.add_argument("--seconds", type=int, help="the length of the fault or the backlog, where the list has a default")
    parser.add_argument("--engine", choices=["weir", "jet"], default="weir", help="jet is for live and storm")
    arguments, grid_options = parser.parse_known_args()
    scenario = SCENARIOS[arguments.name]
    if arguments.seconds is not None and scenario.seconds is None:
        parser.error(f"scenario={arguments.name} has a fixed length, and takes no --seconds")
    if arguments.engine != "weir" and arguments.name not in ("live", "storm"):
        parser.error(f"scenario={arguments.name} does not run on engine={arguments.engine}")
    arguments.grid_options = grid_options
    arguments.rate = scenario.rate if arguments.rate is None else arguments.rate
    arguments.seconds = scenario.seconds if arguments.seconds is None else arguments.seconds
    return arguments, scenario


def main():
    arguments, scenario = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(130))
    is_standard = (arguments.rate, arguments.seconds, arguments.grid_options) == (scenario.rate, scenario.seconds, [])
    heading = f"scenario={arguments.name} engine={arguments.engine} rate={arguments.rate} standard={str(is_standard).lower()}"
    with tempfile.TemporaryDirectory(prefix="weir-scenario.") as directory:
        try:
            figures = scenario.measure(Runner(arguments, Path(os.environ.get("WEIR_LOG_DIRECTORY", directory))))
        except InexactOutputError as error:
            print(heading, f"exact=false result={error}")
            return 1
        except InvalidRunError as error:
            print(error, file=sys.stderr)
            print(heading, "result=error")
            return 2
    print(heading, "exact=true", *figures, f"result={'met' if all(figure.is_met() for figure in figures) else 'missed'}")
    return 0


if __name__ == "__main__":
    sys.exit(main())
