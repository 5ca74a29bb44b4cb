"""A process that holds a Mutex of redis-semaphore with default options must survive a failover.

Trigger: the leader is killed while a refresh waits for paused followers. Control: it keeps running.
"""

from __future__ import annotations

import signal
import subprocess
import time

from clients_support import get_source_directory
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

# The default lock lasts 10 s, and is refreshed after 8 s.
PAUSE_DELAY_S, PAUSE_DURATION_S = 7, 2
APPLICATION = """
import { setTimeout } from "node:timers/promises";
import { Redis } from "ioredis";
import { Mutex } from "redis-semaphore";

const client = new Redis({ host: "127.0.0.1", port: Number(process.argv[1]) });
const mutex = new Mutex(client, "card");
await mutex.acquire();
console.log("acquired");
await setTimeout(11_000);
await mutex.release();
console.log("released");
client.disconnect();
"""


def check_refresh(trial: Trial) -> str:
    cluster = Cluster(trial)
    cluster.initialize_nodes()
    port = trial.base_port + 39
    gateway = subprocess.Popen([trial.binary, "gateway", "--allow-any-incarnation", f"--seeds={HOST}:{cluster.get_port(1)}", f"--listen={HOST}:{port}"], stderr=subprocess.DEVNULL)
    trial.exit_stack.callback(kill_process, gateway)

    def can_write() -> bool:
        try:
            with Connection(port) as connection:
                return connection.execute_pipeline([["SET", "card", "100"]]) == ["OK"]
        except OSError:
            return False

    if not wait_until(can_write):
        raise SetupError("the gateway executes no write")
    arguments = ["node", "--input-type=module", "-e", APPLICATION, str(port)]
    directory = get_source_directory() / "examples/clients/node"
    process = subprocess.Popen(arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, cwd=directory, bufsize=0)
    trial.exit_stack.callback(kill_process, process)
    assert process.stdout
    if (line := process.stdout.readline()) != b"acquired\n":
        raise SetupError(f"the application printed {line!r}")
    if not trial.is_control:
        time.sleep(PAUSE_DELAY_S)
        followers = [cluster.processes[2], cluster.processes[3]]
        for follower in followers:
            follower.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_DURATION_S)
        cluster.stop_nodes(1, stop_signal=signal.SIGKILL)
        for follower in followers:
            follower.send_signal(signal.SIGCONT)
    output = process.communicate(timeout=60)[0].decode()
    if process.returncode != 0 and "UNCERTAIN" in output:
        raise ViolationError(f"UNCERTAIN has ended the application with status {process.returncode}")
    if output != "released\n":
        raise SetupError(f"the application printed {output!r} and exited with status {process.returncode}")
    return "the application has released its lock"


if __name__ == "__main__":
    run_check(__doc__, {"default": check_refresh})
