"""A RedisCluster of redis-py that sends only transactions with WATCH must find the successor of a dead leader.

Control: the client has reinitialize_steps=1.
"""

from __future__ import annotations

import signal
import subprocess
from collections import Counter

from clients_support import get_python_path
from harness import Cluster, SetupError, Trial, ViolationError, kill_process, run_check

RECOVERY_TIMEOUT_S = 30
APPLICATION = """
import sys
from redis import RedisError
from redis.cluster import ClusterNode, RedisCluster

options = {"reinitialize_steps": 1} if sys.argv[1] == "True" else {}
client = RedisCluster(startup_nodes=[ClusterNode("127.0.0.1", int(port)) for port in sys.argv[2:]], **options)

def increment_counter(pipeline):
    pipeline.multi()
    pipeline.incr("counter")

client.transaction(increment_counter, "counter")
print("ready", flush=True)
sys.stdin.readline()
while True:
    try:
        client.transaction(increment_counter, "counter")
        break
    except RedisError as error:
        print(type(error).__name__, flush=True)
"""


def check_transactions(trial: Trial) -> str:
    cluster = Cluster(trial, "--profile=fixed-1s")
    cluster.initialize_nodes()
    cluster.ensure_leader(1)
    arguments = [get_python_path(), "-c", APPLICATION, str(trial.is_control), *(str(cluster.get_port(node_id)) for node_id in cluster.node_ids)]
    process = subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    trial.exit_stack.callback(kill_process, process)
    assert process.stdout
    if process.stdout.readline() != b"ready\n":
        raise SetupError("the transaction before the fault has failed")
    cluster.stop_nodes(1, stop_signal=signal.SIGKILL)
    cluster.require_reply("OK", "SET", "other", "0")
    try:
        error_names = process.communicate(b"\n", RECOVERY_TIMEOUT_S)[0].split()
    except subprocess.TimeoutExpired as expiry:
        error_counts = Counter((expiry.output or b"").decode().split())
        raise ViolationError(f"no transaction has executed within {RECOVERY_TIMEOUT_S} s of the failover; errors: {dict(error_counts)}") from None
    if process.returncode != 0:
        raise SetupError(f"the application exited with status {process.returncode}")
    return f"a transaction has executed after {len(error_names)} errors"


if __name__ == "__main__":
    run_check(__doc__, {"default": check_transactions})
