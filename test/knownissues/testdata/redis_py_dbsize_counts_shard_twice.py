"""RedisCluster.dbsize of redis-py must count each key once after the leadership moves to a node that was down at the client's start.

Only the variant replica_reads, whose connections send READONLY, fails.
"""

from __future__ import annotations

import subprocess
import time
from functools import partial

from clients_support import get_python_path
from harness import Cluster, SetupError, Trial, ViolationError, kill_process, run_check

APPLICATION = """
import sys
from redis.cluster import ClusterNode, LoadBalancingStrategy, RedisCluster

strategy = LoadBalancingStrategy.ROUND_ROBIN if sys.argv[1] == "True" else None
client = RedisCluster(startup_nodes=[ClusterNode("127.0.0.1", int(port)) for port in sys.argv[2:]], load_balancing_strategy=strategy)
for index in range(100):
    client.set(f"card:{index}", 1)
while sys.stdin.readline():
    client.set("card:0", 1)
    print(client.dbsize(target_nodes=RedisCluster.PRIMARIES), flush=True)
"""


def check_key_count(has_replica_reads: bool, trial: Trial) -> str:
    cluster = Cluster(trial)
    cluster.initialize_nodes()
    if not trial.is_control:
        cluster.stop_nodes(3)
        time.sleep(8)
    arguments = [get_python_path(), "-c", APPLICATION, str(has_replica_reads), *(str(cluster.get_port(node_id)) for node_id in cluster.node_ids)]
    process = subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    trial.exit_stack.callback(kill_process, process)

    def count_keys() -> int:
        process.stdin.write(b"\n")
        return int(process.stdout.readline())

    if (key_count := count_keys()) != 100:
        raise SetupError(f"dbsize is {key_count} before the transfer, expected 100")
    if not trial.is_control:
        cluster.start_nodes(3)
        cluster.wait_for_voters(3)
    cluster.ensure_leader(3)
    key_counts = []
    for _ in range(3):
        time.sleep(3)
        key_counts.append(count_keys())
    if key_counts != [100] * 3:
        raise ViolationError(f"3, 6 and 9 s after the transfer, dbsize is {key_counts}, expected 100")
    return "dbsize is 100"


if __name__ == "__main__":
    run_check(__doc__, {"default": partial(check_key_count, False), "replica_reads": partial(check_key_count, True)})
