"""Every call of a redis.asyncio.RedisCluster that tasks share must return or raise after planned handovers."""

from __future__ import annotations

import itertools
import select
import subprocess
import time
from functools import partial

from clients_support import get_python_path
from harness import Cluster, SetupError, Trial, ViolationError, kill_process, run_check

LOAD_DURATION_S = 20
COMPLETION_TIMEOUT_S = 10
TRANSFER_INTERVAL_S = 0.4
APPLICATION = """
import asyncio, contextlib, os, sys, time
from redis.asyncio.cluster import ClusterNode, RedisCluster

TASK_COUNT = 32
load_duration_s, completion_timeout_s, connect_timeout_s, *ports = map(int, sys.argv[1:])

async def run_application():
    client = RedisCluster(startup_nodes=[ClusterNode("127.0.0.1", port) for port in ports], socket_connect_timeout=connect_timeout_s or None)
    await client.ping()
    print("ready", flush=True)
    deadline = time.monotonic() + load_duration_s

    async def increment_key(key):
        while time.monotonic() < deadline:
            with contextlib.suppress(Exception):
                await client.incr(key)
            await asyncio.sleep(0)

    tasks = [asyncio.create_task(increment_key(f"card:{index}")) for index in range(TASK_COUNT)]
    _, pending_tasks = await asyncio.wait(tasks, timeout=load_duration_s + completion_timeout_s)
    print(len(pending_tasks), flush=True)
    os._exit(0)  # asyncio.run would wait for the cancellation of pending_tasks

asyncio.run(run_application())
"""


def read_line(process: subprocess.Popen[bytes]) -> str:
    timeout_s = LOAD_DURATION_S + 2 * COMPLETION_TIMEOUT_S
    if not select.select([process.stdout], [], [], timeout_s)[0] or not (line := process.stdout.readline()):
        raise SetupError(f"the application printed no line within {timeout_s} s; its exit status is {process.poll()}")
    return line.decode()


def check_calls_end(connect_timeout_s: int, trial: Trial) -> str:
    """A connect_timeout_s of 0 selects the default of redis-py, which is no timeout."""
    cluster = Cluster(trial, "--profile=fixed-1s")
    cluster.initialize_nodes()
    parameters = [LOAD_DURATION_S, COMPLETION_TIMEOUT_S, connect_timeout_s, *map(cluster.get_port, cluster.node_ids)]
    process = subprocess.Popen([get_python_path(), "-c", APPLICATION, *map(str, parameters)], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0)
    trial.exit_stack.callback(kill_process, process)
    read_line(process)

    deadline, transfer_count, target_ids = time.monotonic() + LOAD_DURATION_S, 0, itertools.cycle((2, 3, 1))
    while not trial.is_control and time.monotonic() < deadline:
        cluster.ensure_leader(next(target_ids))
        transfer_count += 1
        time.sleep(TRANSFER_INTERVAL_S)
    # Pending calls are a violation only if the shard accepts writes meanwhile.
    cluster.require_reply("OK", "SET", "probe", "1")
    if pending_count := int(read_line(process)):
        raise ViolationError(f"after {transfer_count} transfers, {pending_count} calls are pending {COMPLETION_TIMEOUT_S} s after the end of the load")
    cluster.require_reply(1, "EXISTS", "card:0")
    return f"after {transfer_count} transfers, all calls have ended"


if __name__ == "__main__":
    run_check(__doc__, {"default": partial(check_calls_end, 0), "connect_timeout": partial(check_calls_end, 2)})
