"""Prints the result, or the class of the error, of calls whose arguments are not all strings.

Arguments: the store's module, then the port.
"""

import runpy
import sys
from collections.abc import Callable
from decimal import Decimal
from typing import Any
from uuid import UUID

TIMEOUT_SECONDS = 30
store = runpy.run_path(sys.argv[1])["LimitStore"]([("127.0.0.1", int(sys.argv[2]))])


def print_result(label: str, run_call: Callable[[], Any]) -> None:
    try:
        print(f"{label}: {run_call()}")
    except Exception as error:
        print(f"{label}: {type(error).__name__}")


def run_debit(key: Any, amount: Any, request_id: Any) -> int:
    return store.debit(TIMEOUT_SECONDS, key, amount, request_id).remaining


print_result("debit, bytes", lambda: run_debit(b"a", 1, b"bytes"))
print_result("debit, int key", lambda: run_debit(1, 1, 7))
print_result("debit, None key", lambda: run_debit(None, 1, "id"))
print_result("debit, Decimal amount", lambda: run_debit("a", Decimal(1), "id"))
print_result("debit, None ID", lambda: run_debit("a", 1, None))
print_result("debit, UUID ID", lambda: run_debit("a", 1, UUID(int=0)))
print_result("get, bytes key", lambda: store.get(TIMEOUT_SECONDS, b"a"))
print_result("get, int key", lambda: store.get(TIMEOUT_SECONDS, 1))
print_result("get, None key", lambda: store.get(TIMEOUT_SECONDS, None))
store.close()
