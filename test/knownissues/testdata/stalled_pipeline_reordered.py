#!/usr/bin/env python3
"""L1: each GET of a pipeline that deletes keys and then reads them returns nil, unless it or its DEL fails.

The client's map names the former leader, which redirects the pipeline to the present one.
Trigger: the later replies of that connection stall beyond the client's timeout, and the leader changes again meanwhile.
Control: no stall.
"""

import subprocess
import threading
from functools import partial

from clients_support import build_go_program
from harness import BACKEND_HOST, HOST, Cluster, Connection, SetupError, Trial, ViolationError, kill_process, run_check, wait_until

KEY_COUNT = 1000
GO_PROGRAM = """
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"
)

func main() {
	ctx, addresses, staleCount := context.Background(), os.Args[2:], 0
	const keyCount = KEY_COUNT
	pooledClient := redis.NewClusterClient(&redis.ClusterOptions{Addrs: addresses})
	pooledClient.Get(ctx, "card:0")
	client, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: addresses, AlwaysPipelining: true})
	if err != nil {
		panic(err)
	}
	pipeline, commands := pooledClient.Pipeline(), rueidis.Commands{}
	for _, name := range []string{"DEL", "GET"} {
		for index := range keyCount {
			key := fmt.Sprint("card:", index)
			pipeline.Do(ctx, name, key)
			if name == "DEL" {
				commands = append(commands, client.B().Del().Key(key).Build())
			} else {
				commands = append(commands, client.B().Get().Key(key).Build())
			}
		}
	}
	fmt.Println("ready")
	fmt.Scanln()
	if os.Args[1] == "rueidis" {
		results := client.DoMulti(ctx, commands...)
		for index, result := range results[keyCount:] {
			if results[index].Error() == nil && result.Error() == nil {
				staleCount++
			}
		}
	} else {
		go func() {
			for range time.Tick(time.Second) {
				pooledClient.Get(ctx, "probe") // Its MOVED reloads the slot map.
			}
		}()
		results, _ := pipeline.Exec(ctx)
		for index, result := range results[keyCount:] {
			if results[index].Err() == nil && result.Err() == nil {
				staleCount++
			}
		}
	}
	fmt.Println(staleCount)
}
""".replace("KEY_COUNT", str(KEY_COUNT))


def run_scenario(library: str, trial: Trial) -> str:
    redirect_count = 0
    stalled_threads: set[threading.Thread] = set()

    def stall_redirects(data: bytes) -> bytes:
        """Forward the first KEY_COUNT redirects, and nothing more on their connection."""
        nonlocal redirect_count
        if threading.current_thread() in stalled_threads:
            return b""
        if stalled_threads:
            return data
        parts, remaining_count = data.split(b"-MOVED"), KEY_COUNT - redirect_count
        redirect_count += len(parts) - 1
        if trial.is_control or redirect_count <= KEY_COUNT:
            return data
        stalled_threads.add(threading.current_thread())
        return b"-MOVED".join(parts[: remaining_count + 1])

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
    process = subprocess.Popen([program, library, f"{HOST}:{cluster.get_port(1)}"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    trial.exit_stack.callback(kill_process, process)
    if process.stdin is None or process.stdout is None or process.stdout.readline() != b"ready\n":
        raise SetupError("the client did not start")
    cluster.ensure_leader(2)
    process.stdin.write(b"\n")
    if not wait_until(lambda: redirect_count > KEY_COUNT):
        raise SetupError(f"expected over {KEY_COUNT} redirects, actual {redirect_count}")
    cluster.ensure_leader(3)
    if stale_count := int(process.communicate(timeout=60)[0]):
        raise ViolationError(f"{stale_count} of {KEY_COUNT} reads executed before the deletion of their key")
    return "no read executed before the deletion of its key"


if __name__ == "__main__":
    run_check(__doc__, {library: partial(run_scenario, library) for library in ("go-redis", "rueidis")}, trial_count=3)
