#!/usr/bin/env python3
"""Print the latency of PING and of GET on one connection, as the round trip to compare reads with.

Usage: ping-latency.py HOST:PORT SECONDS

It follows the redirect of the first GET, and then alternates the two commands at that leader.
"""
import socket
import statistics
import sys
import time
from typing import BinaryIO

REQUESTS = {"PING": b"PING\r\n", "GET": b"GET ping-latency\r\n"}
EXPECTED_REPLIES = {"PING": b"+PONG\r\n", "GET": b"$-1\r\n"}


def open_connection(address: str) -> BinaryIO:
    host, port = address.rsplit(":", 1)
    return socket.create_connection((host, int(port)), timeout=30).makefile("rwb")


def send_request(connection: BinaryIO, command: str) -> bytes:
    connection.write(REQUESTS[command])
    connection.flush()
    return connection.readline()


def measure_latencies(address: str, duration: float) -> dict[str, list[float]]:
    connection = open_connection(address)
    while (reply := send_request(connection, "GET")).startswith(b"-MOVED "):
        connection = open_connection(reply.split()[2].decode())
    latencies: dict[str, list[float]] = {command: [] for command in REQUESTS}
    end_time = time.monotonic() + duration
    while time.monotonic() < end_time:
        for command, expected in EXPECTED_REPLIES.items():
            start_time = time.monotonic()
            actual = send_request(connection, command)
            latencies[command].append(time.monotonic() - start_time)
            if actual != expected:
                sys.exit(f"{command}: expected {expected!r}, actual {actual!r}")
    return latencies


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    for name, samples in measure_latencies(sys.argv[1], float(sys.argv[2])).items():
        percentiles = statistics.quantiles(samples, n=100)
        print(f"{name} count {len(samples)} p50 {percentiles[49] * 1000:.2f} ms p99 {percentiles[98] * 1000:.2f} ms")
