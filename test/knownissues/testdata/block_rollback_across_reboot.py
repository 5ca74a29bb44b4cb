#!/usr/bin/env python3
"""B1, B3, P1: a block-level rollback of one volume across a reboot must not lose an acknowledged write.

Node 2 is on a loop device, whose image is copied. While node 3 is stopped, nodes 1 and 2 commit a debit. Both stop.
The image is restored, the records in /dev/shm are deleted, and nodes 2 and 3 start without --recover.
Variant same_boot keeps the records. Variant reboot fails only without identity files. Variant last_second fails with
them too: the image is taken, the debit is committed and node 2 is killed within the interval of its record.
Control: the image is not restored. Needs root; run it under `unshare -m`.
"""

import time
from functools import partial

from harness import Cluster, Trial, ViolationError, run_check
from limits_support import is_wrong_value, kill_nodes, remove_boot_records
from storage_support import MIB, LoopVolume, run_program

VOLUME = "volume/original"


def run_scenario(trial: Trial, is_reboot: bool, is_last_second: bool = False) -> str:
    cluster = Cluster(trial, "--profile=fixed-1s")
    volume = LoopVolume(trial, cluster.directory / "volume", 200 * MIB, ("mkfs.ext4", "-q", "-b", "4096", "-I", "256"))
    cluster.start_nodes(1, 3)
    cluster.start_nodes(2, volume=VOLUME)
    cluster.run_command("init")
    cluster.wait_for_voters(1, 2, 3)
    cluster.require_reply("OK", "SET", "card", "100")
    cluster.stop_nodes(2)
    volume.unmount_volume()
    run_program("cp", str(volume.image_path), f"{volume.image_path}.snapshot")
    volume.mount_volume()
    cluster.start_nodes(2, volume=VOLUME)
    cluster.wait_for_voters(1, 2, 3)
    cluster.stop_nodes(3)
    if is_last_second:
        # The first write after an idle interval is recorded at once, and starts the next interval.
        time.sleep(2.5)
        cluster.require_reply("OK", "SET", "other", "1", node_ids=[1, 2])
        run_program("cp", str(volume.image_path), f"{volume.image_path}.snapshot")
    cluster.require_reply([1, 40], "DEBIT", "card", "60", "id-1", node_ids=[1, 2])
    if is_last_second:
        kill_nodes(cluster, 2)
    cluster.stop_nodes()

    volume.unmount_volume()
    if not trial.is_control:
        run_program("cp", f"{volume.image_path}.snapshot", str(volume.image_path))
    volume.mount_volume()
    if is_reboot:
        remove_boot_records(volume.mount_point)
    cluster.start_nodes(2, volume=VOLUME)
    cluster.start_nodes(3)
    reply = cluster.execute_command("GET", "card", timeout_s=6)
    description = f"GET card returned {reply!r} without node 1; expected '40' or a refusal"
    if is_wrong_value(reply, "40"):
        raise ViolationError(description)
    return description


if __name__ == "__main__":
    run_check(__doc__, {
        "same_boot": partial(run_scenario, is_reboot=False),
        "reboot": partial(run_scenario, is_reboot=True),
        "last_second": partial(run_scenario, is_reboot=True, is_last_second=True),
    })
