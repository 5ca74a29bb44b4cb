#!/usr/bin/env python3
"""The followers must answer reads after their leader has died.

Trigger: a firewall silently drops peer connections that have carried no packet for 5 s. The leader then gets SIGKILL.
Control: its timeout is 20 s, which exceeds the keep-alive interval.
"""

import contextlib
import ctypes
import signal
import socket
import struct
import time

from harness import BACKEND_HOST, HOST, Cluster, Trial, ViolationError, run_check

IDLE_TIMEOUT_S, CONTROL_IDLE_TIMEOUT_S, READ_TIMEOUT_S = 5.0, 20.0, 2.0
SO_ATTACH_FILTER, BPF_RET_K, TCPI_SEGS_IN_OFFSET = 26, 0x06, 140


def count_received_segments(connection: socket.socket) -> int:
    tcp_info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCPI_SEGS_IN_OFFSET + 4)
    return int(struct.unpack_from("I", tcp_info, TCPI_SEGS_IN_OFFSET)[0])


def drop_packets(connection: socket.socket) -> None:
    """Make the kernel discard every packet for connection, without an acknowledgement or a reset."""
    program = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RET_K, 0, 0, 0))
    connection.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(program)))


def run_scenario(trial: Trial) -> str:
    cluster = Cluster(trial)
    cluster.write_config(cluster.config_text.replace(f'host = "{HOST}"\n', f'host = "{HOST}"\nlisten_host = "{BACKEND_HOST}"\n'))
    peer_proxies = [trial.start_proxy(cluster.get_port(node_id, "peer")) for node_id in cluster.node_ids]
    for node_id in cluster.node_ids:
        for port_type in ("client", "admin"):
            trial.start_proxy(cluster.get_port(node_id, port_type))
    cluster.initialize_nodes()
    # The election of node 2 connects it to node 3.
    cluster.ensure_leader(2)
    cluster.ensure_leader(1)
    cluster.write_debited_balance()

    idle_timeout_s = CONTROL_IDLE_TIMEOUT_S if trial.is_control else IDLE_TIMEOUT_S
    first_seen_times: dict[tuple[socket.socket, int], float] = {}
    deadline = time.monotonic() + idle_timeout_s + 4
    while (now := time.monotonic()) < deadline:
        for proxy in peer_proxies:
            for endpoints in zip(proxy._sockets[::2], proxy._sockets[1::2]):
                with contextlib.suppress(OSError):
                    segment_count = sum(map(count_received_segments, endpoints))
                    if now - first_seen_times.setdefault((endpoints[0], segment_count), now) > idle_timeout_s:
                        for connection in endpoints:
                            drop_packets(connection)
        time.sleep(0.1)

    cluster.stop_nodes(1, stop_signal=signal.SIGKILL)
    start_time = time.monotonic()
    cluster.require_reply("40", "GET", "card")
    elapsed_s = time.monotonic() - start_time
    description = f"first read after {elapsed_s:.2f} s, expected at most {READ_TIMEOUT_S} s"
    if elapsed_s > READ_TIMEOUT_S:
        raise ViolationError(description)
    return description


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
