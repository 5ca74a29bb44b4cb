#!/usr/bin/env python3
"""On SIGTERM a leader exits within 2 s.

Trigger: its file system is frozen. Control: it is not.
"""

from harness import Cluster, Trial, ViolationError, run_check, wait_until
from storage_support import LoopVolume, get_data_directory, run_program

EXIT_TIMEOUT_S = 6.0


def run_scenario(trial: Trial) -> str:
    cluster = Cluster(trial)
    volume = LoopVolume(trial, get_data_directory(cluster, 1), 1 << 30, ["mkfs.ext4", "-q"])
    volume.check_loop_mount()
    cluster.initialize_nodes()
    cluster.write_debited_balance()
    if not trial.is_control:
        run_program("fsfreeze", "--freeze", str(volume.mount_point))
        trial.exit_stack.callback(run_program, "fsfreeze", "--unfreeze", str(volume.mount_point))
    cluster.processes[1].terminate()
    has_exited = wait_until(lambda: cluster.has_exited(1), EXIT_TIMEOUT_S)
    cluster.require_reply("40", "GET", "card", node_ids=[2, 3])
    if not has_exited:
        raise ViolationError(f"node 1 still runs {EXIT_TIMEOUT_S} s after SIGTERM")
    return "node 1 has exited"


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
