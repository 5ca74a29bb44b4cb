"""keyspace.py PORT COMMAND...: runs COMMAND during a scan, and prints the number of distinct keys and DBSIZE."""

import subprocess
import sys

from redis.cluster import RedisCluster

cluster = RedisCluster(host="127.0.0.1", port=int(sys.argv[1]))
iterator = cluster.scan_iter()
keys: set[bytes] = {next(iterator)}
subprocess.run(sys.argv[2:], check=True, stdout=subprocess.DEVNULL)
keys.update(iterator)
print(len(keys), cluster.dbsize(target_nodes=RedisCluster.PRIMARIES))
