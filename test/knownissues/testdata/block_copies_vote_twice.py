#!/usr/bin/env python3
"""P1, P2: two block-level copies of one data directory must not be in two majorities.

The volume of the stopped node 2 is copied. Node 1 and the original start with the cluster file. Node 3 and the copy
start, without --recover, with a file of other ports, which partitions them from the first two. Those commit a debit.
two_machines: the copy has no boot record, and an identity directory of its own. one_machine: it shares the record, and starts after the debit.
one_machine_concurrent: it shares the record, and both copies start before any write.
Control: the copy starts with --recover. Needs root; run it under `unshare -m`.
"""

import os
import re
import shutil
from functools import partial

from harness import Cluster, Trial, ViolationError, run_check
from limits_support import is_wrong_value, remove_boot_records, start_with_recover, wait_for_listeners
from storage_support import MIB, LoopVolume, run_program

MKFS_COMMAND = ("mkfs.ext4", "-q", "-b", "4096", "-I", "256")


def create_volume(trial: Trial, cluster: Cluster) -> LoopVolume:
    volume = LoopVolume(trial, cluster.directory / "volume", 200 * MIB, MKFS_COMMAND)
    (volume.mount_point / "data").mkdir(mode=0o700)
    (cluster.directory / "original-node-2").symlink_to(volume.mount_point / "data")
    return volume


def run_scenario(trial: Trial, shares_boot_record: bool, is_concurrent: bool) -> str:
    cluster, partition = Cluster(trial, "--profile=fixed-1s"), Cluster(trial)
    partition.write_config(re.sub(r"(_port = )(\d+)", lambda match: f"{match[1]}{int(match[2]) + 50}", cluster.config_text))
    volume, copy = create_volume(trial, cluster), create_volume(trial, partition)
    cluster.initialize_nodes()
    cluster.require_reply("OK", "SET", "card", "100")
    cluster.stop_nodes()
    volume.unmount_volume()
    copy.unmount_volume()
    run_program("cp", str(volume.image_path), str(copy.image_path))
    volume.mount_volume()
    copy.mount_volume()
    shutil.move(cluster.directory / "original-node-3", partition.directory)

    def start_copy() -> None:
        if not shares_boot_record:
            remove_boot_records(copy.mount_point)
            os.environ["LEASEKV_IDENTITY_DIR"] = str(partition.directory / "identity")
        if trial.is_control:
            start_with_recover(partition, 2)
        else:
            partition.start_nodes(2)
        wait_for_listeners(partition, 2)

    cluster.start_nodes(2)
    wait_for_listeners(cluster, 2)
    if is_concurrent:
        start_copy()
    cluster.start_nodes(1)
    cluster.require_reply([1, 40], "DEBIT", "card", "60", "id-1")
    if not is_concurrent:
        start_copy()
    partition.start_nodes(3)
    reply = partition.execute_command("GET", "card", timeout_s=6)
    description = f"GET card returned {reply!r} in the partition of the copy; expected '40' or a refusal{partition.describe_exits()}"
    if is_wrong_value(reply, "40"):
        raise ViolationError(description)
    return description


if __name__ == "__main__":
    run_check(__doc__, {
        "one_machine": partial(run_scenario, shares_boot_record=True, is_concurrent=False),
        "one_machine_concurrent": partial(run_scenario, shares_boot_record=True, is_concurrent=True),
        "two_machines": partial(run_scenario, shares_boot_record=False, is_concurrent=False),
    })
