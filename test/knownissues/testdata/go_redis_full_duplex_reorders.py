#!/usr/bin/env python3
"""L1: the debits that one goroutine submits to the FullDuplex autopipeline of go-redis execute in their order.

Trigger: the leadership moves before each batch, so that every debit gets MOVED. Control: the leader stays.
The resends race with each other, so a run can miss the bug.
"""

import json
import subprocess

from clients_support import build_go_program
from harness import HOST, Cluster, Trial, ViolationError, kill_process, run_check

BATCH_COUNT = 6
GO_PROGRAM = """
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/redis/go-redis/v9"
)

func main() {
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: os.Args[1:], ReadTimeout: 20 * time.Second})
	pipeline, err := client.AsyncAutoPipelineWithOptions(&redis.AutoPipelineOptions{FullDuplex: true})
	if err != nil {
		panic(err)
	}
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		debits, balances := make([]*redis.Cmd, 100), []int64{}
		for index := range debits {
			debits[index] = pipeline.FCall(context.Background(), "debit", []string{"card"}, 1, fmt.Sprint(input.Text(), ":", index))
		}
		for _, debit := range debits {
			if decision, err := debit.Int64Slice(); err == nil {
				balances = append(balances, decision[1])
			}
		}
		json.NewEncoder(os.Stdout).Encode(balances)
	}
}
"""


def check_order(trial: Trial) -> str:
    program = build_go_program(trial.directory, "duplex", GO_PROGRAM)
    cluster = Cluster(trial)
    cluster.initialize_nodes()
    cluster.require_reply("OK", "SET", "card", "1000")
    addresses = [f"{HOST}:{cluster.get_port(node_id)}" for node_id in cluster.node_ids]
    process = subprocess.Popen([program, *addresses], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    trial.exit_stack.callback(kill_process, process)
    assert process.stdin and process.stdout
    reply_count = 0
    for batch_index in range(BATCH_COUNT):
        if not trial.is_control:
            cluster.transfer_leadership(cluster.node_ids[batch_index % len(cluster.node_ids)])
        process.stdin.write(f"{batch_index}\n".encode())
        balances: list[int] = json.loads(process.stdout.readline())
        reply_count += len(balances)
        for balance, next_balance in zip(balances, balances[1:]):
            if next_balance > balance:
                raise ViolationError(f"in batch {batch_index}, a debit returned {balance} and a later one {next_balance}")
    description = f"{reply_count} debits of {BATCH_COUNT} batches returned decreasing balances"
    return description if reply_count else trial.accept_refusal("every debit returned an error")


if __name__ == "__main__":
    run_check(__doc__, {"default": check_order})
