#!/usr/bin/env python3
"""Print the latency of PING and of GET at all leaders, as the round trip to compare reads with.

Usage: ping-latency.py HOST:PORT SECONDS

Like leasekv bench, it is an open loop: requests arrive as a Poisson process, each for a random leader,
and are timed from the moment of their send. The cluster must have no TLS, and its leaders must not change.
"""
import asyncio
import random
import statistics
import sys
import time
from dataclasses import dataclass, field

REQUESTS_PER_SECOND = 500
# These keys reach every shard of a cluster of up to a few hundred.
KEYS = [f"ping-latency:{index}" for index in range(4096)]
EXPECTED_REPLIES = {"PING": b"+PONG\r\n", "GET": b"$-1\r\n"}
TIMEOUT_SECONDS = 30


@dataclass
class Connection:
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter
    key: str
    # The command and the send time of each unanswered request.
    pending: asyncio.Queue[tuple[str, float]] = field(default_factory=asyncio.Queue)


async def open_connection(address: str, key: str) -> Connection:
    host, port = address.rsplit(":", 1)
    return Connection(*await asyncio.open_connection(host, int(port)), key)


async def find_leaders(address: str) -> dict[str, str]:
    """Returns a key of each leader, by the leader's address."""
    seed = await open_connection(address, "")
    seed.writer.write("".join(f"GET {key}\r\n" for key in KEYS).encode())
    leader_keys = {}
    for key in KEYS:
        reply = await seed.reader.readline()
        leader_keys[reply.split()[2].decode() if reply.startswith(b"-MOVED ") else address] = key
    seed.writer.close()
    return leader_keys


async def receive_replies(connection: Connection, latencies: dict[str, list[float]]) -> None:
    while True:
        actual = await connection.reader.readline()
        command, send_time = await connection.pending.get()
        latencies[command].append(time.monotonic() - send_time)
        if actual != EXPECTED_REPLIES[command]:
            sys.exit(f"{command}: expected {EXPECTED_REPLIES[command]!r}, actual {actual!r}")
        connection.pending.task_done()


async def measure_latencies(address: str, duration: float) -> dict[str, list[float]]:
    connections = [await open_connection(*leader) for leader in (await find_leaders(address)).items()]
    latencies: dict[str, list[float]] = {command: [] for command in EXPECTED_REPLIES}
    receivers = [asyncio.create_task(receive_replies(connection, latencies)) for connection in connections]
    due_time = time.monotonic()
    end_time = due_time + duration
    while (due_time := due_time + random.expovariate(REQUESTS_PER_SECOND)) < end_time:
        await asyncio.sleep(due_time - time.monotonic())
        connection, command = random.choice(connections), random.choice(list(EXPECTED_REPLIES))
        connection.pending.put_nowait((command, time.monotonic()))
        connection.writer.write(b"PING\r\n" if command == "PING" else f"GET {connection.key}\r\n".encode())
    await asyncio.wait_for(asyncio.gather(*(connection.pending.join() for connection in connections)), TIMEOUT_SECONDS)
    for receiver in receivers:
        receiver.cancel()
    return latencies


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    for name, samples in asyncio.run(measure_latencies(sys.argv[1], float(sys.argv[2]))).items():
        percentiles = statistics.quantiles(samples, n=100)
        print(f"{name} count {len(samples)} p50 {percentiles[49] * 1000:.2f} ms p99 {percentiles[98] * 1000:.2f} ms")
