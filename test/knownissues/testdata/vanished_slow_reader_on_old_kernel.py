#!/usr/bin/env python3
"""L20: a connection closes once its client's host has been unreachable for 1 minute.

A client leaves replies unread for 30 s, and a socket filter then discards every packet that it receives.
Trigger: a seccomp filter makes the nodes' kernel refuse TCP_RTO_MAX_MS, as Linux before 6.15 does. Control: no such filter.
"""

import ctypes
import errno
import platform
import socket
import struct
import time

from harness import HOST, Cluster, SetupError, Trial, ViolationError, run_check, wait_until

UNREAD_DURATION_S, CLOSE_TIMEOUT_S = 30, 75
LOAD_WORD, JUMP_IF_EQUAL, RETURN = 0x20, 0x15, 0x06
PR_SET_SECCOMP, PR_SET_NO_NEW_PRIVS, SECCOMP_MODE_FILTER, SECCOMP_RET_ERRNO, SECCOMP_RET_ALLOW = 22, 38, 2, 0x50000, 0x7FFF0000
SO_ATTACH_FILTER, TCP_RTO_MAX_MS = 26, 44
# Offsets in struct seccomp_data.
NUMBER_OFFSET, THIRD_ARGUMENT_OFFSET = 0, 32


class FilterProgram(ctypes.Structure):
    _fields_ = [("length", ctypes.c_ushort), ("instructions", ctypes.c_char_p)]


def build_filter(*instructions: tuple[int, int, int, int]) -> FilterProgram:
    return FilterProgram(len(instructions), b"".join(struct.pack("HBBI", *instruction) for instruction in instructions))


def emulate_old_kernel() -> None:
    """Affects this process and its later children."""
    program = build_filter(
        (LOAD_WORD, 0, 0, NUMBER_OFFSET), (JUMP_IF_EQUAL, 0, 3, {"x86_64": 54, "aarch64": 208}[platform.machine()]),
        (LOAD_WORD, 0, 0, THIRD_ARGUMENT_OFFSET), (JUMP_IF_EQUAL, 0, 1, TCP_RTO_MAX_MS),
        (RETURN, 0, 0, SECCOMP_RET_ERRNO | errno.ENOPROTOOPT), (RETURN, 0, 0, SECCOMP_RET_ALLOW),
    )
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) or libc.prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, ctypes.byref(program), 0, 0):
        raise SetupError(f"prctl failed with errno {ctypes.get_errno()}")


def run_scenario(trial: Trial) -> str:
    if not trial.is_control:
        emulate_old_kernel()
    cluster = Cluster(trial)
    cluster.initialize_nodes()
    cluster.require_reply("OK", "SET", "large", "x" * 100_000)

    def has_client_count(expected: int) -> bool:
        return f"connected_clients:{expected}\r\n" in str(cluster.execute_on_node(1, "INFO"))

    client = trial.exit_stack.enter_context(socket.create_connection((HOST, cluster.get_port(1))))
    client.sendall(b"GET large\r\n" * 10)
    time.sleep(UNREAD_DURATION_S)
    if not has_client_count(2):
        raise SetupError("the connection closed while its client was reachable")
    discard_program = build_filter((RETURN, 0, 0, 0))
    client.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, bytes(discard_program))
    if not wait_until(lambda: has_client_count(1), CLOSE_TIMEOUT_S):
        raise ViolationError(f"the connection is open {CLOSE_TIMEOUT_S} s after its client became unreachable")
    return "the connection closed"


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
