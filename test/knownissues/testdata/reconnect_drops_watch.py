"""A transaction of ioredis must not execute if its watched key was written after WATCH.

The connection is lost between WATCH and MULTI, and another client debits the key. Control: the connection stays.
"""

from __future__ import annotations

import subprocess

from clients_support import get_source_directory, start_proxied_cluster
from harness import SetupError, Trial, ViolationError, kill_process, run_check

APPLICATION = """
import { once } from "node:events";
import { Redis } from "ioredis";

const client = new Redis({ host: "127.0.0.1", port: Number(process.argv[1]) });
client.on("error", () => {});
await client.watch("card");
const limit = Number(await client.get("card"));
const reconnected = process.argv[2] === "control" ? null : new Promise((resolve) => client.once("ready", resolve));
console.log(limit);
await Promise.all([reconnected, once(process.stdin, "data")]);
console.log(JSON.stringify(await client.multi().set("card", limit - 10).exec()));
client.disconnect();
"""


def check_transaction(trial: Trial) -> str:
    cluster, proxies = start_proxied_cluster(trial)
    cluster.ensure_leader(1)
    cluster.require_reply("OK", "SET", "card", "100")
    arguments = ["node", "--input-type=module", "-e", APPLICATION, str(cluster.get_port(1)), "control" if trial.is_control else "fault"]
    directory = get_source_directory() / "examples/clients/node"
    process = subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, cwd=directory)
    trial.exit_stack.callback(kill_process, process)
    if process.stdout is None or process.stdout.readline() != b"100\n":
        raise SetupError("the application has not read the limit 100")
    proxies[0].set_blocked(not trial.is_control)
    proxies[0].set_blocked(False)
    cluster.require_reply([1, 40], "DEBIT", "card", "60", "swipe")
    if (reply := process.communicate(b"\n", timeout=60)[0].decode().strip()) == '[[null,"OK"]]':
        raise ViolationError("the transaction has overwritten a debit that followed its WATCH")
    if reply != "null":
        raise SetupError(f"the application printed {reply!r} and exited with status {process.returncode}")
    return "the transaction returned nil"


if __name__ == "__main__":
    run_check(__doc__, {"default": check_transaction})
