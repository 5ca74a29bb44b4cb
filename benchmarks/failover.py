"""Runs leasekv chaos availability, and prints one line for each event, for results.py."""

import re
import subprocess
import tempfile

from cluster import CURRENT_PROGRAM

# The short name of each printed column of the report.
COLUMNS = {
    "failed reads": "failed-reads",
    "failed debits": "failed-debits",
    "longest read gap": "gap",
    "slowest debit": "debit",
    "elections": "elections",
    "read p99 after": "p99",
    "debit p99 after": "debit-p99",
    "steal": "steal",
}
NOTE_PREFIXES = ("between trials", "second load", "generator:", "verdict:")


def measure_events(label: str, flags: list[str]) -> None:
    """Prints the worst trial. Raises an error after a wrong answer, but not after a failed request."""
    with tempfile.TemporaryDirectory(prefix="leasekv-failover-") as directory:
        command = [CURRENT_PROGRAM, "chaos", "availability", "--output", directory, "--temp-dir", directory, *flags]
        process = subprocess.run(command, capture_output=True, text=True, check=False)
    lines = process.stdout.splitlines()
    table = [cells for cells in (re.split(r" {2,}", line.strip()) for line in lines) if len(cells) > len(COLUMNS)]
    for cells in table[1:]:
        worst = {name: cell.rpartition(" / ")[2].replace(" ", "") for name, cell in zip(table[0], cells, strict=True)}
        print(f"{label}/{worst['event']}: " + " ".join(f"{name} {worst[column]}" for column, name in COLUMNS.items()), flush=True)
    print(f"{label}: " + "; ".join(" ".join(line.split()) for line in lines if line.startswith(NOTE_PREFIXES)), flush=True)
    if process.returncode != 0:
        raise RuntimeError(f"chaos availability exited with status {process.returncode}: {process.stderr[-400:]}")
