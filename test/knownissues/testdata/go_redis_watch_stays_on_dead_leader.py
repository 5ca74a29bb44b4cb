"""A ClusterClient of go-redis that sends only Watch must find the successor of a dead leader.

Control: the client has a ClusterStateReloadInterval of 1 s instead of 60 s.
"""

from __future__ import annotations

import signal
import subprocess
from collections import Counter

from clients_support import build_go_program
from harness import (
    HOST,
    Cluster,
    SetupError,
    Trial,
    ViolationError,
    kill_process,
    run_check,
)

RECOVERY_TIMEOUT_S = 8
GO_PROGRAM = """
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/redis/go-redis/v9"
)

func main() {
	ctx, options := context.Background(), &redis.ClusterOptions{Addrs: os.Args[2:]}
	if os.Args[1] == "True" {
		options.ClusterStateReloadInterval = time.Second
	}
	client := redis.NewClusterClient(options)
	incrementCounter := func(transaction *redis.Tx) error {
		_, err := transaction.TxPipelined(ctx, func(pipeline redis.Pipeliner) error { return pipeline.Incr(ctx, "counter").Err() })
		return err
	}
	fmt.Println(client.Watch(ctx, incrementCounter, "counter"))
	fmt.Scanln()
	for {
		err := client.Watch(ctx, incrementCounter, "counter")
		if err == nil {
			return
		}
		fmt.Println(err)
		time.Sleep(100 * time.Millisecond)
	}
}
"""


def check_transactions(trial: Trial) -> str:
    program = build_go_program(trial.directory, "watch", GO_PROGRAM)
    cluster = Cluster(trial, "--profile=fixed-1s")
    cluster.initialize_nodes()
    cluster.ensure_leader(1)
    arguments = [str(program), str(trial.is_control), *(f"{HOST}:{cluster.get_port(node_id)}" for node_id in cluster.node_ids)]
    process = subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0)
    trial.exit_stack.callback(kill_process, process)
    assert process.stdout
    if (result := process.stdout.readline()) != b"<nil>\n":
        raise SetupError(f"the transaction before the fault returned {result!r}")
    cluster.stop_nodes(1, stop_signal=signal.SIGKILL)
    cluster.require_reply("OK", "SET", "other", "0")
    try:
        errors = process.communicate(b"\n", RECOVERY_TIMEOUT_S)[0].splitlines()
    except subprocess.TimeoutExpired as expiry:
        error_counts = Counter((expiry.output or b"").decode().splitlines())
        raise ViolationError(f"no transaction has executed within {RECOVERY_TIMEOUT_S} s of the failover; errors: {dict(error_counts)}") from None
    if process.returncode != 0:
        raise SetupError(f"the application exited with status {process.returncode}")
    return f"a transaction has executed after {len(errors)} errors"


if __name__ == "__main__":
    run_check(__doc__, {"default": check_transactions})
