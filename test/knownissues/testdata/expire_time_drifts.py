"""PEXPIRETIME must return the time that was set with PXAT.

Trigger: it is read 10 s later, and must be within 20 ms. Control: it must only be within a minute.
"""

from __future__ import annotations

import time

from harness import Cluster, SetupError, Trial, ViolationError, run_check


def check_expire_time(trial: Trial) -> str:
    cluster = Cluster(trial, "--profile=fixed-1s")
    cluster.initialize_nodes()
    expected = round(time.time() * 1000) + 3_600_000
    cluster.require_reply("OK", "SET", "key", "1", "PXAT", str(expected))
    time.sleep(0 if trial.is_control else 10)
    actual = cluster.execute_command("PEXPIRETIME", "key")
    if not isinstance(actual, int):
        raise SetupError(f"PEXPIRETIME returned {actual}")
    description = f"PEXPIRETIME is {actual - expected} ms later than the time that was set"
    if abs(actual - expected) > (60_000 if trial.is_control else 20):
        raise ViolationError(description)
    return description


if __name__ == "__main__":
    run_check(__doc__, {"default": check_expire_time})
