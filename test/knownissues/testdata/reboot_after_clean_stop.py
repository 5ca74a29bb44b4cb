#!/usr/bin/env python3
"""A start after a clean stop must not take an election timeout.

Trigger: all five nodes get SIGTERM and lose their files in /dev/shm, as in a reboot.
Control: the files remain.
"""

from consensus_support import wait_for_leader_read
from harness import Cluster, Trial, ViolationError, run_check
from limits_support import remove_lock_token

READ_TIMEOUT_S = 8.0


def run_scenario(trial: Trial) -> str:
    cluster = Cluster(trial, replica_count=5)
    cluster.initialize_nodes()
    cluster.write_debited_balance()
    cluster.stop_nodes(2, 3, 4, 5)
    cluster.stop_nodes(1)
    if not trial.is_control:
        for node_id in cluster.node_ids:
            remove_lock_token(cluster, node_id)
    cluster.start_nodes()
    if (elapsed_s := wait_for_leader_read(cluster, cluster.node_ids, READ_TIMEOUT_S)) is None:
        raise ViolationError(f"no lease read within {READ_TIMEOUT_S} s")
    return f"lease read after {elapsed_s:.2f} s"


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
