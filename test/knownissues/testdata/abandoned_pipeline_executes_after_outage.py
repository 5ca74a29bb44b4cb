"""A gateway must drop the unsent writes of a client that has closed its connection during an outage.

Trigger: the client sends until its socket is full, so that its FIN stays behind its data. Control: it sends 100 writes.
"""

import contextlib
import socket
import subprocess
import time

from harness import (
    HOST,
    Cluster,
    SetupError,
    Trial,
    ViolationError,
    kill_process,
    run_check,
    wait_until,
)
from maintenance_support import execute_at_address

REQUESTS = b"INCR counter\r\n" * 100
MAX_BATCH_COUNT = 100_000


def run_scenario(trial: Trial) -> str:
    cluster = Cluster(trial, "--profile=fixed-1s", replica_count=1)
    cluster.initialize_nodes()
    address = HOST, trial.base_port + 39
    arguments = [trial.binary, "gateway", "--allow-any-incarnation", f"--seeds={HOST}:{cluster.get_port(1)}", f"--listen={HOST}:{address[1]}", "--retry-timeout=30s"]
    trial.exit_stack.callback(kill_process, subprocess.Popen(arguments, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    if not wait_until(lambda: execute_at_address(address, "SET", "counter", "0") == "OK"):
        raise SetupError("the gateway does not serve")
    cluster.stop_nodes()
    with socket.create_connection(address, timeout=1) as connection, contextlib.suppress(TimeoutError):
        for _ in range(1 if trial.is_control else MAX_BATCH_COUNT):
            connection.sendall(REQUESTS)
    time.sleep(1)
    cluster.start_nodes()
    if not wait_until(lambda: execute_at_address(address, "SET", "other", "0") == "OK"):
        raise SetupError("the shard has not resumed")
    if wait_until(lambda: isinstance(reply := cluster.execute_command("GET", "counter"), str) and reply != "0", 3):
        raise ViolationError(f"{cluster.execute_command('GET', 'counter')} writes have executed after their client's close, expected 0")
    return "no write has executed"


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
