#!/usr/bin/env python3
"""init with the first cluster file must succeed on wiped machines that have heard a survivor.

Trigger: an init by LEASEKV_FIRST_RELEASE_BINARY, a build of 0.1.0. Control: an init by this build.
"""

import dataclasses
import os
import shutil
import subprocess
import time

from harness import HOST, SetupError, Trial, ViolationError, replace_setting, run_check, wait_until
from maintenance_support import MachineCluster, get_last_line


def run_scenario(trial: Trial) -> str:
    variable = "LEASEKV_FIRST_RELEASE_BINARY"
    if not (released_binary := os.environ.get(variable)):
        raise SetupError(f"{variable} is not set")
    cluster = MachineCluster(dataclasses.replace(trial, binary=released_binary), "--profile=fast")
    cluster.trial = trial
    first_config = cluster.config_path.read_text()
    if not trial.is_control:
        cluster.config_path.write_text(first_config := replace_setting(first_config, "read_mode", '"quorum"'))
        for name in cluster.hosts:
            cluster.start_machine(name, binary=released_binary)
        cluster.require_ready(*cluster.hosts)
        subprocess.run([released_binary, "init", f"--config={cluster.config_path}"], check=True, capture_output=True, timeout=60)
        cluster.stop_machines(*cluster.hosts)
        for name in cluster.hosts:
            cluster.start_machine(name)
        cluster.require_ready(*cluster.hosts)
        cluster.require_reply("OK", "SET", "card", "100")
        time.sleep(3)  # The shard raises its feature version.
        cluster.run_command("adopt")
    else:
        cluster.initialize_machines()
    cluster.join_machine("m4")
    cluster.run_command("member", "move", "--from=m3", f"--base-port={trial.base_port + 20}", f"m4={HOST}")
    cluster.run_command("member", "move", "--from=m2", f"--base-port={trial.base_port + 27}", "m3")
    cluster.require_reply("OK", "SET", "card", "40")
    time.sleep(1)  # The followers receive the last write.
    cluster.stop_machines(*cluster.processes)
    for name in ("m1", "m2", "m3"):
        shutil.rmtree(cluster.directory / name)
        cluster.start_machine(name)
    cluster.start_machine("m4")
    cluster.require_ready("m1", "m2", "m3", "m4")
    time.sleep(3)  # m4 connects to the empty nodes.
    cluster.stop_machines("m3")
    cluster.stop_machines("m4")
    cluster.start_machine("m3")
    cluster.require_ready("m3")
    cluster.config_path.write_text(first_config)
    outputs: list[str] = []

    def try_init() -> bool:
        result = cluster.run_command("init", "--timeout=10s", must_succeed=False)
        outputs.append(get_last_line(result.stdout))
        return result.returncode == 0

    if not wait_until(try_init, 10):
        raise ViolationError(f"init fails although no running node holds data: {outputs[-1]}")
    return "init has succeeded"


if __name__ == "__main__":
    run_check(__doc__, {"without-origin": run_scenario})
