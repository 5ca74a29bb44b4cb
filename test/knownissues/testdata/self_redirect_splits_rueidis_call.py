#!/usr/bin/env python3
"""L1: the INCRs of one rueidis DoMulti call return consecutive values, or an error.

The leadership moves from node 1 to node 2 and back, and node 2 redirects a short call and a long one.
Trigger: the network delays the long call's redirects until node 1 redirects the short call to itself. Control: no delay.
"""

import itertools
import subprocess
import threading
import time

from clients_support import build_go_program
from harness import BACKEND_HOST, HOST, Cluster, Trial, ViolationError, kill_process, run_check

CALL_SIZE = 50_000
GO_PROGRAM = """
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/redis/rueidis"
)

func main() {
	client, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: os.Args[1:]})
	if err != nil {
		panic(err)
	}
	runCall := func(key string, size int) (reorderedCount int) {
		var commands rueidis.Commands
		for range size {
			commands = append(commands, client.B().Incr().Key("{card}"+key).Build())
		}
		for index, result := range client.DoMulti(context.Background(), commands...) {
			if value, err := result.AsInt64(); err != nil {
				return 0
			} else if value != int64(index+1) {
				reorderedCount++
			}
		}
		return reorderedCount
	}
	for _, key := range []string{"first", "second"} {
		fmt.Println(runCall(key, 2))
		fmt.Scanln()
	}
	go runCall("short", 2)
	time.Sleep(20 * time.Millisecond)
	fmt.Println(runCall("long", CALL_SIZE))
}
""".replace("CALL_SIZE", str(CALL_SIZE))


def run_scenario(trial: Trial) -> str:
    program = build_go_program(trial.directory, "calls", GO_PROGRAM)
    cluster = Cluster(trial, f"--listen-host={BACKEND_HOST}")
    redirect_suffix = f" {HOST}:{cluster.get_port(1)}\r\n".encode()
    has_self_redirect, has_all_redirects = threading.Event(), threading.Event()
    reply_count = 0

    def delay_self_redirect(data: bytes) -> bytes:
        if redirect_suffix in data and not has_self_redirect.is_set():
            has_self_redirect.set()
            has_all_redirects.wait(2)
            time.sleep(0.002)
        return data

    def delay_redirects(data: bytes) -> bytes:
        nonlocal reply_count
        if redirect_suffix in data:
            has_self_redirect.wait(3 if reply_count else 0.1)
            reply_count += data.count(b"\n")
            if reply_count >= CALL_SIZE:
                time.sleep(0.05)
                has_all_redirects.set()
        return data

    delays = {} if trial.is_control else {(1, "client"): delay_self_redirect, (2, "client"): delay_redirects}
    for endpoint in itertools.product(cluster.node_ids, ("client", "peer", "admin")):
        trial.start_proxy(cluster.get_port(*endpoint), delays.get(endpoint, bytes))
    cluster.initialize_nodes()
    process = subprocess.Popen([program, f"{HOST}:{cluster.get_port(1)}"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    trial.exit_stack.callback(kill_process, process)
    assert process.stdin and process.stdout
    for node_id in (2, 1):
        process.stdout.readline()
        cluster.ensure_leader(node_id)
        process.stdin.write(b"\n")
    reordered_count = int(process.communicate(timeout=30)[0])
    description = f"INCRs out of order: expected 0, actual {reordered_count} of {CALL_SIZE}"
    if reordered_count:
        raise ViolationError(description)
    return description


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario}, trial_count=20)
