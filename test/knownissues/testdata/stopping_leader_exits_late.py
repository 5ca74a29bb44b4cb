#!/usr/bin/env python3
"""On SIGTERM a leader exits within 2 s.

Trigger: a client ignores its redirects, and keeps writing to it. Control: no client is connected.
"""

import contextlib
import threading
import time

from harness import Cluster, Connection, Trial, ViolationError, run_check

MAX_STOP_DURATION_S = 2.0


def write_until_closed(connection: Connection) -> None:
    with connection, contextlib.suppress(OSError):
        while True:
            connection.execute_pipeline([("SET", "card", "1")])
            time.sleep(0.01)


def run_scenario(trial: Trial) -> str:
    cluster = Cluster(trial)
    cluster.initialize_nodes()
    cluster.ensure_leader(1)
    if not trial.is_control:
        threading.Thread(target=write_until_closed, args=(Connection(cluster.get_port(1)),), daemon=True).start()
    start_time = time.monotonic()
    cluster.stop_nodes(1)
    duration_s = time.monotonic() - start_time
    description = f"time from SIGTERM until the exit: expected at most {MAX_STOP_DURATION_S} s, actual {duration_s:.2f} s"
    if duration_s > MAX_STOP_DURATION_S:
        raise ViolationError(description)
    return description


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
