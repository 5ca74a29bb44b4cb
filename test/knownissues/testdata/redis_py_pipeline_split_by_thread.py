"""A pipeline of redis-py's RedisCluster must execute in order or raise, while another thread follows a redirect.

The other thread runs between the routing of the two commands. In the control it has its own client.
"""

from __future__ import annotations

import subprocess

from clients_support import get_python_path
from harness import Cluster, SetupError, Trial, ViolationError, kill_process, run_check

APPLICATION = """
import sys, threading
import redis
port, is_shared = map(int, sys.argv[1:])
client = redis.RedisCluster("127.0.0.1", port)
other_client = client if is_shared else redis.RedisCluster("127.0.0.1", port)
other_thread = threading.Thread(target=other_client.set, args=("{card}other", 1))

class SwitchingKey(str):
    def encode(self, *arguments):
        # Forces a thread switch where the interpreter can make one: while the library computes the slot of this key.
        if other_thread.ident is None:
            other_thread.start()
            other_thread.join()
        return super().encode(*arguments)

print("connected", flush=True)
input()
print(client.pipeline().set("card", 1).set(SwitchingKey("card"), 2).execute(), client.get("card"))
"""


def check_order(trial: Trial) -> str:
    cluster = Cluster(trial)
    cluster.initialize_nodes()
    cluster.ensure_leader(1)
    arguments = [get_python_path(), "-c", APPLICATION, str(cluster.get_port(1)), str(int(not trial.is_control))]
    process = subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    trial.exit_stack.callback(kill_process, process)
    process.stdout.readline()
    cluster.ensure_leader(2)
    output = process.communicate(b"\n", 60)[0].decode().strip()
    if process.returncode != 0:
        raise SetupError(f"the application exited with status {process.returncode}")
    description = f"a pipeline of SET to 1 and 2, and a later GET, returned {output}"
    if output != "[True, True] b'2'":
        raise ViolationError(description)
    return description


if __name__ == "__main__":
    run_check(__doc__, {"default": check_order})
