#!/usr/bin/env python3
"""N2: writes continue when a leader hands over.

A rueidis client is idle between two INCRs.
Trigger: the leader stops in between. Control: it only hands over.
"""

import subprocess

from clients_support import build_go_program
from harness import HOST, Cluster, SetupError, Trial, ViolationError, kill_process, run_check

GO_PROGRAM = """
package main

import (
	"context"
	"fmt"
	"os"

	"github.com/redis/rueidis"
)

func main() {
	client, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: os.Args[1:]})
	if err != nil {
		panic(err)
	}
	for range 2 {
		fmt.Println(client.Do(context.Background(), client.B().Incr().Key("card").Build()).AsInt64())
		fmt.Scanln()
	}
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
    if (first_reply := process.stdout.readline()) != b"1 <nil>\n":
        raise SetupError(f"expected 1 from the first INCR, actual {first_reply!r}")
    if trial.is_control:
        cluster.ensure_leader(2)
    else:
        cluster.stop_nodes(1)
    reply = process.communicate(b"\n", timeout=60)[0].decode().strip()
    description = f"expected 2 from the second INCR, actual {reply}"
    if reply != "2 <nil>":
        raise ViolationError(description)
    return description


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
