#!/usr/bin/env python3
"""B3, P2, P6: a cluster that 84f4b83 initialized must not serve the data of another `init` of that release.

LEASEKV_FIRST_RELEASE_BINARY, a build of 84f4b83, initializes 3 shards twice from one cluster file. A key of shard 0 has the
value 100 in the first cluster, and 40 in the second. The binary under test starts on the directories of the second,
except for node 1 (minority) or nodes 1 and 2 (majority). Control: all nodes start on those of the second.
"""

import dataclasses
import os
from functools import partial

from harness import Cluster, SetupError, Trial, run_check


def run_scenario(trial: Trial, foreign_ids: tuple[int, ...]) -> str:
    if not (released_binary := os.environ.get("LEASEKV_FIRST_RELEASE_BINARY")):
        raise SetupError("the environment variable LEASEKV_FIRST_RELEASE_BINARY is not set")
    cluster = Cluster(dataclasses.replace(trial, binary=released_binary), "--profile=fast", shard_count=3)
    cluster.initialize_nodes(volume="earlier")
    key = cluster.find_key(range(5000))
    cluster.require_reply("OK", "SET", key, "100")
    cluster.stop_nodes()
    cluster.initialize_nodes()
    cluster.write_debited_balance(key)
    cluster.stop_nodes()
    cluster.trial = trial
    for node_id in reversed(cluster.node_ids):
        cluster.start_nodes(node_id, volume="earlier" if node_id in foreign_ids and not trial.is_control else "original")
    return cluster.check_value(key, "40", "after the upgrade")


if __name__ == "__main__":
    run_check(__doc__, {"minority": partial(run_scenario, foreign_ids=(1,)), "majority": partial(run_scenario, foreign_ids=(1, 2))})
