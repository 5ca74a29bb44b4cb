"""A short script must get a reply soon after the clients of all other scripts have closed their connections.

Trigger: those are 200 endless scripts on the same gateway. Control: they are short.
"""

from __future__ import annotations

import contextlib
import socket
import subprocess
import time

from harness import (
    HOST,
    Cluster,
    Connection,
    SetupError,
    Trial,
    ViolationError,
    kill_process,
    run_check,
    wait_until,
)

CLIENT_COUNT = 200
TIMEOUT_S = 10


def check_backlog(trial: Trial) -> str:
    cluster = Cluster(trial, "--profile=fixed-1s")
    cluster.initialize_nodes()
    port = trial.base_port + 39
    gateway = subprocess.Popen([trial.binary, "gateway", f"--seeds={HOST}:{cluster.get_port(1)}", f"--listen={HOST}:{port}", "--threads=1"], stderr=subprocess.DEVNULL)
    trial.exit_stack.callback(kill_process, gateway)

    def can_run_script() -> bool:
        try:
            with Connection(port, TIMEOUT_S) as connection:
                return connection.execute_pipeline([["EVAL", "return 1", "1", "lock"]]) == [1]
        except OSError:
            return False

    if not wait_until(can_run_script):
        raise SetupError("the gateway executes no script")
    source = "return 1" if trial.is_control else "while true do end"
    with contextlib.ExitStack() as clients:
        for index in range(CLIENT_COUNT):
            clients.enter_context(socket.create_connection((HOST, port))).sendall(f'EVAL "{source}" 1 key{index}\r\n'.encode())
        time.sleep(2)
    if not can_run_script():
        raise ViolationError(f"a short script had no result {TIMEOUT_S} s after the other clients had closed")
    return "a short script had its result"


if __name__ == "__main__":
    run_check(__doc__, {"default": check_backlog})
