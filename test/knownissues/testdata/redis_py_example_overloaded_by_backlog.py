"""With a thread for each payment, the reads of the redis-py example must meet their deadline throughout a failover.

The leader is killed with the default timing. Deadlines count from the due time of a payment.
"""

from __future__ import annotations

import signal
import subprocess
import time

from clients_support import get_python_path, get_source_directory
from harness import Cluster, SetupError, Trial, ViolationError, kill_process, run_check

PAYMENTS_PER_SECOND = 700
PAYMENT_COUNT = 25 * PAYMENTS_PER_SECOND

APPLICATION = """
import contextlib, runpy, sys, threading, time
import redis

rate, payment_count, *ports = map(int, sys.argv[2:])
module = runpy.run_path(sys.argv[1])
store = module["LimitStore"]([("127.0.0.1", port) for port in ports])
read_results = []
threading.excepthook = lambda failure: print(repr(failure.exc_value), flush=True)  # The check cannot parse it as a count.

def run_payment(request_id: str, due_time: float) -> None:
    value = None
    with contextlib.suppress(redis.TimeoutError):
        value = store.get(due_time + 2 - time.monotonic(), "other")
    read_results.append(value)
    with contextlib.suppress(module["UnknownOutcomeError"]):
        store.debit(due_time + 20 - time.monotonic(), "card", 1, request_id)

print("ready", flush=True)
start_time = time.monotonic()
for index in range(payment_count):
    due_time = start_time + index / rate
    time.sleep(max(0, due_time - time.monotonic()))
    threading.Thread(target=run_payment, args=(str(index), due_time), daemon=True).start()
while len(read_results) < payment_count:
    time.sleep(0.1)
print(read_results.count(None), flush=True)
"""


def check_reads(trial: Trial) -> str:
    cluster = Cluster(trial, replica_count=5)
    cluster.initialize_nodes()
    for key in ("card", "other"):
        cluster.require_reply("OK", "SET", key, "1000000")
    module_path = get_source_directory() / "examples/clients/python/limit_store.py"
    seeds = ",".join(f"127.0.0.1:{cluster.get_port(node_id)}" for node_id in (1, 2, 3))
    gateway = subprocess.Popen([trial.binary, "gateway", "--allow-any-incarnation", "--seeds", seeds, "--listen", "127.0.0.1:0"], stdout=subprocess.PIPE, text=True)
    trial.exit_stack.callback(kill_process, gateway)
    arguments = [module_path, PAYMENTS_PER_SECOND, PAYMENT_COUNT, int(gateway.stdout.readline().rpartition(":")[2])]
    process = subprocess.Popen([get_python_path(), "-B", "-c", APPLICATION, *map(str, arguments)], stdout=subprocess.PIPE, text=True)
    trial.exit_stack.callback(kill_process, process)
    if (line := process.stdout.readline()) != "ready\n":
        raise SetupError(f"the application printed {line!r}, expected ready")
    time.sleep(2)
    if not trial.is_control:
        cluster.stop_nodes(1, stop_signal=signal.SIGKILL)
    failed_count = int(process.stdout.readline())
    description = f"{failed_count} of {PAYMENT_COUNT} reads failed"
    if failed_count > 0:
        raise ViolationError(description)
    return description


if __name__ == "__main__":
    run_check(__doc__, {"default": check_reads})
