#!/usr/bin/env python3
"""L1, C26: the INCRs of one call of a stock cluster client return consecutive values during handovers.

Variants: `many_callers` has 400 of rueidis, and `pool` has pipelines of go-redis.
Trigger: `transfer` moves the leadership away and back. Control: no transfer.
"""

import itertools
import json
import subprocess
import time
from functools import partial

from clients_support import build_go_program
from harness import HOST, Cluster, SetupError, Trial, ViolationError, kill_process, run_check

DURATION_S = 40
GO_PROGRAM = """
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"
)

func main() {
	ctx, variant := context.Background(), os.Args[1]
	pooledClient := redis.NewClusterClient(&redis.ClusterOptions{Addrs: os.Args[2:]})
	client, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: os.Args[2:]})
	if err != nil {
		panic(err)
	}
	runCall := func(key string, size int) (results []func() (int64, error)) {
		if variant == "pool" {
			pipeline := pooledClient.Pipeline()
			for range size {
				results = append(results, pipeline.Incr(ctx, key).Result)
			}
			pipeline.Exec(ctx)
			return results
		}
		var commands rueidis.Commands
		for range size {
			commands = append(commands, client.B().Incr().Key(key).Build())
		}
		for _, result := range client.DoMulti(ctx, commands...) {
			results = append(results, result.AsInt64)
		}
		return results
	}
	sizes, maxInterval := []int{1, 1, 10, 10, 10, 10, 300, 300}, 40*time.Millisecond
	if variant == "many_callers" {
		sizes, maxInterval = slices.Repeat([]int{1, 1, 1, 1000}, 100), 3*time.Second
	} else if variant == "pool" {
		sizes = append(sizes, 1500)
	}
	counts, deadline := map[string]int{}, time.Now().Add(DURATION_S*time.Second)
	var mutex sync.Mutex
	var callers sync.WaitGroup
	for caller, size := range sizes {
		callers.Go(func() {
			for call := 0; time.Now().Before(deadline); call++ {
				time.Sleep(rand.N(maxInterval))
				outcome := "correct"
				for index, getResult := range runCall(fmt.Sprint(caller, ":", call), size) {
					if value, err := getResult(); err != nil {
						outcome = fmt.Sprintf("%.25s", regexp.MustCompile("[0-9]+").ReplaceAllString(err.Error(), "N"))
					} else if value != int64(index+1) && outcome == "correct" {
						outcome = "reordered"
					}
				}
				mutex.Lock()
				counts[outcome]++
				mutex.Unlock()
			}
		})
	}
	callers.Wait()
	json.NewEncoder(os.Stdout).Encode(counts)
}
""".replace("DURATION_S", str(DURATION_S))


def run_scenario(variant: str, intervals_s: list[float], trial: Trial) -> str:
    program = build_go_program(trial.directory, "calls", GO_PROGRAM)
    cluster = Cluster(trial)
    cluster.initialize_nodes()
    process = subprocess.Popen([program, variant, f"{HOST}:{cluster.get_port(1)}"], stdout=subprocess.PIPE)
    trial.exit_stack.callback(kill_process, process)
    transfer_count, deadline, intervals = 0, time.monotonic() + DURATION_S, itertools.cycle(intervals_s)
    while time.monotonic() < deadline and not trial.is_control:
        time.sleep(next(intervals))
        transfer_count += cluster.transfer_leadership(2 - transfer_count % 2)
    counts = json.loads(process.communicate(timeout=DURATION_S + 30)[0])
    description = f"expected consecutive values from each call, actual {counts} with {transfer_count} transfers"
    if "correct" not in counts:
        raise SetupError(description)
    if len(counts) > 1:
        raise ViolationError(description)
    return description


if __name__ == "__main__":
    variants = {"many_callers": [0.2, 0.5, 0.8], "pool": [4, 0]}
    run_check(__doc__, {name: partial(run_scenario, name, intervals_s) for name, intervals_s in variants.items()})
