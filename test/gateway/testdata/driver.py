"""driver.py threads|asyncio PORT: runs the calls on standard input concurrently, on one plain client of redis-py.

libraries_test.go defines the format.
"""

import asyncio
import json
import sys
import threading
from typing import Any

import redis
import redis.asyncio

uses_asyncio, port = sys.argv[1] == "asyncio", int(sys.argv[2])
client: Any = (redis.asyncio.Redis if uses_asyncio else redis.Redis)(host="127.0.0.1", port=port, protocol=3 if uses_asyncio else 2, decode_responses=True)
loop = asyncio.new_event_loop()
threading.Thread(target=loop.run_forever, daemon=True).start()
output_lock = threading.Lock()


def run_call(call: dict[str, Any]) -> None:
    pipeline = client.pipeline(transaction=call["isAtomic"])
    for command in call["commands"]:
        pipeline.execute_command(*command)
    try:
        replies = asyncio.run_coroutine_threadsafe(pipeline.execute(), loop).result() if uses_asyncio else pipeline.execute()
    except redis.RedisError as error:
        replies = [repr(error)]
    with output_lock:
        print(json.dumps({"worker": call["worker"], "replies": replies}), flush=True)


for line in sys.stdin:
    threading.Thread(target=run_call, args=(json.loads(line),), daemon=True).start()
