"""Runs the calls on standard input concurrently; process_test.go defines the format.

Arguments: the store's module, the incarnation or an empty string, then the addresses.
"""

import json
import runpy
import socket
import sys
import threading
from typing import Any


def resolve_host(host: str, port: int, *_arguments: Any, **_options: Any) -> list[Any]:
    """Replaces getaddrinfo. resolver_test.go defines the host names."""
    hosts = [host]
    if host.endswith(".resolver.test."):
        with socket.create_connection(("127.0.0.1", int(host.split(".")[0]))) as connection:
            if not (hosts := connection.makefile().read().split()):
                raise socket.gaierror(f"{host} has no address")
    return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (address, port)) for address in hosts]


socket.getaddrinfo = resolve_host
module_path, incarnation, *addresses = sys.argv[1:]
store = runpy.run_path(module_path)["LimitStore"]([(host, int(port)) for host, port in (address.split(":") for address in addresses)], incarnation)
output_lock = threading.Lock()


def run_call(call: dict[str, Any]) -> None:
    if call["isClose"]:
        store.close()
        return
    reply: dict[str, Any]
    try:
        if call["requestID"]:
            decision = store.debit(call["timeoutSeconds"], call["key"], call["amount"], call["requestID"])
            reply = {"isApproved": decision.is_approved, "remaining": str(decision.remaining)}
        else:
            reply = {"value": store.get(call["timeoutSeconds"], call["key"])}
    except Exception as error:
        reply = {"error": f"{type(error).__name__}: {error}"}
    with output_lock:
        print(json.dumps({"id": call["id"], **reply}), flush=True)


for line in sys.stdin:
    threading.Thread(target=run_call, args=(json.loads(line),), daemon=True).start()
store.close()
