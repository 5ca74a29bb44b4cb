"""A machine that was down during "Undoing a removal by recover" must not serve the data that the undo gave up.

Node 3 is the only voter after the removal. The control renames its directory and replaces its cluster file before it starts again.
"""

from __future__ import annotations

import shutil
import signal
import time

from harness import HOST, ErrorReply, Trial, ViolationError, run_check
from maintenance_support import MachineCluster, execute_at_address


def check_returned_survivor(trial: Trial) -> str:
    cluster = MachineCluster(trial, "--profile=fixed-1s")
    cluster.initialize_machines()
    original_members = cluster.config_path.read_text().rpartition("preferred_leader")[2]
    survivor_address = HOST, cluster.list_nodes(0)[2]["client_port"]
    cluster.require_reply("OK", "SET", "card", "100")
    time.sleep(1)
    cluster.stop_machines("m1", "m2", stop_signal=signal.SIGKILL)
    cluster.run_command("recover", "--force", "--remove-unreachable")
    cluster.run_command("member", "list")
    cluster.stop_machines("m3", stop_signal=signal.SIGKILL)

    cluster.config_path.write_text(cluster.config_path.read_text().rpartition("preferred_leader")[0] + "preferred_leader" + original_members)
    for node_id in (1, 2, 3) if trial.is_control else (1, 2):
        path = cluster.directory / f"m{node_id}" / f"node-{node_id}"
        saved_path = path.rename(path.with_suffix(".saved"))
        if node_id != 3:
            shutil.copytree(saved_path, path)
        path.with_name("members.json").unlink(missing_ok=True)
        shutil.copy(cluster.config_path, cluster.get_machine_config_path(f"m{node_id}"))
    for name in ("m1", "m2"):
        cluster.join_machine(name)
    cluster.run_command("recover", "--force", "--remove-unreachable")
    cluster.require_reply([1, 0], "DEBIT", "card", "100", "after-undo")

    # No member can contact node 3, as in a partition.
    cluster.stop_machines("m1", "m2")
    cluster.start_machine("m3")
    deadline = time.monotonic() + 6
    while time.monotonic() < deadline:
        reply = execute_at_address(survivor_address, "GET", "card")
        if not isinstance(reply, ErrorReply) and reply != "0":
            raise ViolationError(f"GET on node 3 returned {reply!r}, expected '0' or an error")
        time.sleep(0.01)
    return "node 3 returned no stale value"


if __name__ == "__main__":
    run_check(__doc__, {"default": check_returned_survivor})
