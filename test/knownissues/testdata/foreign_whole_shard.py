#!/usr/bin/env python3
"""P2: a shard must not serve the directories of another init.

All nodes of shard 0 start on them after a reboot, without identity or history files, while the other shards are down.
Control: they start on their current directories.
"""

import hashlib
import os
import time
import tomllib
from pathlib import Path

from harness import HOST, Cluster, Trial, ViolationError, run_check


def remove_boot_history(cluster: Cluster, node_id: int) -> None:
    """Delete the machine record of node_id in /dev/shm, as a reboot does."""
    key = f"{tomllib.loads(cluster.config_text)['cluster_id']}/{node_id}/{HOST}:{cluster.get_port(node_id, 'peer')}"
    for path in Path(f"/dev/shm/leasekv-{os.geteuid()}").glob(f"*-history-{hashlib.sha256(key.encode()).digest()[7::-1].hex()}"):
        path.unlink()


def run_scenario(trial: Trial) -> str:
    cluster = Cluster(trial, shard_count=3)
    cluster.initialize_nodes(volume="earlier")
    key = cluster.find_key(range(5000))
    cluster.require_reply("OK", "SET", key, "100")
    cluster.stop_nodes()
    cluster.initialize_nodes()
    cluster.write_debited_balance(key)
    cluster.stop_nodes()
    for node_id in (1, 2, 3):
        remove_boot_history(cluster, node_id)
    time.sleep(3)
    cluster.start_nodes(1, 2, 3, volume="original" if trial.is_control else "earlier")
    start = time.monotonic()
    while (elapsed := time.monotonic() - start) < 15:
        if "100" in [cluster.execute_on_node(node_id, "GET", key) for node_id in (1, 2, 3)]:
            raise ViolationError(f"GET returned '100' after {elapsed:.2f} s, expected '40' or a refusal")
    return "no node returned the foreign value"


if __name__ == "__main__":
    run_check(__doc__, {"reboot": run_scenario}, trial_count=5)
