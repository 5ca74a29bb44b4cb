#!/usr/bin/env python3
"""P5: with the fast profile, lease reads must resume within 2 E after a lagging bare majority restarts.

Control: the read mode is lease, in which the client times no lease of its own.
"""

import contextlib

from harness import SetupError, Trial, ViolationError, run_check


def run_scenario(trial: Trial) -> str:
    read_mode = "lease" if trial.is_control else "client-lease"
    with contextlib.chdir(trial.directory):
        result = trial.run_command("chaos", "f1-restart", "--shards=2", "--profile=fast", f"--read-mode={read_mode}", must_succeed=False)
    for line in result.stdout.splitlines():
        if "no leader answered a lease read" in line:
            raise ViolationError(line)
    if result.returncode != 0:
        raise SetupError(result.stdout)
    return "lease reads resumed within 2 E"


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario}, trial_count=3)
