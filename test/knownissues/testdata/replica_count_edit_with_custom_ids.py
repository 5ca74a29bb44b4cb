#!/usr/bin/env python3
"""A node must refuse to start after an edit of replica_count.

Trigger: the nodes have the IDs 101 to 103, m1 has been repaired from an empty directory, and the founder on m3 has been replaced.
Control: the nodes have the IDs of `leasekv config`.
"""

import re
import shutil

from harness import HOST, SetupError, Trial, ViolationError, replace_setting, run_check
from maintenance_support import MachineCluster, get_last_line


def run_scenario(trial: Trial) -> str:
    cluster = MachineCluster(trial)
    if not trial.is_control:
        cluster.config_path.write_text(re.sub(r"\b(id|preferred_leader) = (\d)\b", r"\1 = 10\2", cluster.config_path.read_text()))
    cluster.initialize_machines()
    cluster.join_machine("m4")
    cluster.run_command("member", "replace", f"--node={cluster.list_nodes(0)[2]['id']}", f"--base-port={trial.base_port + 20}", f"m4={HOST}")
    cluster.run_command("drain", "m1")
    cluster.stop_machines("m1")
    shutil.rmtree(cluster.directory / "m1")
    cluster.start_machine("m1")
    cluster.run_command("drain", "m1", "--undo")
    cluster.stop_machines("m1")
    cluster.get_machine_config_path("m1").write_text(replace_setting(cluster.config_path.read_text(), "replica_count", "5"))
    cluster.start_machine("m1")
    if cluster.wait_for_ready("m1"):
        raise ViolationError("expected a refusal of replica_count = 5; actual: m1 printed ready")
    if "replica_count" not in cluster.read_output("m1"):
        raise SetupError(f"m1 failed for another cause: {get_last_line(cluster.read_output('m1'))}")
    return "m1 refused to start"


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
