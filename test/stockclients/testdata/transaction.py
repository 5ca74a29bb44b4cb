"""transaction.py PORT KEY COMMAND...: prints the results of a transaction before COMMAND and of one after it."""

import subprocess
import sys
from typing import Any

from redis.cluster import RedisCluster

port, key, *command = sys.argv[1:]
cluster: Any = RedisCluster(host="127.0.0.1", port=int(port))


def increment_twice(is_watched: bool) -> int:
    with cluster.pipeline(transaction=True) as pipeline:
        if is_watched:
            pipeline.watch(key)
            pipeline.multi()
        return int(pipeline.incr(key).incr(key).execute()[1])


before = increment_twice(is_watched=True)
subprocess.run(command, check=True, capture_output=True)
print(before, increment_twice(is_watched=False))
