"""No command behind MULTI may be executed outside its transaction.

The cluster client of ioredis sends a MULTI without a pipeline to a random node, and INCR to the node of its key.
The program awaits neither before it sends EXEC. Control: the transaction is a pipeline, which goes to one node.
"""

import subprocess

from clients_support import get_source_directory
from harness import Cluster, SetupError, Trial, ViolationError, run_check

APPLICATION = """
import { Cluster } from "ioredis";
const [port, isControl] = process.argv.slice(1);
const connect = () => new Cluster([{ host: "127.0.0.1", port: Number(port) }]);
const reader = connect();
let executedCount = 0;
for (let index = 0; index < 30; index++) {
  const client = connect(), key = `counter:${index}`;
  await client.get(key);
  const results = await Promise.allSettled(isControl == "True" ? [client.multi().incr(key).exec()] : [client.multi({ pipeline: false }), client.incr(key), client.exec()]);
  client.disconnect();
  if ((await reader.get(key)) !== null && results.at(-1).value?.length !== 1) executedCount++;
}
console.log(executedCount);
process.exit();
"""


def check_transactions(trial: Trial) -> str:
    cluster = Cluster(trial, shard_count=2)
    cluster.initialize_nodes()
    result = subprocess.run(
        ["node", "--input-type=module", "-e", APPLICATION, str(cluster.get_port(1)), str(trial.is_control)],
        capture_output=True, text=True, timeout=90, check=False, cwd=get_source_directory() / "examples/clients/node",
    )
    if result.returncode != 0:
        raise SetupError(f"the application exited with status {result.returncode}: {result.stderr}")
    description = f"{int(result.stdout)} of 30 increments ran outside their transaction, expected 0"
    if int(result.stdout) > 0:
        raise ViolationError(description)
    return description


if __name__ == "__main__":
    run_check(__doc__, {"default": check_transactions})
