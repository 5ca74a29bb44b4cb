#!/usr/bin/env python3
"""`status` must not report a shard as ok while the disks of a majority are stalled.

Control: one write follows the stall.
"""

import time

from harness import Cluster, Trial, ViolationError, run_check


def run_scenario(trial: Trial) -> str:
    cluster = Cluster(trial)
    cluster.initialize_nodes()
    cluster.require_reply("OK", "SET", "card", "100")
    time.sleep(2)
    cluster.run_command("fault", "disk", "--delay=1m", "--node=2,3")
    if trial.is_control:
        cluster.execute_on_node(1, "SET", "card", "40")
    time.sleep(4)
    row = cluster.run_command("status", must_succeed=False).stdout.splitlines()[1]
    if row.split()[-1] == "ok":
        raise ViolationError(f"expected a problem, actual {row!r}")
    return row


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
