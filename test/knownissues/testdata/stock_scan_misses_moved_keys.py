"""scan_iter of redis-py's RedisCluster must return every key or raise, after slots have moved to a shard that its slot map lacks.

Control: the client starts after the move.
"""

from __future__ import annotations

import subprocess

from clients_support import LocalCluster, get_python_path
from harness import SetupError, Trial, ViolationError, kill_process, run_check

APPLICATION = """
import sys
from redis.cluster import RedisCluster

client = RedisCluster("127.0.0.1", int(sys.argv[1]))
for index in range(100):
    client.set(f"card:{index}", 1)
while sys.stdin.readline():
    print(len(set(client.scan_iter())), flush=True)
"""


def check_scan(trial: Trial) -> str:
    cluster = LocalCluster(trial, "--shards=1", "--replicas=3", "--profile=fixed-1s")
    if trial.is_control:
        cluster.run_command("shard", "resize", "2")
    arguments = [get_python_path(), "-c", APPLICATION, str(cluster.list_ports()[0])]
    process = subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    trial.exit_stack.callback(kill_process, process)

    def count_scanned_keys() -> int:
        if process.stdin is None or process.stdout is None:
            raise SetupError("the application has no pipes")
        process.stdin.write(b"\n")
        return int(process.stdout.readline())

    if (key_count := count_scanned_keys()) != 100:
        raise SetupError(f"the first scan returned {key_count} keys, expected 100")
    if not trial.is_control:
        cluster.run_command("shard", "resize", "2")
    if (key_count := count_scanned_keys()) != 100:
        raise ViolationError(f"the scan after the resize returned {key_count} keys, expected 100")
    return "the scan returned 100 keys"


if __name__ == "__main__":
    run_check(__doc__, {"default": check_scan})
