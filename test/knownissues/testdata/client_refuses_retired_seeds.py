#!/usr/bin/env python3
"""Dial must succeed if one of its addresses is a current member.

Trigger: the machines of the other two addresses have been replaced.
Control: only one has been replaced.
"""

from clients_support import Driver, LocalCluster
from harness import HOST, SetupError, Trial, ViolationError, run_check, wait_until
from maintenance_support import execute_at_address


def run_scenario(trial: Trial) -> str:
    cluster = LocalCluster(trial, "--shards=1", "--replicas=3", "--profile=fixed-1s")
    seed_ports = cluster.list_ports()
    for number in (1,) if trial.is_control else (1, 2):
        cluster.run_command("member", "move", f"--from=m{number}", f"m{number + 3}=127.0.0.{number + 3}")
        if not wait_until(lambda: execute_at_address((HOST, seed_ports[number - 1]), "PING") != "PONG", 80):
            raise SetupError(f"the removed node {number} still runs")
    result = Driver(trial, "go-client", seed_ports).start_result.result(40)
    if "error" in result:
        raise ViolationError(f"Dial failed: {result['error']}")
    return "Dial succeeded"


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
