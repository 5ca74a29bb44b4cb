#!/usr/bin/env python3
"""N3, C10: followers must answer reads of every key while three of five nodes are connected.

Trigger: the disks of nodes 4 and 5 are stalled. Follower 3 syncs a write, and gets SIGKILL together with the leader
before it learns of the commit. A delay on its incoming links makes that interval predictable. Nodes 2, 4 and 5 then
cannot tell whether a client has seen the write, and cannot confirm it, so they refuse the reads that it affects.
Control: SIGKILL comes after the write is acknowledged and node 2 has applied it. The disks stay stalled.
"""

import signal
import threading
import time

from harness import Cluster, Connection, ErrorReply, Reply, SetupError, Trial, ViolationError, run_check, wait_until
from outages_support import get_info, inject_fault

LINK_DELAY_S, OBSERVATION_S = 1.0, 20.0
SURVIVOR_IDS = (2, 4, 5)


def execute_read(cluster: Cluster, node_id: int, *command: str) -> Reply:
    with Connection(cluster.get_port(node_id), 10) as connection:
        return connection.execute_pipeline([["READONLY"], command])[1]


def get_index(cluster: Cluster, field: str) -> int:
    return int(get_info(cluster, 2)[field])


def run_scenario(trial: Trial) -> str:
    cluster = Cluster(trial, replica_count=5)
    cluster.initialize_nodes()
    cluster.require_reply("OK", "MSET", "{card}written", "100", "{card}unwritten", "7")
    time.sleep(2)
    inject_fault(cluster, [4, 5], "disk", "--stall")
    for _ in range(10):
        cluster.require_reply("OK", "SET", "{card}written", "100", node_ids=[1])
        time.sleep(0.2)
    inject_fault(cluster, [3], "link", f"--delay={LINK_DELAY_S}s", "--direction=in")
    previous_index = get_index(cluster, "commit_index")
    threading.Thread(target=cluster.execute_on_node, args=(1, "SET", "{card}written", "40"), daemon=True).start()
    field = "applied_index" if trial.is_control else "commit_index"
    if not wait_until(lambda: get_index(cluster, field) > previous_index):
        raise SetupError(f"{field} of node 2 stayed at {previous_index}")
    cluster.stop_nodes(3, 1, stop_signal=signal.SIGKILL)
    if not wait_until(lambda: execute_read(cluster, 2, "GET", "{card}unwritten") == "7", 5):
        raise SetupError("node 2 answered no read of the unwritten key")

    expected = ["40"] if trial.is_control else ["40", "100"]
    replies: dict[int, Reply] = {}

    def try_reads() -> bool:
        replies.update({node_id: execute_read(cluster, node_id, "GET", "{card}written") for node_id in SURVIVOR_IDS})
        return any(not isinstance(reply, ErrorReply) for reply in replies.values())

    is_answered = wait_until(try_reads, OBSERVATION_S)
    description = f"GET of the written key: expected one of {expected} within {OBSERVATION_S} s, actual {replies}"
    if not is_answered or any(not isinstance(reply, ErrorReply) and reply not in expected for reply in replies.values()):
        raise ViolationError(description)
    return description


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario}, 3)
