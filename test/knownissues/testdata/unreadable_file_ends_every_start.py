#!/usr/bin/env python3
"""P6: a node on a damaged directory must copy the current data.

Trigger: a seccomp filter fails every read of one segment of node 3 with EIO.
Control: the segment is also moved out of the directory, as the README advises.
"""

import contextlib
import ctypes
import errno
import fcntl
import os
import platform
import struct
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, SetupError, Trial, ViolationError, run_check, wait_until
from storage_support import get_data_directory

SYS_PREAD64, SYS_SECCOMP = {"x86_64": (17, 317), "aarch64": (67, 277)}[platform.machine()]
PR_SET_NO_NEW_PRIVS, SET_MODE_FILTER, FLAG_NEW_LISTENER = 38, 1, 8
NOTIFY_RECEIVE, NOTIFY_SEND = 0xC0502100, 0xC0182101
# Load the number of the system call, notify the listener of pread64, and allow any other.
FILTER_INSTRUCTIONS = [(0x20, 0, 0, 0), (0x15, 0, 1, SYS_PREAD64), (6, 0, 0, 0x7FC00000), (6, 0, 0, 0x7FFF0000)]


def start_with_read_errors(cluster: Cluster, node_id: int, is_unreadable: Callable[[os.stat_result, int], bool]) -> None:
    """is_unreadable gets the file and the offset of each read."""

    def start_node() -> int:
        """Installs the filter on this thread alone, from which the node inherits it."""
        program, libc = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *item) for item in FILTER_INSTRUCTIONS)), ctypes.CDLL(None, use_errno=True)
        libc.prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
        listener = libc.syscall(SYS_SECCOMP, SET_MODE_FILTER, FLAG_NEW_LISTENER, struct.pack("HP", len(FILTER_INSTRUCTIONS), ctypes.addressof(program)))
        if listener < 0:
            raise SetupError(f"seccomp failed: {os.strerror(ctypes.get_errno())}")
        cluster.start_nodes(node_id)
        return listener

    def answer_reads() -> None:
        while process.poll() is None:
            with contextlib.suppress(OSError):
                fcntl.ioctl(listener, NOTIFY_RECEIVE, request := bytearray(80))
                request_id, thread_id, _, _, _, _, descriptor, _, _, offset, _, _ = struct.unpack("QIIiIQ6Q", request)
                status = os.stat(f"/proc/{thread_id}/fd/{descriptor}")
                fails = offset < status.st_size and is_unreadable(status, offset)
                fcntl.ioctl(listener, NOTIFY_SEND, struct.pack("QqiI", request_id, 0, -errno.EIO * fails, not fails))

    with ThreadPoolExecutor(1) as starter:
        listener = starter.submit(start_node).result()
    process = cluster.processes[node_id]
    threading.Thread(target=answer_reads, daemon=True).start()


def run_scenario(trial: Trial) -> str:
    cluster = Cluster(trial, "--profile=fixed-1s")
    cluster.initialize_nodes()
    cluster.write_debited_balance()
    cluster.stop_nodes(3)
    path = min(get_data_directory(cluster, 3).glob("segment-*"))
    segment_status = path.stat()
    if trial.is_control:
        path.rename(trial.directory / path.name)
    for _ in range(3):
        start_with_read_errors(cluster, 3, lambda status, _: os.path.samestat(status, segment_status))
        if not wait_until(lambda: cluster.has_exited(3) or cluster.is_voter(3)):
            raise SetupError("node 3 neither exits nor votes")
        if not cluster.has_exited(3):
            cluster.ensure_leader(3)
            return cluster.check_value("card", "40", "after the recovery")
    raise ViolationError(f"node 3 did not recover in 3 starts{cluster.describe_exits()}")


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
