#!/usr/bin/env python3
"""A majority must serve after a crash of all nodes, although a minority never returns.

Trigger: the file system of node 2 is frozen for 1 s during a write, and all nodes are killed before the thaw.
They lose their records in /dev/shm, and node 3 stays down. No data file is touched.
Control: the same without the freeze. Variant recover: `leasekv recover --force --remove-unreachable` must end the outage.
"""

import signal
import time

from harness import Cluster, Trial, ViolationError, run_check
from limits_support import remove_boot_records
from storage_support import LoopVolume, get_data_directory, run_program


def run_scenario(trial: Trial, runs_recover: bool) -> str:
    cluster = Cluster(trial, "--profile=fast")
    volume = LoopVolume(trial, get_data_directory(cluster, 2), 64 << 20, ["mkfs.ext4", "-q", "-b4096", "-I256"])
    cluster.initialize_nodes()
    cluster.require_reply("OK", "SET", "card", "100")
    time.sleep(1.0)
    volume.check_loop_mount()
    if not trial.is_control:
        run_program("fsfreeze", "--freeze", str(volume.mount_point))
    try:
        cluster.require_reply([1, 40], "DEBIT", "card", "60", "id-1", node_ids=[1])
        time.sleep(1.0)
        for process in cluster.processes.values():
            process.kill()
    finally:
        if not trial.is_control:
            run_program("fsfreeze", "--unfreeze", str(volume.mount_point))
    cluster.stop_nodes(stop_signal=signal.SIGKILL)
    remove_boot_records(cluster.directory)
    cluster.start_nodes(1, 2)
    output = ""
    if runs_recover and not trial.is_control:
        time.sleep(4.0)
        output = cluster.run_command("recover", "--force", "--remove-unreachable", must_succeed=False).stdout
    reply = cluster.execute_command("GET", "card", timeout_s=15)
    if reply != "40":
        raise ViolationError(f"expected '40', actual {reply!r}; {output} {cluster.run_command('status', '--nodes', must_succeed=False).stdout}")
    return f"GET card returned '40' {output}"


if __name__ == "__main__":
    run_check(__doc__, {"default": lambda trial: run_scenario(trial, False), "recover": lambda trial: run_scenario(trial, True)})
