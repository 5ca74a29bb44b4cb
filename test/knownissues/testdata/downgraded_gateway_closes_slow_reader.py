"""The replacement of a gateway must keep the connection and the replies of a client that reads late.

Trigger: the successor is LEASEKV_FOURTH_RELEASE_BINARY, a build of 0.4.0. Control: it is this build.
"""

import os
import socket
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

# The replies exceed the socket buffers, but not the gateway's limit of 16 MiB.
VALUE, REPLY_COUNT = "v" * 1_000_000, 12


def run_scenario(trial: Trial) -> str:
    if not (released_binary := os.environ.get("LEASEKV_FOURTH_RELEASE_BINARY")):
        raise SetupError("LEASEKV_FOURTH_RELEASE_BINARY is not set")
    cluster = Cluster(trial, "--profile=fixed-1s", replica_count=1)
    cluster.initialize_nodes()
    address = HOST, trial.base_port + 39

    def start_gateway(binary: str) -> subprocess.Popen[bytes]:
        arguments = [binary, "gateway", f"--seeds={HOST}:{cluster.get_port(1)}", f"--listen={HOST}:{address[1]}", "--replace"]
        process = subprocess.Popen(arguments, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        trial.exit_stack.callback(kill_process, process)
        return process

    predecessor = start_gateway(trial.binary)
    if not wait_until(lambda: execute_at_address(address, "PING") == "PONG"):
        raise SetupError("the gateway does not serve")
    reply = f"${len(VALUE)}\r\n{VALUE}\r\n".encode()
    with socket.create_connection(address, 30) as connection, connection.makefile("rb") as reader:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
        connection.sendall((b"*2\r\n$4\r\nECHO\r\n" + reply) * REPLY_COUNT)
        start_gateway(trial.binary if trial.is_control else released_binary)
        wait_until(lambda: predecessor.poll() is not None, 10)
        try:
            received_size = len(reader.read(len(reply) * REPLY_COUNT))
        except ConnectionResetError as error:
            raise ViolationError(f"reading the replies failed: {error}") from error
    description = f"the client received {received_size} bytes, expected {len(reply) * REPLY_COUNT}"
    if received_size != len(reply) * REPLY_COUNT:
        raise ViolationError(description)
    return description


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
