#!/usr/bin/env python3
"""L1: commands that a client sends in order on one connection take effect in that order.

Two ioredis cluster clients with default options each send 5,000 INCRs of one key, one in each iteration of the event loop, without awaiting the replies, repeatedly.
In the variant `unrecognized`, node-redis sends them all at once, on connections without a handshake.
Trigger: `transfer` moves the leadership every 0 to 0.7 s. Control: no transfer.
"""

import json
import random
import subprocess
import time
from functools import partial

from clients_support import get_source_directory
from harness import HOST, Cluster, SetupError, Trial, ViolationError, kill_process, run_check

PROGRAM = """
import { setImmediate as yieldToLoop, setTimeout as sleep } from "node:timers/promises";
import { createCluster } from "@redis/client";
import { Cluster } from "ioredis";
const [library, ...addresses] = process.argv.slice(1);
const rootNodes = addresses.map((address) => ({ url: `redis://${address}` }));
const counts = { correct: 0, error: 0, reordered: 0 }, deadline = Date.now() + 30000;
let keyCount = 0;
await Promise.all(Array.from({ length: 2 }, async () => {
  const client = library == "ioredis" ? new Cluster(addresses) : createCluster({ rootNodes, RESP: 2, defaults: { disableClientInfo: true } });
  client.on("error", () => {});
  if (library != "ioredis") await client.connect();
  await client.get("counter");
  while (Date.now() < deadline && counts.reordered == 0) {
    const key = `counter:${keyCount++}`;
    const calls = [];
    for (; calls.length < 5000; library == "ioredis" && await yieldToLoop()) calls.push(client.incr(key).then((value) => ({ value }), (reason) => ({ reason })));
    const results = await Promise.all(calls);
    if (results.some((result) => result.reason)) counts.error++;
    else counts[results.every((result, index) => result.value == index + 1) ? "correct" : "reordered"]++;
    await sleep(5);
  }
}));
console.log(JSON.stringify(counts));
process.exit();
"""


def run_scenario(library: str, trial: Trial) -> str:
    cluster = Cluster(trial)
    cluster.initialize_nodes()
    addresses = [f"{HOST}:{cluster.get_port(node_id)}" for node_id in cluster.node_ids]
    process = subprocess.Popen(["node", "--input-type=module", "-e", PROGRAM, library, *addresses], stdout=subprocess.PIPE, cwd=get_source_directory() / "examples/clients/node")
    trial.exit_stack.callback(kill_process, process)
    transfer_count = 0
    while process.poll() is None and not trial.is_control:
        time.sleep(random.choice([0, 0.1, 0.5, 0.7]))
        transfer_count += cluster.transfer_leadership(2 - transfer_count % 2)
    counts = json.loads(process.communicate(timeout=60)[0])
    description = f"expected the replies 1 to 5000 or an error from each batch, actual {counts} with {transfer_count} transfers"
    if counts["reordered"]:
        raise ViolationError(description)
    if not counts["correct"]:
        raise SetupError(description)
    return description


if __name__ == "__main__":
    run_check(__doc__, {"default": partial(run_scenario, "ioredis"), "unrecognized": partial(run_scenario, "node-redis")}, trial_count=4)
