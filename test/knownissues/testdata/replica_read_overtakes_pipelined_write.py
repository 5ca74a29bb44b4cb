#!/usr/bin/env python3
"""L1: a GET returns the value of the SET ahead of it in one pipeline of a cluster client.

Trigger: the client reads from replicas. There is no fault. Control: it reads from the leader.
The two commands race on different nodes, so a run can miss the bug.
"""

import functools
import json
import subprocess

from clients_support import build_go_program, get_python_path
from harness import HOST, Cluster, Trial, ViolationError, run_check

# Each program takes ADDRESS and MODE, runs up to 200 pipelines within 20 s, and prints the [SET value, GET value] of each successful one.
PYTHON_PROGRAM = """
import contextlib, json, sys, time
import redis
from redis.cluster import LoadBalancingStrategy

strategy = LoadBalancingStrategy.ROUND_ROBIN if sys.argv[2] == "replica" else None
client = redis.RedisCluster.from_url(f"redis://{sys.argv[1]}", load_balancing_strategy=strategy)
pairs, deadline = [], time.monotonic() + 20
for value in range(1, 201):
    if time.monotonic() < deadline:
        with contextlib.suppress(redis.RedisError):
            pairs.append([value, int(client.pipeline().set("card", value).get("card").execute()[1])])
print(json.dumps(pairs))
"""
GO_PROGRAM = """
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/redis/rueidis"
)

func main() {
	options := rueidis.ClientOption{InitAddress: os.Args[1:2]}
	if os.Args[2] == "replica" {
		options.SendToReplicas = func(command rueidis.Completed) bool { return command.IsReadOnly() }
	}
	client, err := rueidis.NewClient(options)
	if err != nil {
		panic(err)
	}
	pairs, deadline := [][2]int64{}, time.Now().Add(20*time.Second)
	for value := int64(1); value <= 200 && time.Now().Before(deadline); value++ {
		results := client.DoMulti(context.Background(),
			client.B().Set().Key("card").Value(fmt.Sprint(value)).Build(), client.B().Get().Key("card").Build())
		if actual, err := results[1].AsInt64(); err == nil && results[0].Error() == nil {
			pairs = append(pairs, [2]int64{value, actual})
		}
	}
	json.NewEncoder(os.Stdout).Encode(pairs)
}
"""


def check_order(library: str, trial: Trial) -> str:
    is_python = library == "redis-py"
    program = [get_python_path(), "-c", PYTHON_PROGRAM] if is_python else [str(build_go_program(trial.directory, "replica", GO_PROGRAM))]
    cluster = Cluster(trial)
    cluster.initialize_nodes()
    cluster.require_reply("OK", "SET", "card", "0")
    arguments = [*program, f"{HOST}:{cluster.get_port(1)}", "leader" if trial.is_control else "replica"]
    pairs: list[list[int]] = json.loads(subprocess.run(arguments, stdout=subprocess.PIPE, timeout=90, check=True).stdout)
    stale_count = sum(actual < expected for expected, actual in pairs)
    description = f"in {stale_count} of {len(pairs)} pipelines, GET returned a value from before the SET"
    if stale_count:
        raise ViolationError(description)
    return description if pairs else trial.accept_refusal("every pipeline returned an error")


if __name__ == "__main__":
    run_check(__doc__, {library: functools.partial(check_order, library) for library in ("redis-py", "rueidis")})
