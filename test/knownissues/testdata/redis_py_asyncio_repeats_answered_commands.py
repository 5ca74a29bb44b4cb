"""A pipeline of redis.asyncio.RedisCluster that returns without an error must leave the value of its last SET."""

from __future__ import annotations

import json
import signal
import subprocess
import time

from clients_support import get_python_path
from harness import Cluster, SetupError, Trial, ViolationError, kill_process, run_check

# One task, default options. Each pipeline writes a new key of shard 0, and reads a key of shard 1.
APPLICATION = """
import asyncio, json, sys, time
from redis.asyncio.cluster import ClusterNode, RedisCluster

async def run_application(tag, other_key, *ports):
    client = RedisCluster(startup_nodes=[ClusterNode("127.0.0.1", int(port)) for port in ports], decode_responses=True)
    await client.set(other_key, 1)
    print(flush=True)
    acknowledged, error_count, end_time = {}, 0, time.monotonic() + 12
    while time.monotonic() < end_time:
        key = f"{{{tag}}}{len(acknowledged) + error_count}"
        try:
            acknowledged[key] = await client.pipeline().delete(key).set(key, 100).get(other_key).execute()
        except Exception:
            error_count += 1
    print(json.dumps([acknowledged, error_count]), flush=True)

asyncio.run(run_application(*sys.argv[1:]))
"""


def find_leader(cluster: Cluster, shard_index: int) -> int | None:
    return next((node_id for node_id in cluster.node_ids_by_shard[shard_index] if cluster.get_role(node_id).startswith("leader")), None)


def check_pipelines(trial: Trial) -> str:
    cluster = Cluster(trial, shard_count=2)
    cluster.initialize_nodes()
    tag, other_key = cluster.find_key(range(8192)), cluster.find_key(range(8192, 16384))
    arguments = [get_python_path(), "-c", APPLICATION, tag, other_key, *(str(cluster.get_port(node_id)) for node_id in (1, 2, 3))]
    process = subprocess.Popen(arguments, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    trial.exit_stack.callback(kill_process, process)
    process.stdout.readline()
    for _ in range(2):
        time.sleep(2)
        if not trial.is_control and (leader_id := find_leader(cluster, 1)):
            cluster.stop_nodes(leader_id, stop_signal=signal.SIGKILL)
            cluster.start_nodes(leader_id)
    acknowledged, error_count = json.loads(process.stdout.readline())
    if not acknowledged:
        raise SetupError(f"all {error_count} pipelines failed")
    values = {key: cluster.execute_command("GET", key) for key in acknowledged}
    if lost := {key: acknowledged[key] for key, value in values.items() if value is None}:
        raise ViolationError(f"{len(lost)} of {len(acknowledged)} acknowledged keys are missing; results of DEL, SET, GET: {lost}")
    return f"all {len(acknowledged)} acknowledged keys exist; {error_count} pipelines failed"


if __name__ == "__main__":
    run_check(__doc__, {"crash_of_other_shard": check_pipelines}, trial_count=3)
