#!/usr/bin/env python3
"""L1: each GET of a go-redis pipeline that reads keys and then deletes them returns its value, or the pipeline an error.

The client's map names a deposed leader, which redirects it to a guessed peer.
Trigger: the replies of that connection stall beyond the client's read timeout. Control: no stall.
"""

import subprocess
import time

from clients_support import build_go_program
from harness import BACKEND_HOST, HOST, Cluster, Connection, SetupError, Trial, ViolationError, kill_process, run_check

KEY_COUNT = 50_000
STALL_OFFSET, STALL_DURATION_S = 1_400_000, 6
GO_PROGRAM = """
package main

import (
	"context"
	"fmt"
	"os"

	"github.com/redis/go-redis/v9"
)

func main() {
	ctx, client := context.Background(), redis.NewClusterClient(&redis.ClusterOptions{Addrs: os.Args[1:]})
	client.Get(ctx, "card:0")
	pipeline := client.Pipeline()
	for _, name := range []string{"GET", "DEL"} {
		for index := range KEY_COUNT {
			pipeline.Do(ctx, name, fmt.Sprint("card:", index))
		}
	}
	fmt.Println("ready")
	fmt.Scanln()
	results, _ := pipeline.Exec(ctx)
	missingCount := 0
	for _, result := range results {
		if result.Err() == redis.Nil {
			missingCount++
		}
	}
	fmt.Println(missingCount)
}
""".replace("KEY_COUNT", str(KEY_COUNT))


def run_scenario(trial: Trial) -> str:
    redirect_size = 0

    def stall_redirects(data: bytes) -> bytes:
        nonlocal redirect_size
        if b"-MOVED" in data and redirect_size < STALL_OFFSET:
            redirect_size += len(data)
            if redirect_size >= STALL_OFFSET and not trial.is_control:
                time.sleep(STALL_DURATION_S)
        return data

    program = build_go_program(trial.directory, "pipeline", GO_PROGRAM)
    cluster = Cluster(trial, f"--listen-host={BACKEND_HOST}")
    for node_id in cluster.node_ids:
        trial.start_proxy(cluster.get_port(node_id), stall_redirects)
        trial.start_proxy(cluster.get_port(node_id, "peer"))
        trial.start_proxy(cluster.get_port(node_id, "admin"))
    cluster.initialize_nodes()
    with Connection(cluster.get_port(1), 20) as connection:
        if connection.execute_pipeline([["SET", f"card:{index}", "100"] for index in range(KEY_COUNT)]).count("OK") != KEY_COUNT:
            raise SetupError("a SET was refused")
    process = subprocess.Popen([program, f"{HOST}:{cluster.get_port(1)}"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    trial.exit_stack.callback(kill_process, process)
    if process.stdout is None or process.stdout.readline() != b"ready\n":
        raise SetupError("the client did not start")
    cluster.run_command("fault", "isolate", "--node=1")
    cluster.require_reply("OK", "SET", "probe", "1", node_ids=[2, 3])
    if missing_count := int(process.communicate(b"\n", timeout=60)[0]):
        raise ViolationError(f"{missing_count} of {KEY_COUNT} reads executed after the deletion of their key")
    return "no read executed after the deletion of its key"


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario}, trial_count=3)
