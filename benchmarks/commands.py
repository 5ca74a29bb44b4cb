"""Compares hashes and scripts with Valkey in the closed loop of valkey-benchmark, for results.py."""

import csv
import subprocess

from cluster import format_cpus

SMALL_FIELDS = [word for index in range(10) for word in (f"field:{index}", "v" * 20)]
LARGE_FIELDS = [word for index in range(2000) for word in (f"{index:012}", "v" * 110)]
PIPELINED = "-c 50 -P 20"
# The options of valkey-benchmark, and the command. It replaces __rand_int__ by 12 digits, below the number of -r.
TESTS = {
    "hget-10": (f"{PIPELINED} -n 1000000", ["HGET", "small", "field:9"]),
    "hset-10": (f"{PIPELINED} -n 200000", ["HSET", "small", "field:9", "w" * 20]),
    "hget-2000": (f"{PIPELINED} -n 200000 -r 2000", ["HGET", "large", "__rand_int__"]),
    "hset-2000": ("-c 50 -n 10000 -r 2000", ["HSET", "large", "__rand_int__", "w" * 110]),
    "script": (f"{PIPELINED} -n 100000", ["EVAL", "local n = redis.call('incr', KEYS[1]) return {n, redis.call('pttl', KEYS[1])}", "1", "counter"]),
}


def measure_commands(label: str, port: int) -> None:
    """The server on port must serve all slots."""
    for key, fields in (("small", SMALL_FIELDS), ("large", LARGE_FIELDS)):
        subprocess.run(["valkey-cli", "-e", "-p", str(port), "HSET", key, *fields], stdout=subprocess.DEVNULL, check=True)
    for name, (options, command) in TESTS.items():
        arguments = ["taskset", "-c", format_cpus(0, 0.25), "valkey-benchmark", "-p", str(port), "--csv", *options.split(), *command]
        row = next(csv.DictReader(subprocess.run(arguments, capture_output=True, text=True, check=True).stdout.splitlines()))
        print(f"{name}/{label}: rate {float(row['rps']):.0f}", flush=True)
