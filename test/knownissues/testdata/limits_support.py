"""Shared code of the checks of documented limits: volume snapshots, fault injection and node state."""

from __future__ import annotations

import os
import re
import signal
import subprocess
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

from harness import Cluster, ErrorReply, Reply, SetupError, kill_process, wait_until

# More than two election timeouts of the default profile.
FAILOVER_TIMEOUT_S = 24.0


def get_data_directory(cluster: Cluster, node_id: int) -> Path:
    return cluster.directory / f"original-node-{node_id}"


class VolumeSnapshot:
    """A crash-consistent image of the data directory of a running node.

    restore_files keeps inode numbers and birth times, as the rollback of a block device does. If only segments have
    changed, it overwrites only those, as `rsync -rc --inplace` does.
    """

    def __init__(self, cluster: Cluster, node_id: int) -> None:
        self._data_directory = get_data_directory(cluster, node_id)
        self._manifest_link = Path(tempfile.mkdtemp(dir=cluster.directory)) / "manifest"
        process = cluster.processes[node_id]
        process.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        self._contents = {path.name: path.read_bytes() for path in self._list_files()}
        os.link(self._data_directory / "manifest", self._manifest_link)
        process.send_signal(signal.SIGCONT)

    def _list_files(self) -> list[Path]:
        return [path for path in self._data_directory.iterdir() if path.name.startswith(("segment-", "snapshot-"))]

    def restore_files(self) -> None:
        """Roll the directory back. The node must not be running."""
        for path in self._list_files():
            if path.name not in self._contents:
                path.unlink()
        for name, content in self._contents.items():
            path = self._data_directory / name
            if not path.exists():
                raise SetupError(f"{name} was deleted after the volume snapshot")
            if path.read_bytes() != content:
                with path.open("r+b") as file:
                    file.write(content)
                    file.flush()
                    os.fsync(file.fileno())
        os.replace(self._manifest_link, self._data_directory / "manifest")


def remove_lock_token(cluster: Cluster, node_id: int) -> None:
    """Delete the /dev/shm files of the data directory of node_id, as a reboot does."""
    attributes = get_data_directory(cluster, node_id).stat()
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    token_path = Path(f"/dev/shm/leasekv-{os.geteuid()}/{boot_id}-{attributes.st_dev}-{attributes.st_ino}")
    if not token_path.exists():
        raise SetupError(f"the lock token {token_path} of node {node_id} does not exist")
    token_path.unlink()
    remove_boot_records(get_data_directory(cluster, node_id))


def remove_boot_records(directory: Path) -> None:
    """Delete the /dev/shm record of each node directory at or below directory, as a reboot does."""
    for manifest_path in directory.rglob("manifest"):
        manifest = manifest_path.read_bytes()
        for record_path in Path(f"/dev/shm/leasekv-{os.geteuid()}").glob("*-" + "[0-9a-f]" * 32):
            directory_id = bytes.fromhex(record_path.name[-32:])
            if any(directory_id) and directory_id in manifest:
                record_path.unlink()


def kill_nodes(cluster: Cluster, *node_ids: int) -> None:
    cluster.stop_nodes(*node_ids, stop_signal=signal.SIGKILL)


def start_with_recover(cluster: Cluster, *node_ids: int) -> None:
    for node_id in node_ids:
        cluster._start_count += 1
        log_path = cluster._log_paths[node_id] = cluster.directory / f"start-{cluster._start_count:02}-node-{node_id}.log"
        arguments = [
            cluster.trial.binary, "node", f"--config={cluster.config_path}", f"--id={node_id}",
            f"--data-dir={get_data_directory(cluster, node_id)}", "--enable-faults", f"--recover=restore-{cluster._start_count}",
        ]
        with log_path.open("wb") as log_file:
            process = subprocess.Popen(arguments, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file)
        cluster.trial.exit_stack.callback(kill_process, process)
        cluster.processes[node_id] = process


def inject_fault(cluster: Cluster, node_ids: Sequence[int], *arguments: str) -> None:
    cluster.run_command("fault", *arguments, f"--node={','.join(map(str, node_ids))}")


def get_info(cluster: Cluster, node_id: int) -> dict[str, str]:
    reply = cluster.execute_on_node(node_id, "INFO", timeout_s=1.0)
    return dict(re.findall(r"(?m)^(\w+):(.*?)\r?$", reply)) if isinstance(reply, str) else {}


def get_term(cluster: Cluster, node_id: int) -> int:
    return int(get_info(cluster, node_id).get("term", -1))


def read_log(cluster: Cluster, node_id: int) -> str:
    """Return the output of the last start of node_id."""
    return cluster._log_paths[node_id].read_text(errors="replace")


def wait_for_listeners(cluster: Cluster, *node_ids: int) -> None:
    """Wait until each of node_ids has exited or answers INFO."""
    if not wait_until(lambda: all(cluster.has_exited(node_id) or get_info(cluster, node_id) for node_id in node_ids)):
        raise SetupError(f"nodes {list(node_ids)} do not answer INFO")


def supervise_nodes(cluster: Cluster, duration_s: float) -> str:
    """Restart the nodes that exit within duration_s, as `leasekv machine` does. Return a description of the exits."""
    first_description, exit_count, last_exit_s = "", 0, 0.0
    start_time = time.monotonic()
    while (elapsed_s := time.monotonic() - start_time) < duration_s:
        time.sleep(0.3)
        if exited_ids := [node_id for node_id in cluster.processes if cluster.has_exited(node_id)]:
            first_description = first_description or cluster.describe_exits()
            exit_count, last_exit_s = exit_count + len(exited_ids), elapsed_s
            cluster.start_nodes(*exited_ids)
    return f" ({exit_count} exits in {duration_s:.0f} s, the last at {last_exit_s:.0f} s){first_description}" if exit_count else " (no node exited)"


def describe_status(cluster: Cluster) -> str:
    return f"`status` exits {cluster.run_command('status', must_succeed=False).returncode}"


def is_wrong_value(reply: Reply, expected: Reply) -> bool:
    return not isinstance(reply, ErrorReply) and reply != expected
