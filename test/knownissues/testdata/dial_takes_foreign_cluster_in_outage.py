#!/usr/bin/env python3
"""G8: without ClusterID, Dial must fail with ErrWrongNode if the addresses lead to different clusters.

Trigger: one address leads to the intended cluster, whose node is paused, and one to another cluster.
Control: no pause.
"""

import signal

from clients_support import Driver
from harness import Cluster, Trial, ViolationError, run_check


def run_scenario(trial: Trial) -> str:
    cluster, foreign_cluster = Cluster(trial), Cluster(trial, port_offset=20)
    cluster.initialize_nodes()
    foreign_cluster.initialize_nodes()
    cluster.write_debited_balance()
    foreign_cluster.require_reply("OK", "SET", "card", "100")
    if not trial.is_control:
        cluster.processes[1].send_signal(signal.SIGSTOP)
    driver = Driver(trial, "go-client", [cluster.get_port(1), foreign_cluster.get_port(1)])
    if "error" in (start_result := driver.start_result.result(40)):
        return f"expected and actual: Dial fails: {start_result['error']}"
    result = driver.run_debit("card", 60, "id-2")
    if result.get("isApproved"):
        raise ViolationError(f"expected ErrWrongNode from Dial, actual: a debit of 60 on a balance of 40 was approved by the other cluster, remaining {result['remaining']}")
    return f"expected and actual: no approval: {result}"


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
