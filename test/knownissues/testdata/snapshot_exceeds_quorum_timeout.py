#!/usr/bin/env python3
"""P5: with `fixed-1s`, the majority needs a snapshot over links of 400 KB/s. The shard must serve once it is copied.

Trigger: the chunks delay the heartbeats until the leader steps down, and each term restarts the transfer.
Control: the links have no rate limit.
"""

import signal
import time

from consensus_support import RateLimitedProxy, wait_for_leader_read
from harness import BACKEND_HOST, Cluster, Trial, ViolationError, run_check

BYTES_PER_S, VALUE_SIZE, KEY_COUNT = 400e3, 2**18, 16
TIMEOUT_S = 3 * KEY_COUNT * VALUE_SIZE / BYTES_PER_S


def run_scenario(trial: Trial) -> str:
    cluster = Cluster(trial, f"--listen-host={BACKEND_HOST}", "--profile=fixed-1s", replica_count=5)
    proxies = [RateLimitedProxy(trial, cluster.get_port(node_id, "peer")) for node_id in cluster.node_ids]
    for node_id in cluster.node_ids:
        for port_type in ("client", "admin"):
            trial.start_proxy(cluster.get_port(node_id, port_type))
    cluster.initialize_nodes()
    cluster.write_debited_balance()
    cluster.stop_nodes(4, 5)
    # The leader retains its log for a follower that has responded within an election timeout.
    time.sleep(2)
    for index in range(3 * KEY_COUNT):
        cluster.require_reply("OK", "SET", f"key:{index % KEY_COUNT}", "x" * VALUE_SIZE)
    cluster.stop_nodes(3, stop_signal=signal.SIGKILL)
    time.sleep(2)
    if not trial.is_control:
        for proxy in proxies:
            proxy.bytes_per_s = BYTES_PER_S
    cluster.start_nodes(4, 5)
    duration_s = wait_for_leader_read(cluster, [1, 2, 4, 5], TIMEOUT_S)
    result = f"expected a read from a leader within {TIMEOUT_S:.0f} s, actual {duration_s}"
    if duration_s is None:
        raise ViolationError(result)
    return result


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
