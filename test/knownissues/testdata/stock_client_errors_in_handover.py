#!/usr/bin/env python3
"""C26: a handover shows a stock cluster client only a short delay and MOVED.

Five libraries with default options, 16 concurrent workers each, send single INCRs and await every reply.
Trigger: `transfer` alternates the leadership between two nodes, at the intervals of the variant. Control: no transfer.
"""

import json
import os
import subprocess
import time
from functools import partial

from clients_support import build_go_program, get_source_directory
from harness import HOST, Cluster, Trial, ViolationError, kill_process, run_check

GO_PROGRAM = """
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"
)

func main() {
	ctx := context.Background()
	var incrementKey func(key string) (int64, error)
	if os.Args[1] == "go-redis" {
		client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: os.Args[2:]})
		incrementKey = func(key string) (int64, error) { return client.Incr(ctx, key).Result() }
	} else {
		client, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: os.Args[2:], DisableCache: true})
		if err != nil {
			panic(err)
		}
		incrementKey = func(key string) (int64, error) { return client.Do(ctx, client.B().Incr().Key(key).Build()).AsInt64() }
	}
	var mutex sync.Mutex
	var workers sync.WaitGroup
	counts, deadline := map[string]int{}, time.Now().Add(30*time.Second)
	for index := range 16 {
		workers.Go(func() {
			for previous := int64(0); time.Now().Before(deadline); time.Sleep(rand.N(40 * time.Millisecond)) {
				startTime, outcome := time.Now(), "correct"
				value, err := incrementKey(fmt.Sprint(os.Args[1], index))
				if err != nil {
					outcome, value = fmt.Sprintf("%.20s", err), previous
				} else if value != previous+1 {
					outcome = "wrong value"
				}
				previous = value
				mutex.Lock()
				counts[outcome]++
				counts["max_ms"] = max(counts["max_ms"], int(time.Since(startTime).Milliseconds()))
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	json.NewEncoder(os.Stdout).Encode(counts)
}
"""
NODE_PROGRAM = """
const [library, ...addresses] = process.argv.slice(1), { setTimeout: sleep } = require("node:timers/promises");
(async () => {
  const client = library == "ioredis" ? new (require("ioredis").Cluster)(addresses)
    : require("@redis/client").createCluster({ rootNodes: addresses.map((address) => ({ url: `redis://${address}` })) });
  client.on("error", () => {});
  if (library != "ioredis") await client.connect();
  const counts = { max_ms: 0 }, deadline = Date.now() + 30000;
  await Promise.all(Array.from({ length: 16 }, async (_, index) => {
    for (let previous = 0; Date.now() < deadline; await sleep(Math.random() * 40)) {
      const startTime = Date.now(), expected = previous + 1;
      const outcome = await client.incr(library + index).then((value) => (previous = value) == expected ? "correct" : "wrong value", (error) => String(error).slice(0, 30));
      counts[outcome] = (counts[outcome] ?? 0) + 1;
      counts.max_ms = Math.max(counts.max_ms, Date.now() - startTime);
    }
  }));
  console.log(JSON.stringify(counts));
  process.exit();
})();
"""
PYTHON_PROGRAM = """
import collections, concurrent.futures, json, random, sys, time, redis
client = redis.RedisCluster.from_url("redis://" + sys.argv[2])
deadline, results = time.monotonic() + 30, []
def run_worker(index):
    previous = 0
    while (start_time := time.monotonic()) < deadline:
        try:
            value = client.incr(f"redis-py{index}")
            outcome, previous = "correct" if value == previous + 1 else "wrong value", value
        except Exception as error:
            outcome = repr(error)[:30]
        results.append((outcome, int(1000 * (time.monotonic() - start_time))))
        time.sleep(random.uniform(0, 0.04))
list(concurrent.futures.ThreadPoolExecutor(16).map(run_worker, range(16)))
print(json.dumps({**collections.Counter(outcome for outcome, _ in results), "max_ms": max(duration for _, duration in results)}))
"""


def run_scenario(intervals_s: list[float], trial: Trial) -> str:
    go_program, node_program = [str(build_go_program(trial.directory, "increments", GO_PROGRAM))], ["node", "-e", NODE_PROGRAM]
    programs = {
        "go-redis": go_program, "rueidis": go_program, "ioredis": node_program, "node-redis": node_program,
        "redis-py": [os.environ["LEASEKV_TEST_PYTHON"], "-c", PYTHON_PROGRAM],
    }
    cluster = Cluster(trial)
    cluster.initialize_nodes()
    addresses = [f"{HOST}:{cluster.get_port(node_id)}" for node_id in cluster.node_ids]
    processes = {}
    for library, program in programs.items():
        processes[library] = subprocess.Popen([*program, library, *addresses], stdout=subprocess.PIPE, cwd=get_source_directory() / "examples/clients/node")
        trial.exit_stack.callback(kill_process, processes[library])
    time.sleep(4)
    transfer_count, deadline = 0, time.monotonic() + 24
    while time.monotonic() < deadline and not trial.is_control:
        cluster.ensure_leader(2 - transfer_count % 2)
        time.sleep(intervals_s[transfer_count % len(intervals_s)])
        transfer_count += 1
    counts = {library: json.loads(process.communicate(timeout=60)[0]) for library, process in processes.items()}
    description = f"expected no error in {transfer_count} transfers, actual {counts}"
    if any(set(outcomes) != {"correct", "max_ms"} for outcomes in counts.values()):
        raise ViolationError(description)
    return description


if __name__ == "__main__":
    run_check(__doc__, {"short": partial(run_scenario, [0.5, 4, 1.2]), "medium": partial(run_scenario, [2.2, 2.7, 3.3]), "long": partial(run_scenario, [5.5])})
