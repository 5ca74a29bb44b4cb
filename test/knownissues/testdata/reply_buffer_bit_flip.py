#!/usr/bin/env python3
"""P1: a bit that flips in the leader's memory must not change a reply.

A client pipelines reads of a large value and does not receive the replies yet, so some wait in the leader's output buffer.
One bit of each is flipped through /proc/PID/mem. Control: no bit is flipped.
"""

import re
import time
from collections.abc import Iterator
from pathlib import Path

from commands_support import KIB, RawConnection
from harness import Cluster, SetupError, Trial, ViolationError, run_check

VALUE = b"balance=40".ljust(64 * KIB)
READ_COUNT = 500


def read_anonymous_memory(process_id: int) -> Iterator[tuple[int, bytes]]:
    """Yield the address and the contents of each private writable mapping without a file."""
    with open(f"/proc/{process_id}/mem", "rb", buffering=0) as memory:
        for line in Path(f"/proc/{process_id}/maps").read_text().splitlines():
            addresses, permissions, _, _, inode, *_ = line.split()
            if permissions == "rw-p" and inode == "0":
                start, end = (int(address, 16) for address in addresses.split("-"))
                memory.seek(start)
                yield start, memory.read(end - start)


def flip_lowest_bit(process_id: int, address: int) -> None:
    with open(f"/proc/{process_id}/mem", "r+b", buffering=0) as memory:
        memory.seek(address)
        flipped = memory.read(1)[0] ^ 1
        memory.seek(address)
        memory.write(bytes([flipped]))


def run_scenario(trial: Trial) -> str:
    cluster = Cluster(trial)
    cluster.initialize_nodes()
    process_id = cluster.processes[1].pid
    with RawConnection(cluster.get_port(1)) as connection:
        connection.require_reply("OK", "SET", "card", VALUE)
        connection.send_commands([("GET", "card")] * READ_COUNT)
        time.sleep(0.5)
        # The end of a reply, and the start of the next.
        pattern = re.escape(b" \r\n$%d\r\nbalance=4" % len(VALUE))
        addresses = [start + match.end() - 1 for start, data in read_anonymous_memory(process_id) for match in re.finditer(pattern, data)]
        if not addresses:
            raise SetupError("the memory of node 1 holds no reply")
        for address in [] if trial.is_control else addresses:
            flip_lowest_bit(process_id, address)
        replies, _ = connection.read_replies(READ_COUNT)
    wrong_values = [reply.rstrip() for reply in replies if isinstance(reply, bytes) and reply != VALUE]
    description = f"expected no wrong value in {len(replies)} replies, actual {len(wrong_values)} {wrong_values[:1]}"
    if wrong_values:
        raise ViolationError(description)
    return description


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
