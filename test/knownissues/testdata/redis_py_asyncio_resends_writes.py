"""An INCR of a redis.asyncio.RedisCluster that tasks share must apply once in planned handovers.

Control: the leader stays.
"""

from __future__ import annotations

import itertools
import subprocess
import time

from clients_support import get_python_path
from harness import Cluster, SetupError, Trial, ViolationError, kill_process, run_check

LOAD_DURATION_S = 15
TRANSFER_INTERVAL_S = 0.4
APPLICATION = """
import asyncio, os, sys, time
from redis.asyncio.cluster import ClusterNode, RedisCluster

TASK_COUNT = 32
load_duration_s, *ports = map(int, sys.argv[1:])

async def run_application():
    client = RedisCluster(startup_nodes=[ClusterNode("127.0.0.1", port) for port in ports], socket_connect_timeout=2)
    deadline = time.monotonic() + load_duration_s

    async def increment_key(key):
        call_count = 0
        while time.monotonic() < deadline:
            call_count += 1
            try:
                value = await client.incr(key)
            except Exception:
                await asyncio.sleep(0.01)
                continue
            if value > call_count:
                print(f"{call_count} calls of INCR gave the value {value}", flush=True)
                os._exit(0)

    await asyncio.gather(*(increment_key(f"card:{index}") for index in range(TASK_COUNT)))

asyncio.run(run_application())
"""


def check_increments(trial: Trial) -> str:
    cluster = Cluster(trial, "--profile=fixed-1s")
    cluster.initialize_nodes()
    parameters = [LOAD_DURATION_S, *map(cluster.get_port, cluster.node_ids)]
    process = subprocess.Popen([get_python_path(), "-c", APPLICATION, *map(str, parameters)], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    trial.exit_stack.callback(kill_process, process)
    target_ids = itertools.cycle((2, 3, 1))
    while not trial.is_control and process.poll() is None:
        cluster.ensure_leader(next(target_ids))
        time.sleep(TRANSFER_INTERVAL_S)
    if output := process.communicate()[0].decode().strip():
        raise ViolationError(output)
    if process.returncode != 0:
        raise SetupError(f"the application exited with status {process.returncode}")
    cluster.require_reply(1, "EXISTS", "card:0")
    return "no value exceeded the number of its calls"


if __name__ == "__main__":
    run_check(__doc__, {"default": check_increments})
