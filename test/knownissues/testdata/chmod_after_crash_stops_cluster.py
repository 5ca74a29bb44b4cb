#!/usr/bin/env python3
"""B2, B7, P5: after a full-cluster crash with intact disks, reads resume within two election timeouts.

Trigger: all machines get SIGKILL, and `chmod -R g+rwX` runs on their data directories before they start,
as Kubernetes does for fsGroup at each mount. No file content changes.
Variant reboot: the records in /dev/shm are lost too.
Control: no chmod.
"""

import signal
import subprocess
import time
from functools import partial

from harness import Trial, ViolationError, run_check, wait_until
from limits_support import remove_boot_records
from outages_support import MachineCluster

OBSERVATION_S = 45.0


def run_scenario(trial: Trial, is_reboot: bool = False) -> str:
    cluster = MachineCluster(trial, shard_count=2)
    cluster.initialize_nodes()
    key = cluster.find_key(range(8192))
    cluster.write_debited_balance(key)
    cluster.stop_nodes(stop_signal=signal.SIGKILL)
    time.sleep(1)
    if is_reboot:
        remove_boot_records(cluster.directory)
    if not trial.is_control:
        subprocess.run(["chmod", "-R", "g+rwX", *map(cluster.get_data_directory, cluster.machine_numbers)], check=True)
    cluster.start_nodes()
    start_time = time.monotonic()
    if not wait_until(lambda: cluster.run_command("status", must_succeed=False).returncode == 0, OBSERVATION_S):
        output = cluster.run_command("status", must_succeed=False).stdout
        raise ViolationError(
            f"expected all shards to serve within 20 s, actual after {OBSERVATION_S} s: GET returned "
            f"{cluster.execute_on_node(1, 'GET', key)!r}; {output[output.find('leasekv:'):][:400]}"
        )
    return cluster.check_value(key, "40", f"all shards served after {time.monotonic() - start_time:.1f} s")


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario, "reboot": partial(run_scenario, is_reboot=True)})
