#!/usr/bin/env python3
"""An interrupted `restore` must succeed when it is run again.

The target is a cluster without keys that 84f4b83 initialized, so it has no origin. A proxy drops the fence requests
of some nodes. Control: the current binary initializes the target.
"""

import dataclasses
import functools
import os

import harness
from harness import Cluster, Trial, ViolationError, run_check

harness.BACKEND_HOST = harness.HOST


def run_scenario(unfenced_ids: list[int], trial: Trial) -> str:
    cluster = Cluster(trial, "--profile=fast", "--read-mode=lease", shard_count=2)
    cluster.initialize_nodes()
    cluster.require_reply("OK", "SET", "b", "100")
    cluster.run_command("backup", f"--output={trial.directory}/backup")
    cluster.stop_nodes()
    if not trial.is_control:
        cluster.trial = dataclasses.replace(trial, binary=os.environ["LEASEKV_FIRST_RELEASE_BINARY"])
    cluster.initialize_nodes("target")
    cluster.stop_nodes()
    cluster.trial = trial
    cluster.start_nodes(volume="target")
    cluster.wait_for_voters(*cluster.node_ids)
    config_text = cluster.config_text
    for node_id in unfenced_ids:
        port, proxy_port = cluster.get_port(node_id, "admin"), trial.base_port + 30 + node_id
        trial.start_proxy(proxy_port, lambda data: b"" if b"epoch/fence" in data else data, port)
        config_text = config_text.replace(f"admin_port = {port}", f"admin_port = {proxy_port}")
    (trial.directory / "proxy.toml").write_text(config_text)
    arguments = ("restore", f"--input={trial.directory}/backup")
    trial.run_command(*arguments, f"--config={trial.directory}/proxy.toml", "--timeout=2s", must_succeed=False)
    result = cluster.run_command(*arguments, must_succeed=False)
    if result.returncode != 0:
        cluster.stop_nodes()
        cluster.start_nodes(volume="empty")
        cluster.run_command(*arguments)
    cluster.require_reply("100", "GET", "b")
    if result.returncode != 0:
        raise ViolationError(f"restore succeeded only on emptied nodes: {result.stdout.splitlines()[-1]}")
    return "the repeated restore succeeded"


if __name__ == "__main__":
    run_check(__doc__, {"minority": functools.partial(run_scenario, [2, 3, 4, 5, 6]), "half": functools.partial(run_scenario, [4, 5, 6])})
