"""locks.py PORT: runs the actions on standard input concurrently, with redis-py's Lock. locks_test.go defines them."""

import json
import os
import sys
import threading

import redis
from redis.lock import Lock

LOCK_SECONDS = 3

client = redis.Redis(host="127.0.0.1", port=int(sys.argv[1]))
locks: dict[int, Lock] = {}


def run_action(worker: int, action: str, key: str) -> bool:
    if action == "acquire":
        locks[worker] = Lock(client, key, timeout=LOCK_SECONDS, thread_local=False)
        return bool(locks[worker].acquire(blocking=False))
    if action == "extend":
        return bool(locks[worker].extend(LOCK_SECONDS, replace_ttl=True))
    locks[worker].release()
    return True


def answer_call(line: str) -> None:
    call = json.loads(line)
    reply: bool | str
    try:
        reply = run_action(call["worker"], *call["commands"][0])
    except redis.RedisError as error:
        reply = repr(error)
    os.write(sys.stdout.fileno(), (json.dumps({"worker": call["worker"], "replies": [reply]}) + "\n").encode())


for input_line in sys.stdin:
    threading.Thread(target=answer_call, args=(input_line,), daemon=True).start()
