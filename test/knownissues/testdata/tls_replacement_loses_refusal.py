"""After a write has got TRYAGAIN, the writes to its slot that had arrived behind it must get TRYAGAIN too.

Trigger: they wait in the socket of a TLS connection, behind a blocked XREAD, while their shard returns and the gateway is replaced.
Control: the gateway is not replaced.
"""

import fcntl
import socket
import ssl
import subprocess
import sys
import termios

from backup_support import find_shard_key
from harness import (
    HOST,
    Cluster,
    Connection,
    ErrorReply,
    Reply,
    SetupError,
    Trial,
    ViolationError,
    kill_process,
    run_check,
    wait_until,
)

WRITE_COUNT, VALUE_SIZE = 300, 1000
BLOCK_MS, TLS_RECORD_SIZE = 8000, 16384


class TlsConnection(Connection):
    """A connection of the admin, which sends and receives in separate steps."""

    def __init__(self, cluster: Cluster, port: int) -> None:
        context = ssl.create_default_context(cafile=cluster.directory / "security/ca.pem")
        self._socket = context.wrap_socket(socket.create_connection((HOST, port), 30), server_hostname=HOST)
        self._reader = self._socket.makefile("rb")
        self.execute_pipeline([["AUTH", "admin", (cluster.directory / "security/admin.secret").read_text().strip()]])

    def send_lines(self, *lines: str) -> None:
        self._socket.sendall("".join(f"{line}\r\n" for line in lines).encode())

    def read_replies(self, count: int) -> list[Reply]:
        return [self._read_reply() for _ in range(count)]

    def count_unacknowledged_bytes(self) -> int:
        return int.from_bytes(fcntl.ioctl(self._socket, termios.TIOCOUTQ, bytes(4)), sys.byteorder)


def run_scenario(trial: Trial) -> str:
    cluster = Cluster(trial, "--profile=fixed-1s", "--tls", shard_count=2, replica_count=1)
    cluster.run_command("certs")
    cluster.initialize_nodes()
    port, key = trial.base_port + 39, find_shard_key(cluster, 1)

    def execute_command(*command: str) -> Reply:
        try:
            with TlsConnection(cluster, port) as other:
                return other.execute_pipeline([command])[0]
        except OSError as error:
            return ErrorReply(f"NOREPLY {error}")

    def start_gateway() -> None:
        arguments = [trial.binary, "gateway", f"--config={cluster.config_path}", "--machine=m1", f"--listen={HOST}:{port}", "--retry-timeout=2s", "--replace"]
        process = subprocess.Popen(arguments, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        trial.exit_stack.callback(kill_process, process)
        if not wait_until(lambda: f"process_id:{process.pid}\r" in str(execute_command("INFO")) and execute_command("GET", key) is None):
            raise SetupError(f"the gateway with process ID {process.pid} does not serve")

    start_gateway()
    # The first write of shard 0 starts its feed, which would end the XREAD.
    execute_command("SET", find_shard_key(cluster, 0), "0")
    connection = TlsConnection(cluster, port)
    trial.exit_stack.enter_context(connection)
    if not isinstance(streams := execute_command("FEEDS"), list):
        raise SetupError(f"FEEDS returned {streams!r}")
    # The kernel enlarges the gateway's receive buffer.
    connection.execute_pipeline([["SELECT", "v" * 1_000_000]] * 64)
    cluster.stop_nodes(*cluster.node_ids_by_shard[1])
    connection.send_lines(f"SET {key} first ID first", f"XREAD BLOCK {BLOCK_MS} STREAMS {streams[0]} $", *[f"SET {key} {'v' * VALUE_SIZE}"] * WRITE_COUNT)
    wait_until(lambda: connection.count_unacknowledged_bytes() == 0, 1)
    # A write that arrives after the refusal may execute.
    arrived_count = max(0, WRITE_COUNT - (connection.count_unacknowledged_bytes() + TLS_RECORD_SIZE) // VALUE_SIZE - 1)
    if not isinstance(reply := connection.read_replies(1)[0], ErrorReply) or reply.get_code() != "TRYAGAIN":
        raise SetupError(f"the first write returned {reply!r}, expected TRYAGAIN")
    cluster.start_nodes(*cluster.node_ids_by_shard[1])
    if not trial.is_control:
        start_gateway()
    stream_reply, *replies = connection.read_replies(1 + arrived_count)
    if stream_reply is not None:
        raise SetupError(f"XREAD returned {stream_reply!r}, expected nil")
    description = f"{replies.count('OK')} of {arrived_count} writes have executed behind a refused one, expected 0"
    if "OK" in replies:
        raise ViolationError(description)
    return description


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
