#!/usr/bin/env python3
"""B7: an intact majority must serve after a power loss.

A power loss can keep the timestamp of a write in flight and none of its data. All nodes are killed, the segments of node 2
get that timestamp, and the records in /dev/shm are deleted. Its label is removed, as on a file system without extended
attributes. Node 3 stays down. Control: no timestamp is set.
"""

import os
import signal
import time

from harness import Cluster, Trial, ViolationError, run_check
from limits_support import get_data_directory, remove_boot_records


def run_scenario(trial: Trial) -> str:
    cluster = Cluster(trial, "--profile=fixed-1s")
    cluster.initialize_nodes()
    cluster.write_debited_balance()
    time.sleep(1.0)
    cluster.stop_nodes(stop_signal=signal.SIGKILL)
    time.sleep(0.3)
    for path in () if trial.is_control else get_data_directory(cluster, 2).glob("segment-*"):
        path.touch()
    os.removexattr(get_data_directory(cluster, 2), "user.leasekv")
    remove_boot_records(cluster.directory)
    cluster.start_nodes(1, 2)
    reply = cluster.execute_command("GET", "card", timeout_s=10)
    description = f"GET card returned {reply!r}, expected '40'"
    if reply != "40":
        raise ViolationError(description)
    return description


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
