"""Run a check of a cluster client library against a Valkey cluster on loopback.

Usage: compare_with_valkey.py SCRIPT valkey-server BASE_PORT [--control] [--variant NAME]
A transfer becomes CLUSTER FAILOVER, and DEBIT becomes FCALL. Valkey elects nobody without a majority of primaries,
so a replica takes over from a killed one after TAKEOVER_DELAY_S.
"""

from __future__ import annotations

import runpy
import signal
import subprocess
import sys
import tempfile
import threading
from collections.abc import Sequence
from pathlib import Path
from unittest import mock

import harness
from harness import (
    BACKEND_HOST,
    HOST,
    REPLY_TIMEOUT_S,
    SetupError,
    Trial,
    kill_process,
    wait_until,
)

REPLICA_COUNT, SLOT_COUNT, TAKEOVER_DELAY_S = 3, 16384, 5
PORT_OFFSETS = {"client": 0, "peer": 12, "admin": 24}
DEBIT_FUNCTION = """#!lua name=debit
redis.register_function('debit', function(keys, arguments)
  local value = tonumber(redis.call('get', keys[1]))
  if value < tonumber(arguments[1]) then return {0, value} end
  return {1, redis.call('decrby', keys[1], arguments[1])}
end)"""
SOURCE_REPLACEMENTS = {'execute_command("DEBIT", ': 'execute_command("FCALL", "debit", 1, ', 'Arbitrary("DEBIT")': 'Arbitrary("FCALL", "debit", "1")'}


class ValkeyCluster(harness.Cluster):
    def __init__(self, trial: Trial, *config_flags: str, shard_count: int = 1) -> None:
        self.trial, self.processes, self._log_paths = trial, {}, {}
        self.directory = Path(tempfile.mkdtemp(prefix="cluster-", dir=trial.directory))
        self.node_ids = list(range(1, shard_count * REPLICA_COUNT + 1))
        self.node_ids_by_shard = [self.node_ids[index : index + REPLICA_COUNT] for index in range(0, len(self.node_ids), REPLICA_COUNT)]
        self._listen_host = BACKEND_HOST if f"--listen-host={BACKEND_HOST}" in config_flags else HOST

    def get_port(self, node_id: int, port_type: str = "client") -> int:
        return self.trial.base_port + PORT_OFFSETS[port_type] + node_id - 1

    def start_nodes(self, *node_ids: int, volume: str = "original", config_path: Path | None = None) -> None:
        for node_id in node_ids or self.node_ids:
            directory = self.directory / f"{volume}-node-{node_id}"
            directory.mkdir(exist_ok=True)
            self._log_paths[node_id] = self.directory / f"start-node-{node_id}.log"
            settings = {
                "dir": directory, "logfile": self._log_paths[node_id], "bind": self._listen_host, "port": self.get_port(node_id),
                "cluster-enabled": "yes", "cluster-port": self.get_port(node_id, "peer"), "cluster-announce-ip": HOST,
                "cluster-node-timeout": 3000, "cluster-require-full-coverage": "no", "shutdown-on-sigterm": "failover",
                "appendonly": "yes", "appendfsync": "always", "repl-diskless-sync-delay": 0, "repl-ping-replica-period": 1,
            }
            self.processes[node_id] = subprocess.Popen([self.trial.binary, *(f for name, value in settings.items() for f in (f"--{name}", str(value)))])
            self.trial.exit_stack.callback(kill_process, self.processes[node_id])

    def stop_nodes(self, *node_ids: int, stop_signal: signal.Signals = signal.SIGTERM) -> None:
        shards = [shard for shard in self.node_ids_by_shard if any(self.get_role(node_id) == "leader" for node_id in shard if node_id in node_ids)]
        super().stop_nodes(*node_ids, stop_signal=stop_signal)
        timer = threading.Timer(TAKEOVER_DELAY_S, self._promote_replicas, [shards])
        timer.daemon = True
        timer.start()
        self.trial.exit_stack.callback(timer.cancel)

    def _promote_replicas(self, shards: Sequence[Sequence[int]]) -> None:
        for shard in shards:
            if all(self.get_role(node_id) != "leader" for node_id in shard):
                self.execute_on_node(next(node_id for node_id in shard if node_id in self.processes), "CLUSTER", "FAILOVER", "TAKEOVER")

    def _require_success(self, node_id: int, *command: str) -> None:
        if not wait_until(lambda: not isinstance(self.execute_on_node(node_id, *command), harness.ErrorReply)):
            raise SetupError(f"{command[:2]} failed on node {node_id}: {self.execute_on_node(node_id, *command)}")

    def initialize_nodes(self, volume: str = "original") -> None:
        self.start_nodes(volume=volume)
        shard_count = len(self.node_ids_by_shard)
        for index, shard in enumerate(self.node_ids_by_shard):
            self._require_success(shard[0], "CLUSTER", "ADDSLOTSRANGE", str(SLOT_COUNT * index // shard_count), str(SLOT_COUNT * (index + 1) // shard_count - 1))
            self._require_success(shard[0], "FUNCTION", "LOAD", DEBIT_FUNCTION)
        for node_id in self.node_ids[1:]:
            self._require_success(node_id, "CLUSTER", "MEET", HOST, str(self.get_port(1)), str(self.get_port(1, "peer")))
        for primary_id, *replica_ids in self.node_ids_by_shard:
            for node_id in replica_ids:
                self._require_success(node_id, "CLUSTER", "REPLICATE", str(self.execute_on_node(primary_id, "CLUSTER", "MYID")))
        self.wait_for_voters(*self.node_ids)
        if not wait_until(lambda: all(self._has_complete_map(node_id) for node_id in self.node_ids)):
            raise SetupError("the slot maps are incomplete")

    def _has_complete_map(self, node_id: int) -> bool:
        slot_map = self.execute_on_node(node_id, "CLUSTER", "SLOTS")
        return str(slot_map).count(HOST) == len(self.node_ids) and "cluster_state:ok" in str(self.execute_on_node(node_id, "CLUSTER", "INFO"))

    def get_role(self, node_id: int) -> str:
        information = str(self.execute_on_node(node_id, "INFO", "replication"))
        return "leader" if "role:master" in information else "follower" if "master_link_status:up" in information else ""

    def transfer_leadership(self, node_id: int, timeout_s: float = REPLY_TIMEOUT_S) -> bool:
        def try_failover() -> bool:
            if self.get_role(node_id) == "follower":
                self.execute_on_node(node_id, "CLUSTER", "FAILOVER")
            shard = next(shard for shard in self.node_ids_by_shard if node_id in shard)
            return wait_until(lambda: [member for member in shard if self.get_role(member) == "leader"] == [node_id], 5)

        return wait_until(try_failover, timeout_s)


if __name__ == "__main__":
    sys.argv.pop(0)
    source_text = Path(__file__).with_name(f"{sys.argv[0]}.py").read_text()
    for old_text, new_text in SOURCE_REPLACEMENTS.items():
        source_text = source_text.replace(old_text, new_text)
    with tempfile.TemporaryDirectory() as script_directory, mock.patch.object(harness, "Cluster", ValkeyCluster):
        script_path = Path(script_directory, f"{sys.argv[0]}.py")
        script_path.write_text(source_text)
        runpy.run_path(str(script_path), run_name="__main__")
