"""Under a constant rate of payments, the go-redis example must recover from the loss of a machine that leads 13 shards.

It uses 468 ports, and therefore its own network namespace. The calls that are due two to three election timeouts after the fault must succeed.
"""

from __future__ import annotations

import json
import os
import subprocess
import sys
import time
from functools import partial

from clients_support import LocalCluster, build_go_program
from harness import HOST, SetupError, Trial, ViolationError, kill_process, run_check

PAYMENTS_PER_SECOND = 3000
# The machine then leads 13 shards, as with 64 shards on five machines.
SHARD_COUNT = 39
INTERVAL_S = 5
MAX_FAILED_SHARE = 0.01

APPLICATION = """
package main

import (
	"context"
	"encoding/json"
	"log"
	"os"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/bellhaven-pay/leasekv/examples/clients"
)

func main() {
	var store interface {
		Get(context.Context, string) (string, error)
		Debit(context.Context, string, int64, string) (clients.Decision, error)
	}
	var err error
	if os.Args[1] == "go-redis" {
		store = clients.NewGoRedisStore(os.Args[3:])
	} else if store, err = clients.NewRueidisStore(os.Args[3:]); err != nil {
		log.Fatal(err)
	}
	rate, _ := strconv.Atoi(os.Args[2])
	var intervals [8]struct{ FailedReads, FailedDebits, CPUSeconds int64 }
	var mutex sync.Mutex
	var calls sync.WaitGroup
	startCall := func(deadline time.Time, failedCount *int64, runCall func(context.Context) error) {
		calls.Go(func() {
			ctx, cancel := context.WithDeadline(context.Background(), deadline)
			defer cancel()
			if runCall(ctx) != nil {
				mutex.Lock()
				*failedCount++
				mutex.Unlock()
			}
		})
	}
	// Opens the connections.
	for index := range 500 {
		store.Get(context.Background(), "card:"+strconv.Itoa(index))
		store.Debit(context.Background(), "card:"+strconv.Itoa(500+index), 1, "first")
	}
	os.Stdout.WriteString("ready\\n")
	startTime := time.Now()
	for index := range len(intervals) * 5 * rate {
		dueTime := startTime.Add(time.Duration(index) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(dueTime))
		interval := &intervals[index/(5*rate)]
		startCall(dueTime.Add(2*time.Second), &interval.FailedReads, func(ctx context.Context) error { _, err := store.Get(ctx, "card:"+strconv.Itoa(index%500)); return err })
		startCall(dueTime.Add(20*time.Second), &interval.FailedDebits, func(ctx context.Context) error { _, err := store.Debit(ctx, "card:"+strconv.Itoa(500+index%500), 1, strconv.Itoa(index)); return err })
		if (index+1)%(5*rate) == 0 {
			var usage syscall.Rusage
			syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
			interval.CPUSeconds = (usage.Utime.Nano() + usage.Stime.Nano()) / 1e9
		}
	}
	calls.Wait()
	json.NewEncoder(os.Stdout).Encode(intervals)
}
"""


def check_recovery(library: str, fault: str, trial: Trial) -> str:
    program_path = build_go_program(trial.directory, "payments", APPLICATION)
    cluster = LocalCluster(trial, f"--shards={SHARD_COUNT}", "--replicas=3")
    for index in range(1000):
        if (reply := cluster.execute_command("SET", f"card:{index}", "1000000")) != "OK":
            raise SetupError(f"SET returned {reply}, expected OK")
    arguments = [str(program_path), library, str(PAYMENTS_PER_SECOND), *(f"{HOST}:{p}" for p in cluster.list_ports())]
    process = subprocess.Popen(arguments, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env={**os.environ, "GOMAXPROCS": "4"})
    trial.exit_stack.callback(kill_process, process)
    process.stdout.readline()
    time.sleep(2 * INTERVAL_S + 1)
    if not trial.is_control:
        cluster.run_command("fault", *fault.split(), "--machine=m1")
    intervals: list[dict[str, int]] = json.loads(process.stdout.readline())
    columns = {name: [interval[name] for interval in intervals] for name in intervals[0]}
    failed_shares = [(interval["FailedReads"] + interval["FailedDebits"]) / (2 * INTERVAL_S * PAYMENTS_PER_SECOND) for interval in intervals]
    description = f"{INTERVAL_S * PAYMENTS_PER_SECOND} reads and as many debits in each {INTERVAL_S} s: {columns}"
    if failed_shares[-1] > MAX_FAILED_SHARE:
        raise ViolationError(description)
    return description


if __name__ == "__main__":
    if "HAS_NETWORK_NAMESPACE" not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", *sys.orig_argv], {**os.environ, "HAS_NETWORK_NAMESPACE": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    run_check(__doc__, {"pause": partial(check_recovery, "go-redis", "pause"), "kill": partial(check_recovery, "go-redis", "kill --hold")})
