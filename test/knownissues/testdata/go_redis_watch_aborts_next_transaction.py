"""A transaction of go-redis must execute although an earlier, unrelated Watch has failed.

Trigger: that Watch is sent while the shard has no majority. Control: it has one.
The variant other_slot, whose transaction has another slot than that Watch, passes.
"""

from __future__ import annotations

import signal
import subprocess
from functools import partial

from clients_support import build_go_program
from harness import (
    HOST,
    Cluster,
    Connection,
    SetupError,
    Trial,
    ViolationError,
    kill_process,
    run_check,
    wait_until,
)

GO_PROGRAM = """
package main

import (
	"context"
	"fmt"
	"os"

	"github.com/redis/go-redis/v9"
)

func main() {
	ctx, client := context.Background(), redis.NewClient(&redis.Options{Addr: os.Args[1], MaxRetries: -1, ReadTimeout: -1})
	fmt.Println(client.Watch(ctx, func(*redis.Tx) error { return nil }, os.Args[2]))
	fmt.Scanln()
	fmt.Println(client.Watch(ctx, func(transaction *redis.Tx) error {
		_, err := transaction.TxPipelined(ctx, func(pipeline redis.Pipeliner) error { return pipeline.Incr(ctx, "counter").Err() })
		return err
	}, "counter"))
}
"""


def check_transaction(first_key: str, trial: Trial) -> str:
    program = build_go_program(trial.directory, "watch", GO_PROGRAM)
    cluster = Cluster(trial, "--profile=fixed-1s")
    cluster.initialize_nodes()
    port = trial.base_port + 39
    gateway = subprocess.Popen([trial.binary, "gateway", "--allow-any-incarnation", f"--seeds={HOST}:{cluster.get_port(1)}", f"--listen={HOST}:{port}", "--retry-timeout=3s"], stderr=subprocess.DEVNULL)
    trial.exit_stack.callback(kill_process, gateway)

    def can_write() -> bool:
        try:
            with Connection(port) as connection:
                return connection.execute_pipeline([["SET", "card", "100"]]) == ["OK"]
        except OSError:
            return False

    if not wait_until(can_write):
        raise SetupError("the gateway executes no write")
    if not trial.is_control:
        cluster.stop_nodes(stop_signal=signal.SIGKILL)
    process = subprocess.Popen([program, f"{HOST}:{port}", first_key], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    trial.exit_stack.callback(kill_process, process)
    assert process.stdout
    watch_result = process.stdout.readline().decode().strip()
    if not trial.is_control:
        cluster.start_nodes()
    if not wait_until(can_write):
        raise SetupError("the gateway executes no write after the outage")
    result = process.communicate(b"\n", 30)[0].decode().strip()
    description = f"Watch returned {watch_result}, and the next transaction {result}"
    if result.startswith("EXECABORT"):
        raise ViolationError(description)
    if result != "<nil>":
        raise SetupError(description)
    return description


if __name__ == "__main__":
    run_check(__doc__, {"default": partial(check_transaction, "{counter}card"), "other_slot": partial(check_transaction, "card")})
