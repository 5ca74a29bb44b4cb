"""Prints the result of a read in a forked child, and of one after the main thread has returned.

Arguments: the store's module, then the port.
"""

import os
import runpy
import sys
import threading

store = runpy.run_path(sys.argv[1])["LimitStore"]([("127.0.0.1", int(sys.argv[2]))])


def read_after_main_thread() -> None:
    threading.main_thread().join()
    print(store.get(30, "worker"))


if os.fork() == 0:
    print(store.get(30, "child"), flush=True)
    os._exit(0)
os.wait()
threading.Thread(target=read_after_main_thread).start()
