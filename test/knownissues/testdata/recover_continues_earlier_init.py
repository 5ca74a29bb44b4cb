#!/usr/bin/env python3
"""recover must not continue the data of an earlier init if every voter of its cluster file is empty.

Trigger: m4, which replaced m3 before the second init, runs on its earlier directory. Control: m3 keeps its data instead.
"""

import shutil
import time

from harness import HOST, Trial, ViolationError, run_check
from maintenance_support import MachineCluster, get_last_line


def run_scenario(trial: Trial) -> str:
    cluster = MachineCluster(trial, "--profile=fixed-1s")
    first_config = cluster.config_path.read_text()

    def wipe_machines(*names: str) -> None:
        time.sleep(1)  # The followers receive the last write.
        cluster.stop_machines(*cluster.processes)
        for name in names:
            directory, earlier_directory = cluster.directory / name, cluster.directory / f"{name}-earlier"
            if not earlier_directory.exists():
                directory.rename(earlier_directory)
            else:
                shutil.rmtree(directory)
            cluster.start_machine(name)
        cluster.require_ready(*names)

    cluster.initialize_machines()
    cluster.join_machine("m4")
    cluster.run_command("member", "move", "--from=m3", f"--base-port={trial.base_port + 20}", f"m4={HOST}")
    cluster.require_reply("OK", "SET", "card", "100")
    wipe_machines("m1", "m2", "m3")
    cluster.config_path.write_text(first_config)
    cluster.run_command("init")
    cluster.require_reply("OK", "SET", "card", "40")
    survivor = "m3" if trial.is_control else "m4"
    wipe_machines("m1", "m2", *([] if trial.is_control else ["m3"]))
    cluster.start_machine(survivor)
    cluster.require_ready(survivor)
    time.sleep(3)  # The survivor connects to the empty nodes.
    result = cluster.run_command("recover", "--force", must_succeed=False)
    if result.returncode != 0:
        return trial.accept_refusal(get_last_line(result.stdout))
    reply = cluster.execute_on_leader("GET", "card")
    if reply == "100":
        raise ViolationError("after recover --force, GET card returned 100 from the earlier init, expected a refusal or 40")
    cluster.require_reply("40", "GET", "card")
    return "recover has continued the current data"


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
