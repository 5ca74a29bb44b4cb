"""feed.py PORT: prints the number of set records in all feeds, for RESP2 and for RESP3."""

import sys
from typing import Any

from redis.cluster import RedisCluster


def count_records(protocol: int) -> int:
    cluster: Any = RedisCluster(host="127.0.0.1", port=int(sys.argv[1]), protocol=protocol, decode_responses=True)
    record_count = 0
    for stream in cluster.execute_command("FEEDS", target_nodes=cluster.get_random_node()):
        cursor = "0"
        while reply := cluster.xread({stream: cursor}, count=100, block=10):
            entries = reply[0][1] if protocol == 2 else reply[stream][0]
            record_count += sum(fields["command"] == "set" for _, fields in entries)
            cursor = entries[-1][0]
    return record_count


print(*{count_records(2), count_records(3)})
