#!/usr/bin/env python3
"""Writes to half of the free memory once, and frees it.

The host of a virtual machine allocates a guest page on its first use, which stops a vCPU for up to
10 ms for each 2 MiB. Without this step, the first runs after a boot measure those faults.
"""

import mmap
import multiprocessing
import os
import sys
from multiprocessing.synchronize import Barrier

PROCESS_COUNT = 16
TIMEOUT_SECONDS = 300


def touch_pages(byte_count: int, barrier: Barrier) -> None:
    """Holds the pages until all processes have theirs, so that no page is touched twice."""
    with mmap.mmap(-1, byte_count, flags=mmap.MAP_PRIVATE) as memory:
        memory.madvise(mmap.MADV_HUGEPAGE)
        for offset in range(0, byte_count, mmap.PAGESIZE):
            memory[offset] = 1
        barrier.wait(TIMEOUT_SECONDS)


def main() -> int:
    byte_count = os.sysconf("SC_AVPHYS_PAGES") // 2 // PROCESS_COUNT * mmap.PAGESIZE
    barrier = multiprocessing.Barrier(PROCESS_COUNT)
    processes = [multiprocessing.Process(target=touch_pages, args=(byte_count, barrier)) for _ in range(PROCESS_COUNT)]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    return int(any(process.exitcode for process in processes))


if __name__ == "__main__":
    sys.exit(main())
