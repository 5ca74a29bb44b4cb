#!/usr/bin/env python3
"""After a majority has lost its disks, recover must succeed once every machine runs.

Trigger: the cluster files of recover and the wiped machines list neither the survivor nor the current node of m3.
Control: they have the current file.
"""

import shutil

from harness import HOST, Trial, ViolationError, run_check, wait_until
from maintenance_support import MachineCluster, get_last_line


def run_scenario(trial: Trial) -> str:
    cluster = MachineCluster(trial, "--profile=fixed-1s")
    cluster.initialize_machines()
    cluster.require_reply("OK", "SET", "card", "100")
    cluster.join_machine("m4")
    cluster.run_command("member", "move", "--from=m3", f"--base-port={trial.base_port + 20}", f"m4={HOST}")
    cluster.run_command("member", "move", "--from=m2", f"--base-port={trial.base_port + 30}", "m3")
    cluster.stop_machines("m1", "m2", "m3", "m4")
    for name in ("m1", "m3"):
        shutil.rmtree(cluster.directory / name)
        if trial.is_control:
            shutil.copy(cluster.config_path, cluster.get_machine_config_path(name))
        cluster.start_machine(name)
    cluster.start_machine("m4")
    cluster.require_ready("m1", "m3", "m4")
    if not trial.is_control:
        shutil.copy(cluster.get_machine_config_path("m1"), cluster.config_path)
    outputs: list[str] = []

    def try_recover() -> bool:
        result = cluster.run_command("recover", "--force", must_succeed=False)
        outputs.append(result.stdout)
        return result.returncode == 0

    if not wait_until(try_recover, 15):
        raise ViolationError(f"every machine has run for 15 s, and recover fails: {get_last_line(outputs[-1])}")
    cluster.require_reply("100", "GET", "card")
    return "recover has succeeded"


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
