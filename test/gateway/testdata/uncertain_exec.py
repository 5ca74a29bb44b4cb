"""uncertain_exec.py PORT KEY FORM: increments KEY in a transaction of a renamed redis-py, and prints "exception" or the result.

In the form "separate", each request arrives alone, as can happen by chance with commands of just over 6,000 bytes.
"""

import sys
from typing import Any

import redis

port, key, form = int(sys.argv[1]), sys.argv[2], sys.argv[3]


class SeparatingConnection(redis.Connection):
    """Sends each request of a pipeline once the server has read the previous one."""

    def __init__(self, **options: Any) -> None:
        super().__init__(**options)  # type: ignore[no-untyped-call]
        self.early_replies: list[Any] = []

    def pack_commands(self, commands: Any) -> Any:
        *leading_commands, last_command = commands
        replies = []
        for command in leading_commands:
            self.send_packed_command(self.pack_command(*command))  # type: ignore[no-untyped-call]
            replies.append(self.read_response())
        self.early_replies = replies
        return self.pack_command(*last_command)  # type: ignore[no-untyped-call]

    def read_response(self, *arguments: Any, **options: Any) -> Any:
        return self.early_replies.pop(0) if self.early_replies else super().read_response(*arguments, **options)  # type: ignore[no-untyped-call]


client = redis.Redis(host="127.0.0.1", port=port, lib_name="payments")
if form == "separate":
    client.connection_pool.connection_class = SeparatingConnection
pipeline = client.pipeline()
pipeline.set(f"{{{key}}}padding", "v" * 6001)
pipeline.incr(key)
try:
    print(pipeline.execute(), end="")
except (redis.ResponseError, redis.InvalidResponse, ValueError):
    print("exception", end="")
