"""Undo the limit changes, debits and credits of one job with compensating commands (docs/archive.md#repairing-a-bad-batch).

Usage: undo_batch.py GATEWAY_URL REQUEST_ID_PREFIX < changes.jsonl
"""

import base64
import hashlib
import json
import sys
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Any

import redis

# After any other command, the balance that the job has changed may have ended.
BALANCE_KEEPING_COMMANDS = {"authorize", "capture", "credit", "debit", "expire", "getex", "hold-expired", "incrby", "persist", "setlimit", "void"}
UNDO_PREFIX = b"undo-"
MAX_REQUEST_ID_SIZE = 128
# No request ID is empty, so this one stands for a key's limit.
LIMIT_ID = b""


@dataclass
class Compensation:
    command: str
    amount: int
    request_id: bytes


@dataclass
class RepairPlan:
    job_prefix: bytes
    # The compensations of each key, by the request ID that they undo.
    compensations: defaultdict[bytes, dict[bytes, Compensation]] = field(default_factory=lambda: defaultdict(dict))
    # The keys and request IDs of the job's changes that need a review.
    skipped: list[tuple[bytes, bytes]] = field(default_factory=list)

    def add_effect(self, step: dict[str, Any], effect: dict[str, Any]) -> None:
        key, request_id, target_id = get_bytes(effect, "key"), get_bytes(step, "request_id"), get_bytes(step, "target_id")
        fits_limit = len(UNDO_PREFIX + request_id) <= MAX_REQUEST_ID_SIZE
        undo_id = UNDO_PREFIX + (request_id if fits_limit else hashlib.sha256(request_id).digest())
        command, old, new, planned = step["command"], effect.get("previous", {}), effect.get("balance", {}), self.compensations[key]
        if not old or not new or command not in BALANCE_KEEPING_COMMANDS:
            self.skipped += [(key, compensation.request_id) for compensation in self.compensations.pop(key).values()]
            command = None
        if command == "void" and target_id in planned:
            planned[target_id].amount -= new["available"] - old["available"]
        elif not request_id.startswith(self.job_prefix):
            if command == "setlimit":  # A later limit takes precedence.
                planned.pop(LIMIT_ID, None)
        elif command == "setlimit":
            planned.setdefault(LIMIT_ID, Compensation("SETLIMIT", old["limit"], undo_id))
        elif command in ("debit", "credit"):
            planned[request_id] = Compensation("CREDIT" if command == "debit" else "AUTHORIZE", step["amount"], undo_id)
        else:
            self.skipped.append((key, undo_id))


def get_bytes(fields: dict[str, Any], name: str) -> bytes:
    return str(fields[name]).encode() if name in fields else base64.b64decode(fields.get(name + "_base64", ""))


def send_compensation(store: redis.Redis, key: bytes, compensation: Compensation) -> bool:
    """Print the command with its reply, and return False if that is an error."""
    arguments: list[bytes | int | str] = [key, compensation.amount, compensation.request_id]
    if compensation.command == "AUTHORIZE":
        arguments = [1, *arguments, "FORCE"]
    try:
        print(compensation.command, *arguments, store.execute_command(compensation.command, *arguments))  # type: ignore[no-untyped-call]
    except redis.ResponseError as error:
        print("failed:", compensation.command, *arguments, error)
        return False
    return True


def main() -> int:
    if len(sys.argv) != 3 or not sys.argv[2]:
        sys.exit(__doc__)
    plan = RepairPlan(sys.argv[2].encode())
    for record in map(json.loads, sys.stdin.buffer):
        for effect in record["effects"]:
            if "hold_id" not in effect and "hold_id_base64" not in effect:
                plan.add_effect(record["steps"][effect.get("step", 0)] if "steps" in record else record, effect)

    store = redis.Redis.from_url(sys.argv[1])
    results = [
        send_compensation(store, key, compensation)
        for key, planned in plan.compensations.items()
        for compensation in planned.values()
        if compensation.amount or compensation.command == "SETLIMIT"
    ]
    for key, undo_id in plan.skipped:
        print("review:", key, undo_id)
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
