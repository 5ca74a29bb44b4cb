#!/usr/bin/env python3
"""Leadership must not keep returning to a preferred leader whose clock is 5% slow, with a rebalance_delay of 1 s.

Control: the clock is not skewed.
"""

import time

from harness import Cluster, Trial, ViolationError, run_check
from limits_support import get_term, inject_fault

MAX_ELECTION_COUNT = 3


def run_scenario(trial: Trial) -> str:
    cluster = Cluster(trial, "--rebalance-delay=1s")
    cluster.initialize_nodes()
    first_term = get_term(cluster, 2)
    if not trial.is_control:
        inject_fault(cluster, [1], "clock", "--skew=-0.05")
    time.sleep(30)
    election_count = get_term(cluster, 2) - first_term
    result = f"expected at most {MAX_ELECTION_COUNT} elections in 30 s, actual {election_count}"
    if election_count > MAX_ELECTION_COUNT:
        raise ViolationError(result)
    return result


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
