"""A pipeline of redis.asyncio.RedisCluster with protocol=3 and a socket_timeout must not approve the debit of an empty card.

The variant resp2 applies the same fault with protocol=2, and passes.
"""

from __future__ import annotations

import json
import signal
import subprocess
import time
from functools import partial

from clients_support import get_python_path
from harness import Cluster, SetupError, Trial, ViolationError, kill_process, run_check

# Starts at most 100 pipelines a second. Each debits a funded card and an empty one.
APPLICATION = """
import asyncio, json, sys, time
from redis.asyncio.cluster import ClusterNode, RedisCluster

async def run_application(protocol, blocking_seconds, *ports):
    client = RedisCluster(startup_nodes=[ClusterNode("127.0.0.1", int(port)) for port in ports], protocol=int(protocol), socket_timeout=1)
    await client.set("funded", 10**9)
    await client.set("empty", 0)
    print(flush=True)

    async def run_debits(request_id):
        pipeline = client.pipeline()
        pipeline.execute_command("DEBIT", "funded", 60, request_id)
        pipeline.execute_command("DEBIT", "empty", 60, request_id)
        return await pipeline.execute()

    tasks, end_time = [], time.monotonic() + 20
    while time.monotonic() < end_time:
        tasks.append(asyncio.create_task(run_debits(len(tasks))))
        if len(tasks) % 200 == 0:
            await asyncio.sleep(0.001)
            time.sleep(float(blocking_seconds))
        await asyncio.sleep(0.01)
    results = await asyncio.gather(*tasks, return_exceptions=True)
    print(json.dumps([result for result in results if isinstance(result, list)]), flush=True)

asyncio.run(run_application(*sys.argv[1:]))
"""


def check_decisions(protocol: int, is_loop_blocked: bool, trial: Trial) -> str:
    cluster = Cluster(trial)
    cluster.initialize_nodes()
    blocking_seconds = 1.2 if is_loop_blocked and not trial.is_control else 0
    ports = [str(cluster.get_port(node_id)) for node_id in cluster.node_ids]
    process = subprocess.Popen([get_python_path(), "-c", APPLICATION, str(protocol), str(blocking_seconds), *ports], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    trial.exit_stack.callback(kill_process, process)
    process.stdout.readline()
    for _ in range(0 if trial.is_control or is_loop_blocked else 6):
        time.sleep(1.5)
        cluster.processes[1].send_signal(signal.SIGSTOP)
        time.sleep(1.3)
        cluster.processes[1].send_signal(signal.SIGCONT)
    if not (results := json.loads(process.stdout.readline())):
        raise SetupError("all pipelines failed")
    cluster.require_reply("0", "GET", "empty")
    if incorrect := [result for result in results if result[1] != [0, 0]]:
        raise ViolationError(f"{len(incorrect)} of {len(results)} pipelines without an error approved the empty card; results for the funded and the empty card: {incorrect[:2]}")
    return f"all {len(results)} pipelines without an error declined the empty card"


if __name__ == "__main__":
    variants = {"paused_leader": partial(check_decisions, 3, False), "blocked_loop": partial(check_decisions, 3, True), "resp2": partial(check_decisions, 2, False)}
    run_check(__doc__, variants)
