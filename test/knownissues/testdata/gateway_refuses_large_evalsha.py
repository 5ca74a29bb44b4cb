"""A gateway must execute an EVALSHA in a transaction that is within the size limit.

Trigger: the transaction and the source of its script together exceed that limit. Control: the source is short.
"""

import subprocess

from harness import (
    HOST,
    Cluster,
    Connection,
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
    arguments = [trial.binary, "gateway", "--allow-any-incarnation", f"--seeds={HOST}:{cluster.get_port(1)}", f"--listen={HOST}:{address[1]}"]
    trial.exit_stack.callback(kill_process, subprocess.Popen(arguments, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    if not wait_until(lambda: execute_at_address(address, "SET", "card", "0") == "OK"):
        raise SetupError("the gateway does not serve")
    digest = execute_at_address(address, "SCRIPT", "LOAD", "return 1 --" + "x" * (0 if trial.is_control else 60_000), timeout_s=30)
    command = "EVALSHA", str(digest), "1", "card", "v" * 530_000, "v" * 530_000
    for port, error_type in ((cluster.get_port(1), SetupError), (address[1], ViolationError)):
        with Connection(port, 30) as connection:
            if (replies := connection.execute_pipeline([["MULTI"], command, ["EXEC"]]))[-1] != [1]:
                raise error_type(f"port {port} returned {replies!r}, expected [1] for EXEC")
    return "the gateway returned [1]"


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
