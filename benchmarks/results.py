#!/usr/bin/env python3
"""Measures the figures of docs/results.md, and prints one line for each run. First run benchmarks/run.sh build.

The sections run in the order given, and by default all of them, with main and baselines alternating --rounds times.
A load's line has the read p50/p99/p99.9, the write p50/p99 and the generator's lag p99, in milliseconds.
The exit status is 1 after a wrong answer or an error, but not after a failed request.
"""

import argparse
import contextlib
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from archive import measure_archive_cost, measure_restore
from cli import Experiment, measure_import
from cluster import (
    CURRENT_PROGRAM,
    PROGRAM_DIRECTORY,
    Cluster,
    open_cluster,
    select_cpus,
)
from commands import measure_commands
from failover import measure_events
from growth import (
    RETENTION_SECONDS,
    measure_drain,
    measure_growth,
    measure_large_shards,
)
from measure import check_line, print_steps, run_load
from summary import summarize_lines

# The rates are those of PEAK_SHARD_COUNT shards, and scale with --shards.
PEAK_SHARD_COUNT, PEAK_READ_RATE, PEAK_DEBIT_RATE = 64, 400_000, 25_000
# These are 0.3.0, 0.2.0, and the first version that ran the peak load.
OLDER_COMMITS = ("d4b65f0", "a048044", "e8ba79d")
ZONE_EVENTS = "two-machines-killed,two-machines-paused,two-machines-cut"


@dataclass
class Settings:
    shard_count: int
    base_port: int
    key_count: int
    full_key_count: int
    load_seconds: int
    full_seconds: int
    peak_minutes: float
    round_count: int
    trial_count: int
    previous_commit: str | None

    def scale_rate(self, rate: float) -> float:
        return rate * self.shard_count / PEAK_SHARD_COUNT

    def format_rates(self, read_rate: float = PEAK_READ_RATE, write_rate: float = PEAK_DEBIT_RATE) -> str:
        return f"--read-rate {self.scale_rate(read_rate)} --write-rate {self.scale_rate(write_rate)}"

    @property
    def tenfold_rates(self) -> str:
        return self.format_rates(10 * PEAK_READ_RATE, 10 * PEAK_DEBIT_RATE)

    @property
    def flags(self) -> list[str]:
        return f"--keys {self.key_count} --warm-up 1s --duration {self.load_seconds}s {self.format_rates()}".split()

    @property
    def full_flags(self) -> list[str]:
        return [*self.flags, "--keys", str(self.full_key_count)]

    @contextlib.contextmanager
    def start_cluster(self, system: str = "leasekv", program: str = CURRENT_PROGRAM, cpu_count: int = 0, flags: list[str] | None = None) -> Iterator[Cluster]:
        """Yields once the keys exist, and the snapshots that their creation causes have had a few seconds."""
        with open_cluster(system, self.shard_count, self.base_port, program, cpu_count) as cluster:
            cluster.start_servers()
            check_line(run_load(cluster, [*(flags or self.flags), "--warm-up", "0s", "--duration", "3s"])[1])
            yield cluster


def build_commit(commit: str) -> str:
    """Returns the leasekv program of commit, which is kept in bin/."""
    program = PROGRAM_DIRECTORY / f"leasekv-{commit}"
    if not program.exists():
        source = subprocess.run(["git", "archive", commit], cwd=PROGRAM_DIRECTORY.parent, stdout=subprocess.PIPE, check=True).stdout
        with tempfile.TemporaryDirectory() as directory:
            subprocess.run(["tar", "-x"], input=source, cwd=directory, check=True)
            subprocess.run(["env", "CGO_ENABLED=0", "go", "build", "-o", program, "./cmd/leasekv"], cwd=directory, check=True)
    return str(program)


def list_main_steps(settings: Settings) -> list[str]:
    debit_rates = settings.format_rates(write_rate=200_000)
    return ["client: --driver client", "gateways", "nodes: --direct", f"debits: {debit_rates}", f"tenfold: {settings.tenfold_rates}"]


def measure_main(settings: Settings) -> None:
    """one round of each route and rate, and of TLS, quorum reads and 8 CPUs"""
    with settings.start_cluster() as cluster:
        print_steps(cluster, settings.flags, *list_main_steps(settings), "routed")
    with settings.start_cluster("leasekv-tls") as cluster:
        print_steps(cluster, settings.flags, "gateways/tls")
    with settings.start_cluster("leasekv-quorum") as cluster:
        print_steps(cluster, settings.flags, "quorum")
    with settings.start_cluster(cpu_count=8) as cluster:
        print_steps(cluster, settings.flags, "client/8-cpus: --driver client")


def measure_baselines(settings: Settings) -> None:
    """one round of --previous, of the older versions and of Valkey"""
    if settings.previous_commit:
        with settings.start_cluster(program=build_commit(settings.previous_commit)) as cluster:
            print_steps(cluster, settings.flags, *list_main_steps(settings), prefix=f"{settings.previous_commit}/")
    # The first version does not leave the generator's CPUs by itself.
    servers = {commit: ("leasekv", build_commit(commit), len(select_cpus(0.25, 1)) if commit == OLDER_COMMITS[-1] else 0) for commit in OLDER_COMMITS}
    for label, server in (servers | {"valkey": ("valkey-everysec", CURRENT_PROGRAM, 0)}).items():
        with settings.start_cluster(*server) as cluster:
            tenfold_steps = [f"tenfold: {settings.tenfold_rates}"] if label in (OLDER_COMMITS[0], OLDER_COMMITS[-1]) else []
            print_steps(cluster, [*settings.flags, "--direct"], "nodes", *tenfold_steps, prefix=f"{label}/")


def measure_full_size(settings: Settings) -> None:
    """the Go client for --full-seconds on --full-keys, with shorter loads between its runs"""
    steps = [f"client: --driver client --duration {settings.full_seconds}s", "gateways", f"tenfold: {settings.tenfold_rates}"]
    with settings.start_cluster(flags=settings.full_flags) as cluster:
        print_steps(cluster, settings.full_flags, *steps * settings.round_count, "memory", prefix="full/")


def measure_service_faults(settings: Settings) -> None:
    """one machine's service is killed or paused"""
    with settings.start_cluster() as cluster:
        print_steps(cluster, [*settings.flags, "--duration", "5s"], *["service-pause", "service-kill"] * settings.round_count)


def run_events(settings: Settings, label: str, flags: str) -> None:
    measure_events(label, f"--shards {settings.shard_count} --keys {settings.key_count} --trials {settings.trial_count} {flags}".split())


def measure_fast_failover(settings: Settings) -> None:
    """failures of machines and zones with the fast profile"""
    run_events(settings, "fast", f"--profile fast --events {ZONE_EVENTS},inbound-cut,outbound-cut,disk-stalled,machine-lags,repeated-pauses")
    run_events(settings, "fast/gateways", f"--profile fast --gateways --events {ZONE_EVENTS}")


def measure_default_failover(settings: Settings) -> None:
    """failures of machines and zones with the default profile"""
    run_events(settings, "default", "--events machine-killed,two-machines-cut")
    run_events(settings, "default/gateways", "--gateways --events machine-paused")


def measure_conditions(settings: Settings) -> None:
    """lag, a burst and distant zones with the fast profile"""
    # The window of one client's connection holds fewer reads than a shard receives in a lagging round trip.
    run_events(settings, "lag", "--profile fast --clients 16 --events all-lag")
    run_events(settings, "conditions", "--profile fast --leader-zone z1 --events burst,zones-1ms,zones-30ms")


def measure_payments(settings: Settings) -> None:
    """authorizations and their captures, and the expiry of a million holds"""
    one_account = "--cards-per-account 10000 --keys 20001 --key-prefix other: --zipf 0 --hot-keys 0"
    steps = [
        "debit",
        "authorize: --workload authorize --key-prefix cards:",
        f"authorize-50k: --workload authorize --key-prefix cards: {settings.format_rates(write_rate=100_000)}",
        f"one-account: --workload authorize {one_account} {settings.format_rates(6_250, 40_000)}",
    ]
    expiry = f"expire: --workload expire --key-prefix holds: {settings.format_rates(write_rate=100_000)} --warm-up 10s --duration 12s"
    with settings.start_cluster() as cluster:
        check_line(run_load(cluster, [*settings.flags, "--workload", "authorize", "--key-prefix", "cards:", "--duration", "2s"])[1])
        print_steps(cluster, settings.flags, *steps * settings.round_count, expiry, prefix="payments/")


def measure_full_import(settings: Settings) -> None:
    """import of --full-keys rows"""
    with open_cluster("leasekv", settings.shard_count, settings.base_port) as cluster:
        cluster.start_servers()
        measure_import(Experiment(cluster, 0, settings.full_key_count, 0, ""))


def measure_archive(settings: Settings) -> None:
    """the peak load without and with a consumer of the feed and the archiver"""
    with settings.start_cluster() as cluster:
        for _ in range(settings.round_count):
            measure_archive_cost(cluster, settings.flags)


def measure_full_restore(settings: Settings) -> None:
    """destruction and restore of --full-keys and the debits of --peak-minutes"""
    with settings.start_cluster(flags=settings.full_flags) as cluster:
        measure_restore(Experiment(cluster, 0, 0, 0, ""), settings.full_flags, settings.scale_rate(PEAK_DEBIT_RATE), 60 * settings.peak_minutes)


def measure_shard_counts(settings: Settings) -> None:
    """start, peak load and drain with one and four times --shards, and growth from 5 to 15 machines"""
    for shard_count in (settings.shard_count, 4 * settings.shard_count):
        with open_cluster("leasekv", shard_count, settings.base_port) as cluster:
            print(f"start/{shard_count}-shards: {cluster.start_servers():.1f} s", flush=True)
            check_line(run_load(cluster, settings.flags)[1])
            measure_drain(cluster, settings.flags)
    with settings.start_cluster() as cluster:
        measure_growth(cluster, settings.flags)


def measure_large(settings: Settings) -> None:
    """two shards with a 64th of 500 million cards each"""
    with open_cluster("leasekv", 2, settings.base_port) as cluster:
        cluster.start_servers(f"--request-id-retention={RETENTION_SECONDS}s")
        measure_large_shards(cluster, settings.flags)


def measure_hashes_and_scripts(settings: Settings) -> None:
    """hashes and a script on one shard, through a gateway, and on Valkey with appendfsync always"""
    for system in ("leasekv", "valkey-always") * settings.round_count:
        with open_cluster(system, 1, settings.base_port) as cluster:
            cluster.start_servers()
            measure_commands(system, cluster.gateway_ports[0] if cluster.has_gateways else settings.base_port)


SECTIONS: dict[str, Callable[[Settings], None]] = {
    "main": measure_main,
    "baselines": measure_baselines,
    "full-size": measure_full_size,
    "service-faults": measure_service_faults,
    "fast-failover": measure_fast_failover,
    "default-failover": measure_default_failover,
    "conditions": measure_conditions,
    "payments": measure_payments,
    "import": measure_full_import,
    "archive": measure_archive,
    "restore": measure_full_restore,
    "shard-counts": measure_shard_counts,
    "large-shards": measure_large,
    "commands": measure_hashes_and_scripts,
}


def main() -> int:
    epilog = "sections:\n" + "\n".join(f"  {name:18}{section.__doc__}" for name, section in SECTIONS.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog=epilog, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("sections", nargs="*", metavar="section")
    parser.add_argument("--summarize", type=Path, metavar="FILE", help="measure nothing, and print the median (worst) of the runs in this output")
    parser.add_argument("--shards", type=int, default=PEAK_SHARD_COUNT, help="the rates scale with it")
    parser.add_argument("--base-port", type=int, default=7000)
    parser.add_argument("--keys", type=int, default=2_000_000)
    parser.add_argument("--full-keys", type=int, default=100_000_000)
    parser.add_argument("--seconds", type=int, default=5, help="duration of a load")
    parser.add_argument("--full-seconds", type=int, default=60)
    parser.add_argument("--peak-minutes", type=float, default=60)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--trials", type=int, default=2, help="trials of each failure")
    parser.add_argument("--previous", metavar="COMMIT", help="a further baseline, which must have gateways")
    options = parser.parse_args()
    if options.summarize:
        print("\n".join(summarize_lines(options.summarize.read_text().splitlines())))
        return 0
    if unknown_sections := set(options.sections) - set(SECTIONS):
        parser.error(f"unknown sections: {sorted(unknown_sections)}")
    settings = Settings(
        options.shards,
        options.base_port,
        options.keys,
        options.full_keys,
        options.seconds,
        options.full_seconds,
        options.peak_minutes,
        options.rounds,
        options.trials,
        options.previous,
    )
    exit_status = 0
    for name in options.sections or ["main", "baselines"] * (options.rounds - 1) + list(SECTIONS):
        try:
            SECTIONS[name](settings)
        except (RuntimeError, OSError, subprocess.CalledProcessError) as error:
            print(f"ERROR in {name}: {error}", flush=True)
            exit_status = 1
    return exit_status


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        sys.exit(main())
    sys.exit("interrupted")
