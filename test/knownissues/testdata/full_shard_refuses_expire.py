#!/usr/bin/env python3
"""L8: expiry changes work under OOM.

Trigger: every key of a full shard of 32 MiB gets a TTL between one and two days. Control: every key gets a TTL of one day.
"""

import random

from commands_support import RawConnection
from expire_exceeds_memory_limit import DAY_S, MAX_KEY_COUNT, MEMORY_LIMIT_MIB, execute_pipeline
from harness import Cluster, ErrorReply, SetupError, Trial, ViolationError, run_check


def run_scenario(trial: Trial) -> str:
    cluster = Cluster(trial, f"--memory-limit-mib={MEMORY_LIMIT_MIB}")
    cluster.initialize_nodes()
    keys, jitter_s = [f"k{index}" for index in range(MAX_KEY_COUNT)], 1 if trial.is_control else DAY_S
    with RawConnection(cluster.get_port(1)) as connection:
        last_reply = execute_pipeline(connection, [("SET", key, 100) for key in keys])[-1]
        if not isinstance(last_reply, ErrorReply) or last_reply.get_code() != "OOM":
            raise SetupError(f"the last SET returned {last_reply!r}, expected OOM")
        replies = execute_pipeline(connection, [("EXPIRE", key, DAY_S + random.randrange(jitter_s)) for key in keys])
    errors = [reply for reply in replies if isinstance(reply, ErrorReply)]
    description = f"expected no error from {len(keys)} EXPIREs, actual {len(errors)} {errors[:1]}"
    if errors:
        raise ViolationError(description)
    return description


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
