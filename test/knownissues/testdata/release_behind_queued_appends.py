#!/usr/bin/env python3
"""P5, B7: with `fast`, the links of a leader under a bulk load narrow to 60 KB/s. The other two nodes must serve within 2 E."""

import contextlib
import socket
import threading
import time

from consensus_support import RateLimitedProxy, wait_for_leader_read
from harness import BACKEND_HOST, Cluster, Connection, Trial, ViolationError, run_check, shut_down_sockets


class BulkLimitedProxy(RateLimitedProxy):
    """Limits only large reads, which are the leader's entries."""

    def _forward_data(self, source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(8 << 10):
                if self.bytes_per_s and len(data) > 2000:
                    time.sleep(len(data) / self.bytes_per_s)
                destination.sendall(data)
        shut_down_sockets([source, destination])


def run_scenario(trial: Trial) -> str:
    cluster = Cluster(trial, f"--listen-host={BACKEND_HOST}", "--profile=fixed-1s")
    proxies = [BulkLimitedProxy(trial, cluster.get_port(node_id, "peer")) for node_id in cluster.node_ids]
    for node_id in cluster.node_ids:
        for port_type in ("client", "admin"):
            trial.start_proxy(cluster.get_port(node_id, port_type))
    cluster.initialize_nodes()
    cluster.write_debited_balance()

    def send_load(index: int) -> None:
        with contextlib.suppress(OSError), Connection(cluster.get_port(1), 5) as connection:
            connection.execute_pipeline([["SET", f"bulk:{index}:{key}", "x" * 30_000] for key in range(8)])

    def repeat_load(index: int) -> None:
        end_time = time.monotonic() + 4
        while time.monotonic() < end_time:
            send_load(index)

    for index in range(16):
        threading.Thread(target=repeat_load, args=(index,), daemon=True).start()
    time.sleep(2)
    for proxy in proxies:
        proxy.bytes_per_s = 60e3
    duration_s = wait_for_leader_read(cluster, [2, 3], 20)
    result = f"expected a read from another leader within 2 s, actual {duration_s}"
    if duration_s is None or duration_s > 2:
        raise ViolationError(result)
    return result


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
