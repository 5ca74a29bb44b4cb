"""A debit that ioredis queues while it cannot connect must not charge a card again.

Another client has made the first attempt. Control: the outage ends within request_id_retention.
"""

from __future__ import annotations

import subprocess
import time

from clients_support import get_source_directory, start_proxied_cluster
from harness import (
    Connection,
    SetupError,
    Trial,
    ViolationError,
    kill_process,
    run_check,
    wait_until,
)

EXPIRY_TIMEOUT_S = 270
APPLICATION = """
import { Redis } from "ioredis";

const client = new Redis({ host: "127.0.0.1", port: Number(process.argv[1]), maxRetriesPerRequest: null });
client.on("error", () => {});
console.log(await client.call("DEBIT", "card", "30", "swipe"));
client.disconnect();
"""


def check_debit(trial: Trial) -> str:
    cluster, proxies = start_proxied_cluster(trial, "--profile=fixed-1s", "--request-id-retention=2m")
    cluster.ensure_leader(1)
    cluster.require_reply("OK", "SET", "card", "100")
    cluster.require_reply([1, 70], "DEBIT", "card", "30", "swipe")
    proxies[0].set_blocked(True)
    arguments = ["node", "--input-type=module", "-e", APPLICATION, str(cluster.get_port(1))]
    process = subprocess.Popen(arguments, stdout=subprocess.PIPE, cwd=get_source_directory() / "examples/clients/node")
    trial.exit_stack.callback(kill_process, process)

    def is_forgotten() -> bool:
        time.sleep(1)
        with Connection(cluster.get_port(2)) as connection:
            reply = connection.execute_pipeline([["READONLY"], ["OUTCOME", "card", "swipe"]])[1]
        return isinstance(reply, list) and reply[0] == "unknown"

    if not trial.is_control and not wait_until(is_forgotten, EXPIRY_TIMEOUT_S):
        raise SetupError(f"the request ID has not expired within {EXPIRY_TIMEOUT_S} s")
    proxies[0].set_blocked(False)
    if (reply := process.communicate(timeout=30)[0].decode().strip()) == "[ 1, 40 ]":
        raise ViolationError(f"the repeat of a debit of 30 from 100 returned {reply}")
    if reply != "[ 1, 70 ]":
        raise SetupError(f"the application printed {reply!r} and exited with status {process.returncode}")
    return f"the repeat returned {reply}"


if __name__ == "__main__":
    run_check(__doc__, {"default": check_debit})
