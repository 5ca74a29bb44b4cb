"""Debits must take less than 2 s while all nodes lag by 300 ms under load.

Control: no node lags.
"""

from __future__ import annotations

import json

from clients_support import LocalCluster
from harness import HOST, Trial, ViolationError, run_check

MAX_LATENCY_NS = 2 * 10**9


def check_latency(trial: Trial) -> str:
    cluster = LocalCluster(trial, "--shards=1", "--replicas=3")
    arguments = ["bench", f"--address={HOST}:{cluster.list_ports()[0]}", "--keys=1000", "--read-rate=6000", "--write-rate=400", "--threads=1", "--driver=client", "--warm-up=0s", "--json"]
    trial.run_command(*arguments, "--duration=1s", "--allow-failures")
    if not trial.is_control:
        cluster.run_command("fault", "lag", "--all", "--delay=300ms")
    output = trial.run_command(*arguments, "--duration=6s", "--allow-failures").stdout
    writes = json.loads(next(line for line in output.splitlines() if line.startswith("{")))["writes"]
    description = f"the median of {writes['count']} debits took {writes['p50_ns'] // 10**6} ms, and {writes['failed']} failed"
    if writes["failed"] or writes["p50_ns"] > MAX_LATENCY_NS:
        raise ViolationError(description)
    return description


if __name__ == "__main__":
    run_check(__doc__, {"default": check_latency})
