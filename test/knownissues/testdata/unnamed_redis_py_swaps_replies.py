"""A thread that shares a RedisCluster of redis-py without a library name or version must get its own reply during a failover.

The proxies reset a part of the new connections. Control: the client keeps its name.
The variants renamed and unnamed send the version, and pass.
"""

from __future__ import annotations

import random
import signal
import subprocess
import time
from functools import partial

from clients_support import get_python_path, start_proxied_cluster
from harness import SetupError, Trial, ViolationError, kill_process, run_check

RESET_FRACTION = 0.3
APPLICATION = """
import os, sys, threading, time
from redis.cluster import ClusterNode, RedisCluster

THREAD_COUNT, LOAD_DURATION_S = 32, 14
library_name, library_version, *ports = sys.argv[1:]
nodes = [ClusterNode("127.0.0.1", int(port)) for port in ports]
client = RedisCluster(startup_nodes=nodes, socket_timeout=3, client_name="payments", lib_name=library_name, lib_version=library_version)

def use_key(key, is_writer):
    client.set(key, key)
    while True:
        time.sleep(0.01)
        try:
            if is_writer:
                client.set(key, key)
            value = client.get(key)
        except Exception:
            continue
        if value != key.encode():
            print(f"GET {key} returned {value}", flush=True)
            os._exit(0)

for index in range(THREAD_COUNT):
    threading.Thread(target=use_key, args=(f"card:{index}", index % 4 == 0), daemon=True).start()
time.sleep(LOAD_DURATION_S)
os._exit(0)
"""


def reset_handshakes(data: bytes, is_request: bool) -> bytes:
    if not is_request:
        time.sleep(0.005)
    elif b"SETNAME" in data and random.random() < RESET_FRACTION:
        raise ConnectionResetError
    return data


def check_replies(library_name: str, library_version: str, trial: Trial) -> str:
    cluster, proxies = start_proxied_cluster(trial)
    cluster.ensure_leader(1)
    parameters = ["redis-py" if trial.is_control else library_name, library_version, *map(cluster.get_port, cluster.node_ids)]
    process = subprocess.Popen([get_python_path(), "-c", APPLICATION, *map(str, parameters)], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    trial.exit_stack.callback(kill_process, process)
    time.sleep(2)
    cluster.require_reply(1, "EXISTS", "card:0")
    for proxy in proxies:
        proxy.transform_data = reset_handshakes  # type: ignore[method-assign]
    cluster.stop_nodes(1, stop_signal=signal.SIGKILL)
    if output := process.communicate()[0].decode().strip():
        raise ViolationError(output)
    if process.returncode != 0:
        raise SetupError(f"the application exited with status {process.returncode}")
    return "every GET returned the value of its key"


if __name__ == "__main__":
    identities = {"anonymous": ("", ""), "renamed": ("payments", "7.4.0"), "unnamed": ("", "7.4.0")}
    run_check(__doc__, {variant: partial(check_replies, *identity) for variant, identity in identities.items()}, trial_count=3)
