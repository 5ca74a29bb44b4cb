"""The pipelined writes of a cluster client of node-redis must succeed while their slots move.

Control: no slot moves.
"""

from __future__ import annotations

import subprocess

from clients_support import LocalCluster, get_source_directory
from harness import SetupError, Trial, ViolationError, kill_process, run_check

MAX_MOVE_COUNT = 6
APPLICATION = """
import { createCluster } from "@redis/client";
const client = createCluster({ rootNodes: [{ url: `redis://127.0.0.1:${process.argv[1]}` }] }).on("error", () => {});
await client.connect();
process.stdin.on("end", () => process.exit()).resume();
await client.set("card", 0);
console.log("ready");
try {
  for (;;) await Promise.all(Array.from({ length: 10 }, () => client.incr("card")));
} catch (error) {
  console.log(error.message);
  process.exit();
}
"""


def check_writes(trial: Trial) -> str:
    cluster = LocalCluster(trial, "--shards=2", "--replicas=3")
    arguments = ["node", "--input-type=module", "-e", APPLICATION, str(cluster.list_ports()[0])]
    process = subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0, cwd=get_source_directory() / "examples/clients/node")
    trial.exit_stack.callback(kill_process, process)
    if process.stdout is None or process.stdout.readline() != b"ready\n":
        raise SetupError("the client did not start")
    for move_index in range(0 if trial.is_control else MAX_MOVE_COUNT):
        if process.poll() is None:
            cluster.run_command("shard", "move", "--key=card", f"--to={move_index % 2}")
    if error := process.communicate(timeout=30)[0].decode().strip():
        raise ViolationError(f"a write failed with {error}")
    return "no write failed"


if __name__ == "__main__":
    run_check(__doc__, {"default": check_writes})
