#!/usr/bin/env python3
"""B7: an intact majority must serve after a reboot.

The history files are on a file system that is read-only, or full, during a second init. The nodes then restart with an
empty /dev/shm. Control: the file system stays writable. Needs `unshare --mount`.
"""

import contextlib
import dataclasses
import functools

from foreign_whole_shard import remove_boot_history
from harness import Cluster, Trial, ViolationError, run_check
from storage_support import run_program

VOLUME_SIZE = 64 << 10


def run_scenario(is_read_only: bool, trial: Trial) -> str:
    history_directory, wrapper_path = trial.directory / "history", trial.directory / "leasekv-with-history"
    history_directory.mkdir()
    run_program("mount", "-t", "tmpfs", "-o", f"size={VOLUME_SIZE}", "tmpfs", str(history_directory))
    trial.exit_stack.callback(run_program, "umount", str(history_directory))
    wrapper_path.write_text(f'#!/bin/sh\nLEASEKV_HISTORY_FILE="{history_directory}/node$3" exec "{trial.binary}" "$@"\n')
    wrapper_path.chmod(0o755)
    cluster = Cluster(dataclasses.replace(trial, binary=str(wrapper_path)), "--profile=fixed-1s")
    cluster.initialize_nodes(volume="earlier")
    cluster.require_reply("OK", "SET", "card", "100")
    cluster.stop_nodes()
    if is_read_only and not trial.is_control:
        run_program("mount", "-o", "remount,ro", str(history_directory))
    elif not trial.is_control:
        with contextlib.suppress(OSError):
            (history_directory / "padding").write_bytes(bytes(VOLUME_SIZE))
    cluster.initialize_nodes()
    cluster.write_debited_balance()
    cluster.stop_nodes()
    for node_id in cluster.node_ids:
        remove_boot_history(cluster, node_id)
    cluster.start_nodes()
    reply = cluster.execute_command("GET", "card", timeout_s=10)
    if reply != "40":
        raise ViolationError(f"GET card returned {reply!r}, expected '40'")
    return "GET card returned '40'"


if __name__ == "__main__":
    run_check(__doc__, {"read-only": functools.partial(run_scenario, True), "full": functools.partial(run_scenario, False)})
