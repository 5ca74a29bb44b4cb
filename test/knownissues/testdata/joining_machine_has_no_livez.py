#!/usr/bin/env python3
"""/livez must answer 200 while the supervisor responds.

Trigger: a machine that was started with --join has no node yet. Control: `member add` has given it one.
"""

import contextlib
import http.client
import tomllib

from harness import HOST, Trial, ViolationError, run_check, wait_until
from maintenance_support import MachineCluster


def is_live(port: int) -> bool:
    with contextlib.closing(http.client.HTTPConnection(HOST, port, timeout=3)) as connection:
        try:
            connection.request("GET", "/livez")
            return connection.getresponse().status == 200
        except OSError:
            return False


def run_scenario(trial: Trial) -> str:
    cluster = MachineCluster(trial, has_monitor_ports=True)
    cluster.initialize_machines()
    cluster.join_machine("m4")
    if trial.is_control:
        cluster.run_command("member", "add", "--shard=0", f"m4={HOST}")
    port = tomllib.loads(cluster.config_path.read_text())["monitor_port"] + len(cluster.hosts)
    if not wait_until(lambda: is_live(port), 5):
        raise ViolationError(f"m4 printed ready, but {HOST}:{port} does not answer /livez")
    return "m4 answers /livez"


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
