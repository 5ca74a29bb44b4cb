#!/usr/bin/env python3
"""A node whose peers have all exited must answer CLUSTERDOWN or TRYAGAIN, and no MOVED to a port that refuses connections.

Trigger: the leader and one follower of three nodes get SIGKILL. The survivor gets reads after two election timeouts.
Control: only the follower gets SIGKILL, so each MOVED names the running leader.
"""

import signal
import time

from harness import Cluster, ErrorReply, SetupError, Trial, ViolationError, run_check

DETECTION_TIMEOUT_S, READ_COUNT = 20.0, 6


def run_scenario(trial: Trial) -> str:
    cluster = Cluster(trial)
    cluster.initialize_nodes()
    cluster.require_reply("OK", "SET", "card", "40")
    killed_ids = [2] if trial.is_control else [1, 2]
    cluster.stop_nodes(*killed_ids, stop_signal=signal.SIGKILL)
    time.sleep(DETECTION_TIMEOUT_S)
    dead_suffixes = tuple(f":{cluster.get_port(node_id)}" for node_id in killed_ids)
    replies = [cluster.execute_on_node(3, "GET", "card") for _ in range(READ_COUNT)]
    errors = [reply for reply in replies if isinstance(reply, ErrorReply)]
    if any(error.get_code() == "NOREPLY" for error in errors):
        raise SetupError(f"node 3 did not reply: {errors}{cluster.describe_exits()}")
    redirect_count = sum(error.get_code() == "MOVED" and error.message.endswith(dead_suffixes) for error in errors)
    description = f"redirects to the killed nodes {killed_ids}: expected 0, actual {redirect_count} of {READ_COUNT}; last reply {replies[-1]}"
    if redirect_count:
        raise ViolationError(description)
    return description


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
