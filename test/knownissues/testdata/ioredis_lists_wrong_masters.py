"""SCAN and DBSIZE on each node of `cluster.nodes("master")` of ioredis must cover each shard once.

restart: the leader of shard 0 restarts while the client is idle. Control: a transfer instead of the restart.
redirect: after a transfer, the masters are listed while a write follows its MOVED, and asked after the next refresh. Control: no transfer.
The variants that end in _refreshed call refreshSlotsCache before they list the masters, and pass.
"""

from __future__ import annotations

import subprocess
from functools import partial

from clients_support import get_source_directory
from harness import Cluster, SetupError, Trial, ViolationError, kill_process, run_check

APPLICATION = """
import { once } from "node:events";
import { createInterface } from "node:readline";
import { setImmediate as yieldToLoop } from "node:timers/promises";
import { promisify } from "node:util";
import { Cluster } from "ioredis";
const [port, refreshesSlots] = process.argv.slice(1);
const cluster = new Cluster([{ host: "127.0.0.1", port: Number(port) }]);
for (let index = 0; index < 100; index++) await cluster.set(`card:${index}`, 1);
const shardCount = cluster.nodes("master").length;
for await (const writtenKey of createInterface({ input: process.stdin })) {
  let pendingWrite = writtenKey && cluster.set(writtenKey, 1).then(() => (pendingWrite = null));
  while (pendingWrite && cluster.nodes("master").length == shardCount) await yieldToLoop();
  if (refreshesSlots == "True") await promisify(cluster.refreshSlotsCache).call(cluster);
  const masters = cluster.nodes("master");
  if (masters.length > shardCount) await once(cluster, "refresh");
  const keys = new Set();
  let keyCount = 0;
  for (const master of masters) {
    for await (const page of master.scanStream()) page.forEach((key) => keys.add(key));
    keyCount += await master.dbsize();
  }
  console.log(keys.size, keyCount);
}
"""
EXPECTED_COUNTS = [100, 100]


def check_key_counts(restarts_leader: bool, refreshes_slots: bool, trial: Trial) -> str:
    cluster = Cluster(trial, shard_count=2)
    cluster.initialize_nodes()
    written_key = "" if restarts_leader else cluster.find_key(range(8192))
    arguments = ["node", "--input-type=module", "-e", APPLICATION, str(cluster.get_port(1)), str(refreshes_slots)]
    process = subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0, cwd=get_source_directory() / "examples/clients/node")
    trial.exit_stack.callback(kill_process, process)

    def count_keys() -> list[int]:
        process.stdin.write(f"{written_key}\n".encode())
        if not (line := process.stdout.readline()):
            raise SetupError(f"the application exited with status {process.wait()}")
        return [int(count) for count in line.split()]

    if (counts := count_keys()) != EXPECTED_COUNTS:
        raise SetupError(f"SCAN and DBSIZE gave {counts} before the trigger, expected {EXPECTED_COUNTS}")
    if restarts_leader and not trial.is_control:
        cluster.stop_nodes(1)
        cluster.start_nodes(1)
        cluster.wait_for_voters(1)
    if restarts_leader or not trial.is_control:
        cluster.ensure_leader(2)
    if (counts := count_keys()) != EXPECTED_COUNTS:
        raise ViolationError(f"SCAN and DBSIZE gave {counts}, expected {EXPECTED_COUNTS}")
    return f"SCAN and DBSIZE gave {counts}"


if __name__ == "__main__":
    run_check(__doc__, {
        "restart": partial(check_key_counts, True, False), "restart_refreshed": partial(check_key_counts, True, True),
        "redirect": partial(check_key_counts, False, False), "redirect_refreshed": partial(check_key_counts, False, True),
    })
