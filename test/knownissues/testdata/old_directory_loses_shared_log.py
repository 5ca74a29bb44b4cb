"""A start on empty directories must keep the shared logs that directories of 0.4.0 need.

The machines of 0.4.0 are killed under debits. Each node-N is renamed, this build runs on empty directories, and the directories are
renamed back. Control: the start on empty directories is omitted.
"""

import dataclasses
import os
import shutil
import signal
import time

from harness import SetupError, Trial, ViolationError, run_check
from maintenance_support import MachineCluster

BALANCE = 1_000_000


def run_scenario(trial: Trial) -> str:
    cluster = MachineCluster(dataclasses.replace(trial, binary=os.environ["LEASEKV_FOURTH_RELEASE_BINARY"]), "--profile=fixed-1s")
    cluster.initialize_machines()
    cluster.require_reply("OK", "SET", "card", str(BALANCE))
    debit_count, deadline = 0, time.monotonic() + 2.6
    while time.monotonic() < deadline:
        debit_count += 1
        if (reply := cluster.execute_on_leader("DEBIT", "card", "1", f"debit-{debit_count}")) != [1, BALANCE - debit_count]:
            raise SetupError(f"debit {debit_count} returned {reply!r}")
        time.sleep(0.005)
    for process in cluster.processes.values():
        os.killpg(process.pid, signal.SIGKILL)
    cluster.stop_machines(*cluster.hosts, stop_signal=signal.SIGKILL)

    def start_machines() -> None:
        for name in cluster.hosts:
            cluster.start_machine(name)
        cluster.require_ready(*cluster.hosts)
        time.sleep(3)

    cluster.trial = trial
    if not trial.is_control:
        directories = [cluster.directory / node["machine"] / f"node-{node['id']}" for node in cluster.list_nodes(0)]
        for directory in directories:
            directory.rename(f"{directory}.saved")
        start_machines()
        cluster.stop_machines(*cluster.hosts)
        for directory in directories:
            shutil.rmtree(directory, ignore_errors=True)
            os.rename(f"{directory}.saved", directory)
    start_machines()
    cluster.run_command("recover", "--force")
    if not isinstance(reply := cluster.execute_command("GET", "card"), str):
        raise SetupError(f"GET card returned {reply!r}")
    description = f"{int(reply) - BALANCE + debit_count} of {debit_count} acknowledged debits are lost, expected 0"
    if int(reply) != BALANCE - debit_count:
        raise ViolationError(description)
    return description


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
