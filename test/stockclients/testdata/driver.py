"""Runs the calls on standard input concurrently; process_test.go defines the format.

Arguments: the store's module, then the addresses.
"""

import json
import re
import runpy
import sys
import threading
from typing import Any

module_path, *addresses = sys.argv[1:]
store = runpy.run_path(module_path)["LimitStore"]([(host, int(port)) for host, port in (address.split(":") for address in addresses)])
output_lock = threading.Lock()


def run_call(call: dict[str, Any]) -> None:
    reply: dict[str, Any]
    try:
        method = getattr(store, re.sub("([A-Z])", r"_\1", call["method"]).lower())
        result = method(call["timeoutSeconds"], *call["arguments"])
        if hasattr(result, "_asdict"):
            result = {name.replace("_", ""): value for name, value in result._asdict().items()}
        reply = {"result": result}
    except Exception as error:
        reply = {"error": f"{type(error).__name__}: {error}"}
    with output_lock:
        print(json.dumps({"id": call["id"], **reply}), flush=True)


for line in sys.stdin:
    threading.Thread(target=run_call, args=(json.loads(line),), daemon=True).start()
store.close()
