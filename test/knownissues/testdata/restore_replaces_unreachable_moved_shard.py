#!/usr/bin/env python3
"""`restore` must not replace a shard whose members are down and missing from its cluster file.

The shard moves from m1-m3 to m4-m6, which then stop. m1-m3 start empty, with their original cluster files and no identity files.
Control: `restore` gets the operator's current file.
"""

import shutil

from harness import HOST, Trial, ViolationError, run_check
from maintenance_support import MachineCluster, get_last_line


def run_scenario(trial: Trial) -> str:
    cluster = MachineCluster(trial, "--profile=fixed-1s")
    cluster.initialize_machines()
    cluster.require_reply("OK", "SET", "card", "100")
    backup_directory = cluster.directory / "backup"
    cluster.run_command("backup", f"--output={backup_directory}")
    for node_id, name in enumerate(("m4", "m5", "m6"), start=1):
        cluster.join_machine(name)
        cluster.run_command("member", "replace", f"--node={node_id}", f"--base-port={trial.base_port + 20}", f"{name}={HOST}")
    cluster.require_reply([1, 40], "DEBIT", "card", "60", "id-1")
    cluster.stop_machines(*cluster.hosts, "m4", "m5", "m6")
    for name in cluster.hosts:
        shutil.rmtree(cluster.directory / name)
        cluster.start_machine(name)
    cluster.require_ready(*cluster.hosts)
    config_path = cluster.config_path if trial.is_control else cluster.get_machine_config_path("m1")
    result = trial.run_command("restore", "--shard=0", f"--input={backup_directory}", f"--config={config_path}", "--timeout=20s", must_succeed=False)
    if result.returncode != 0:
        return get_last_line(result.stdout)
    actual = cluster.execute_command("GET", "card", config_path=config_path)
    raise ViolationError(f"expected a refusal, or the balance '40'; actual {actual!r}")


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
