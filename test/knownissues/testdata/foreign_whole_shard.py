#!/usr/bin/env python3
"""Variants of foreign_majority. whole: all nodes of shard 0 start on the directories of another init, and are read at once.
cut_off: the nodes of the right origin are down meanwhile."""
import time
from harness import Cluster, Trial, ViolationError, run_check


def run_scenario(trial: Trial, is_cut_off: bool) -> str:
    cluster = Cluster(trial, shard_count=3)
    cluster.initialize_nodes(volume="earlier")
    key = cluster.find_key(range(5000))
    cluster.require_reply("OK", "SET", key, "100")
    cluster.stop_nodes()
    cluster.initialize_nodes()
    cluster.write_debited_balance(key)
    cluster.stop_nodes(*(cluster.node_ids if is_cut_off else (1, 2, 3)))
    time.sleep(3)
    cluster.start_nodes(1, 2, 3, volume="original" if trial.is_control else "earlier")
    start = time.monotonic()
    while (elapsed := time.monotonic() - start) < (15 if is_cut_off else 3):
        if "100" in [cluster.execute_on_node(node_id, "GET", key) for node_id in (1, 2, 3)]:
            raise ViolationError(f"GET returned '100' after {elapsed:.2f} s, expected '40' or a refusal")
    return "no node returned the foreign value"


if __name__ == "__main__":
    run_check(__doc__, {"whole": lambda trial: run_scenario(trial, False), "cut_off": lambda trial: run_scenario(trial, True)}, trial_count=5)
