#!/usr/bin/env python3
"""L1, C26: the INCRs of one rueidis call return consecutive values after a handover.

Node 1 redirects a GET to node 2, and the leadership returns to node 1.
Variants: in `order`, node 2 then redirects a long call. In `large_cluster`, rueidis knows 320 addresses, which are aliases
of one node, and therefore delays its refreshes as in a cluster of that size.
Trigger: the network delays the GET, so that node 2 redirects it back. Control: no delay.
"""

import itertools
import json
import subprocess
import threading
import time
from functools import partial

from clients_support import build_go_program
from harness import BACKEND_HOST, Cluster, Trial, ViolationError, kill_process, run_check

CALL_SIZE = 100_000
GO_PROGRAM = """
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/redis/rueidis"
)

func main() {
	ctx, clients, size := context.Background(), make([]rueidis.Client, 1), CALL_SIZE
	if os.Args[1] == "large_cluster" {
		clients, size = make([]rueidis.Client, 12), 1
	}
	for index := range clients {
		var err error
		options := rueidis.ClientOption{InitAddress: os.Args[2:], ReadBufferEachConn: 4096, WriteBufferEachConn: 32768, RingScaleEachConn: 4}
		if clients[index], err = rueidis.NewClient(options); err != nil {
			panic(err)
		}
	}
	fmt.Println("ready")
	fmt.Scanln()
	for _, client := range clients {
		go client.Do(ctx, client.B().Get().Key("delayed").Build())
	}
	fmt.Scanln()
	counts := map[string]int{}
	for clientIndex, client := range clients {
		var commands rueidis.Commands
		for range size {
			commands = append(commands, client.B().Incr().Key(fmt.Sprint("card:", clientIndex)).Build())
		}
		for index, result := range client.DoMulti(ctx, commands...) {
			if value, err := result.AsInt64(); errors.Is(err, rueidis.ErrClosing) {
				counts[err.Error()]++
			} else if err == nil && value != int64(index+1) {
				counts["reordered"]++
			}
		}
	}
	json.NewEncoder(os.Stdout).Encode(counts)
}
""".replace("CALL_SIZE", str(CALL_SIZE))


def run_scenario(variant: str, address_count: int, interval_s: float, trial: Trial) -> str:
    program = build_go_program(trial.directory, "calls", GO_PROGRAM)
    cluster = Cluster(trial, f"--listen-host={BACKEND_HOST}")
    has_delay_ended, redirect_count = threading.Event(), 0

    def delay_read(data: bytes) -> bytes:
        nonlocal redirect_count
        if b"delayed" in data and not trial.is_control:
            has_delay_ended.wait(8)
            time.sleep(0.005)
        elif b"-MOVED" in data:
            redirect_count += data.count(b"\n")
            if redirect_count >= CALL_SIZE and not has_delay_ended.is_set():
                time.sleep(0.1)  # The client parses the earlier redirects.
                has_delay_ended.set()
        return data

    for endpoint in itertools.product(cluster.node_ids, ("client", "peer", "admin")):
        trial.start_proxy(cluster.get_port(*endpoint), delay_read if endpoint == (2, "client") else bytes)
    cluster.initialize_nodes()
    addresses = [f"{BACKEND_HOST}:{'0' * index}{cluster.get_port(3)}" for index in range(address_count)]
    process = subprocess.Popen([program, variant, *addresses], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    trial.exit_stack.callback(kill_process, process)
    assert process.stdin and process.stdout
    process.stdout.readline()
    cluster.ensure_leader(2)
    process.stdin.write(b"\n")
    time.sleep(interval_s)
    cluster.ensure_leader(1)
    if variant == "large_cluster":
        time.sleep(0.3)
        has_delay_ended.set()
        time.sleep(5.2)  # rueidis closes a replaced connection after 5 s.
    counts = json.loads(process.communicate(b"\n", timeout=30)[0])
    description = f"expected no INCR out of order or on a closed connection, actual {counts}"
    if counts:
        raise ViolationError(description)
    return description


if __name__ == "__main__":
    variants = {"order": (1, 2.5), "large_cluster": (320, 0.1)}
    run_check(__doc__, {name: partial(run_scenario, name, *parameters) for name, parameters in variants.items()}, trial_count=5)
