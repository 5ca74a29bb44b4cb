"""redis.asyncio.RedisCluster must work again once a killed leader has a successor, and scan_iter must return every key or raise."""

from __future__ import annotations

import signal
import subprocess
import time
from functools import partial

from clients_support import get_python_path
from harness import Cluster, SetupError, Trial, ViolationError, kill_process, run_check

APPLICATION = """
import asyncio, sys
from redis.asyncio.cluster import ClusterNode, RedisCluster

async def run_application():
    client = RedisCluster(startup_nodes=[ClusterNode("127.0.0.1", int(port)) for port in sys.argv[1:]])
    keys = [f"card:{index}" for index in range(100)]
    for key in keys:
        await client.set(key, 1)
    while sys.stdin.readline():
        try:
            read_count = sum([await client.get(key) == b"1" for key in keys])
            print(f"GET finds {read_count} keys, scan_iter {len({key async for key in client.scan_iter()})}", flush=True)
        except Exception as error:
            print(repr(error), flush=True)

asyncio.run(run_application())
"""
EXPECTED = "GET finds 100 keys, scan_iter 100"


def check_keys(shard_count: int, trial: Trial) -> str:
    cluster = Cluster(trial, shard_count=shard_count)
    cluster.initialize_nodes()
    arguments = [get_python_path(), "-c", APPLICATION, *(str(cluster.get_port(node_id)) for node_id in (1, 2, 3))]
    process = subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0)
    trial.exit_stack.callback(kill_process, process)

    def read_keys() -> str:
        process.stdin.write(b"\n")
        return process.stdout.readline().decode().strip()

    if (result := read_keys()) != EXPECTED:
        raise SetupError(f"before the fault: {result}")
    if not trial.is_control:
        cluster.stop_nodes(1, stop_signal=signal.SIGKILL)
    results = []
    for delay_s in (20, 5, 5):
        time.sleep(delay_s)
        results.append(read_keys())
    cluster.require_reply("OK", "SET", cluster.find_key(range(1000)), "1")
    if results[-1] != EXPECTED:
        raise ViolationError(f"20, 25 and 30 s after the kill: {results}")
    return EXPECTED


if __name__ == "__main__":
    run_check(__doc__, {"one_shard": partial(check_keys, 1), "three_shards": partial(check_keys, 3)})
