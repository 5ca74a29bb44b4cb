#!/usr/bin/env python3
"""The restart of a machine must not change the members of another shard.

Trigger: it has data, and gets a cluster file from an earlier init with a higher revision of that shard. Control: it keeps its file.
"""

import shutil

from harness import HOST, Trial, ViolationError, run_check, wait_until
from maintenance_support import MachineCluster


def run_scenario(trial: Trial) -> str:
    cluster = MachineCluster(trial, "--profile=fixed-1s", shard_count=2, replica_count=4)
    first_text = cluster.config_path.read_text()
    cluster.initialize_machines()
    for node_id in (3, 4):
        cluster.run_command("member", "remove", f"--node={node_id}", "--keep-leaders")
    foreign_text = cluster.config_path.read_text()
    cluster.stop_machines(*cluster.hosts)
    for name in cluster.hosts:
        shutil.rmtree(cluster.directory / name)
    cluster.config_path.write_text(first_text)
    cluster.initialize_machines()
    cluster.join_machine("m5")
    cluster.run_command("member", "add", "--shard=1", "--keep-leaders", f"--base-port={trial.base_port + 30}", f"m5={HOST}")
    cluster.stop_machines("m5")
    if not trial.is_control:
        cluster.get_machine_config_path("m5").write_text(foreign_text)
    cluster.start_machine("m5")
    if wait_until(lambda: "stopping a removed node" in cluster.read_output("m3"), 20):
        raise ViolationError("after the restart of m5, the supervisor of m3 stopped node 3, which is a voter of shard 0")
    return "m3 runs its nodes"


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
