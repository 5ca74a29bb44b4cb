"""A cluster client of node-redis with socketTimeout must work again after its leader has paused for 1 s.

The variant reconnect_strategy applies the same fault to a client with that option, and passes.
"""

from __future__ import annotations

import signal
import subprocess
import time
from functools import partial

from clients_support import get_source_directory
from harness import Cluster, SetupError, Trial, ViolationError, kill_process, run_check

APPLICATION = """
import { createInterface } from "node:readline";
import { createCluster } from "redis";

const [hasStrategy, ...ports] = process.argv.slice(1);
const socket = { socketTimeout: 500, ...(hasStrategy === "True" ? { reconnectStrategy: () => 100 } : {}) };
const client = createCluster({ rootNodes: ports.map((port) => ({ socket: { host: "127.0.0.1", port: Number(port) } })), defaults: { socket, pingInterval: 200 } });
client.on("error", () => {});
await client.connect();
for await (const _ of createInterface({ input: process.stdin })) {
  console.log(await client.set("card", "1").catch(String));
}
"""


def check_writes(has_strategy: bool, trial: Trial) -> str:
    cluster = Cluster(trial)
    cluster.initialize_nodes()
    arguments = ["node", "--input-type=module", "-e", APPLICATION, str(has_strategy), *(str(cluster.get_port(node_id)) for node_id in cluster.node_ids)]
    process = subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0, cwd=get_source_directory() / "examples/clients/node")
    trial.exit_stack.callback(kill_process, process)

    def write_key() -> str:
        process.stdin.write(b"\n")
        return process.stdout.readline().decode().strip()

    if (result := write_key()) != "OK":
        raise SetupError(f"before the fault: {result}")
    if not trial.is_control:
        cluster.processes[1].send_signal(signal.SIGSTOP)
        time.sleep(1)
        cluster.processes[1].send_signal(signal.SIGCONT)
    results = []
    for _ in range(3):
        time.sleep(4)
        results.append(write_key())
    if results[-1] != "OK":
        raise ViolationError(f"4, 8 and 12 s after the pause: {results}")
    return "SET succeeds"


if __name__ == "__main__":
    run_check(__doc__, {"default": partial(check_writes, False), "reconnect_strategy": partial(check_writes, True)})
