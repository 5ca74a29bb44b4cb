"""A history that lacks a committed write must stop serving once it meets a holder, also during an upgrade from 0.3.0.

Nodes 2 and 3 fork as in block_rollback_across_reboot, and then the holder, node 1, returns. In the variant old_holder, it runs
LEASEKV_RELEASED_BINARY, and in old_fork, they do. Control: all nodes run this build. Needs root; run it under `unshare -m`.
"""

import dataclasses
import os
from functools import partial

from harness import Cluster, SetupError, Trial, ViolationError, run_check, wait_until
from limits_support import is_wrong_value, remove_boot_records
from storage_support import MIB, LoopVolume, run_program


def run_scenario(trial: Trial, old_node_ids: set[int]) -> str:
    released_trial = dataclasses.replace(trial, binary=os.environ["LEASEKV_RELEASED_BINARY"])
    cluster = Cluster(released_trial, "--profile=fast")
    volume = LoopVolume(trial, cluster.directory / "volume", 200 * MIB, ("mkfs.ext4", "-q", "-b", "4096", "-I", "256"))

    def start_nodes(*node_ids: int) -> None:
        for node_id in node_ids:
            cluster.trial = released_trial if node_id in old_node_ids and not trial.is_control else trial
            cluster.start_nodes(node_id, volume="volume/original" if node_id == 2 else "original")
        cluster.trial = trial

    def copy_image(source_suffix: str, target_suffix: str) -> None:
        volume.unmount_volume()
        run_program("cp", f"{volume.image_path}{source_suffix}", f"{volume.image_path}{target_suffix}")
        volume.mount_volume()

    start_nodes(1, 2, 3)
    cluster.run_command("init")
    cluster.wait_for_voters(1, 2, 3)
    cluster.require_reply("OK", "SET", "card", "100")
    cluster.stop_nodes(2)
    copy_image("", ".snapshot")
    start_nodes(2)
    cluster.wait_for_voters(1, 2, 3)
    cluster.stop_nodes(3)
    cluster.require_reply([1, 40], "DEBIT", "card", "60", "id-1")
    cluster.require_reply("OK", "SET", "other", "1")  # Release 0.3.0 stores a commit index only with the next batch.
    cluster.stop_nodes()
    copy_image(".snapshot", "")
    remove_boot_records(volume.mount_point)
    start_nodes(2, 3)
    cluster.require_reply("100", "GET", "card")

    start_nodes(1)
    if not wait_until(lambda: "conflicting histories" in cluster.run_command("status", must_succeed=False).stdout):
        raise SetupError("status does not report conflicting histories")
    if wait_until(lambda: not is_wrong_value(cluster.execute_command("GET", "card", timeout_s=3), "40"), 5):
        return "the fork has stopped"
    raise ViolationError("5 s after the contact with node 1, GET card returned '100', expected '40' or a refusal")


if __name__ == "__main__":
    run_check(__doc__, {"old_holder": partial(run_scenario, old_node_ids={1}), "old_fork": partial(run_scenario, old_node_ids={2, 3})})
