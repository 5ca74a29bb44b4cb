"""A gateway must execute an EVALSHA that is within the request limit.

Trigger: the request and the source of its script together exceed that limit. Control: the source is short.
"""

import subprocess

from harness import (
    HOST,
    Cluster,
    SetupError,
    Trial,
    ViolationError,
    kill_process,
    run_check,
    wait_until,
)
from maintenance_support import execute_at_address


def run_scenario(trial: Trial) -> str:
    cluster = Cluster(trial, "--profile=fixed-1s", replica_count=1)
    cluster.initialize_nodes()
    address = HOST, trial.base_port + 39
    arguments = [trial.binary, "gateway", f"--seeds={HOST}:{cluster.get_port(1)}", f"--listen={HOST}:{address[1]}"]
    trial.exit_stack.callback(kill_process, subprocess.Popen(arguments, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    if not wait_until(lambda: execute_at_address(address, "SET", "card", "0") == "OK"):
        raise SetupError("the gateway does not serve")
    digest = execute_at_address(address, "SCRIPT", "LOAD", "return 1 --" + "x" * (0 if trial.is_control else 60_000), timeout_s=30)
    command = "EVALSHA", str(digest), "1", "card", "v" * 550_000, "v" * 550_000
    cluster.require_reply(1, *command)
    if (reply := execute_at_address(address, *command, timeout_s=30)) != 1:
        raise ViolationError(f"the gateway returned {reply!r}, expected 1")
    return "the gateway returned 1"


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
