#!/usr/bin/env python3
"""L1: the writes of one rueidis call take effect in their order.

Each client sends one call of DEBITs that are marked with ToRetryable.
Trigger: the leader stops before the calls, so the slot map changes while rueidis retries them. Control: it keeps running.
"""

import json
import subprocess

from clients_support import build_go_program
from harness import HOST, Cluster, SetupError, Trial, ViolationError, kill_process, run_check

GO_PROGRAM = """
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"

	"github.com/redis/rueidis"
)

func main() {
	const size = 20000
	ctx, clients := context.Background(), make([]rueidis.Client, 20)
	for index := range clients {
		client, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: os.Args[1:]})
		if err == nil {
			err = client.Do(ctx, client.B().Set().Key(fmt.Sprint("card:", index)).Value(fmt.Sprint(size)).Build()).Error()
		}
		if err != nil {
			panic(err)
		}
		clients[index] = client
	}
	fmt.Println("ready")
	fmt.Scanln()
	counts := map[string]int{"correct": 0, "reordered": 0}
	for clientIndex, client := range clients {
		var commands rueidis.Commands
		for index := range size {
			debit := client.B().Arbitrary("DEBIT").Keys(fmt.Sprint("card:", clientIndex)).Args("1", fmt.Sprint(clientIndex, ":", index))
			commands = append(commands, debit.Build().ToRetryable())
		}
		for index, result := range client.DoMulti(ctx, commands...) {
			if decision, err := result.AsIntSlice(); err != nil {
				counts["error"]++
				break
			} else if decision[1] != int64(size-index-1) {
				counts["reordered"]++
			} else {
				counts["correct"]++
			}
		}
		if counts["reordered"] > 0 {
			break
		}
	}
	json.NewEncoder(os.Stdout).Encode(counts)
}
"""


def run_scenario(trial: Trial) -> str:
    program = build_go_program(trial.directory, "calls", GO_PROGRAM)
    cluster = Cluster(trial)
    cluster.initialize_nodes()
    addresses = [f"{HOST}:{cluster.get_port(node_id)}" for node_id in cluster.node_ids]
    process = subprocess.Popen([program, *addresses], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    trial.exit_stack.callback(kill_process, process)
    assert process.stdout
    process.stdout.readline()
    if not trial.is_control:
        cluster.stop_nodes(1)
    counts = json.loads(process.communicate(b"\n", timeout=90)[0])
    description = f"expected consecutive balances from each call, actual {counts}"
    if counts["reordered"]:
        raise ViolationError(description)
    if not counts["correct"]:
        raise SetupError(description)
    return description


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario}, trial_count=8)
