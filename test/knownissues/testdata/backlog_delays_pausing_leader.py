#!/usr/bin/env python3
"""A leader that keeps pausing is replaced as soon as a failed one: within one election timeout, plus a second.

Trigger: it runs for 20 ms between pauses of 3.4 s, and clients send it more requests than it can answer in that time.
Control: they send none.
"""

import signal
import socket
import time

from harness import HOST, Cluster, Trial, ViolationError, run_check, wait_until

PAUSE_DURATION_S, RUN_DURATION_S, MAX_DURATION_S = 3.4, 0.02, 11.0
CONNECTION_COUNT, REQUEST_COUNT = 200, 1000


def has_successor(cluster: Cluster) -> bool:
    return any("raft_role:leader" in str(cluster.execute_on_node(node_id, "INFO", "replication")) for node_id in (2, 3))


def run_scenario(trial: Trial) -> str:
    cluster = Cluster(trial)
    cluster.initialize_nodes()
    cluster.write_debited_balance()
    address = (HOST, cluster.get_port(1))
    connections = [trial.exit_stack.enter_context(socket.create_connection(address)) for _ in range(CONNECTION_COUNT)]
    time.sleep(5)
    leader, start_time = cluster.processes[1], time.monotonic()
    leader.send_signal(signal.SIGSTOP)
    for connection in [] if trial.is_control else connections:
        connection.sendall(b"*1\r\n$4\r\nINFO\r\n" * REQUEST_COUNT)
    while not wait_until(lambda: has_successor(cluster), PAUSE_DURATION_S):
        leader.send_signal(signal.SIGCONT)
        time.sleep(RUN_DURATION_S)
        leader.send_signal(signal.SIGSTOP)
    duration_s = time.monotonic() - start_time
    description = f"expected a successor within {MAX_DURATION_S} s, actual {duration_s:.1f} s"
    if duration_s > MAX_DURATION_S:
        raise ViolationError(description)
    return description


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
