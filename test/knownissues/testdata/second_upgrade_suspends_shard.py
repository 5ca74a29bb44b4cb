#!/usr/bin/env python3
"""P5: a cluster that went back to a048044 through `restore` must serve after it is upgraded again.

The cluster is upgraded, and its earlier backup is restored on empty directories under LEASEKV_SECOND_RELEASE_BINARY. All nodes then
stop together, and start under this build without a reboot.
Control: the first upgrade is omitted.
"""

import dataclasses
import os

from backup_support import wait_for_replication
from harness import Cluster, ErrorReply, SetupError, Trial, ViolationError, run_check

OUTAGE_TIMEOUT_S = 15.0


def run_scenario(trial: Trial) -> str:
    if not (released_binary := os.environ.get("LEASEKV_SECOND_RELEASE_BINARY")):
        raise SetupError("LEASEKV_SECOND_RELEASE_BINARY is not set")
    released_trial = dataclasses.replace(trial, binary=released_binary)
    cluster = Cluster(released_trial, "--profile=fast")
    cluster.initialize_nodes()
    cluster.write_debited_balance()

    def restart_cluster(build: Trial, volume: str) -> None:
        cluster.wait_for_voters(*cluster.node_ids)
        wait_for_replication(cluster)
        cluster.stop_nodes()
        cluster.trial = build
        cluster.start_nodes(volume=volume)

    backup_directory = trial.directory / "backup"
    cluster.run_command("backup", f"--output={backup_directory}")
    if not trial.is_control:
        restart_cluster(trial, "original")
        cluster.require_reply("40", "GET", "card")
    restart_cluster(released_trial, "restored")
    cluster.run_command("restore", f"--input={backup_directory}")
    cluster.require_reply([1, 30], "DEBIT", "card", "10", "id-2")

    restart_cluster(trial, "restored")
    reply = cluster.execute_command("GET", "card", timeout_s=OUTAGE_TIMEOUT_S)
    if reply == "30":
        return "GET returned '30', as expected"
    status = cluster.run_command("status", must_succeed=False).stdout
    if not isinstance(reply, ErrorReply) or "foreign history" not in status:
        raise SetupError(f"GET returned {reply!r} and status printed {status!r}, expected '30' or a suspended node")
    cluster.run_command("recover", "--force")
    cluster.require_reply("30", "GET", "card")
    raise ViolationError(f"after {OUTAGE_TIMEOUT_S} s GET returned {reply.get_code()}, expected '30'; the shard resumed after recover --force")


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
