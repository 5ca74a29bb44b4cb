"""Reduces the lines of repeated runs to the median and the worst of each figure, for results.py."""

import re
import statistics
from collections.abc import Iterable

# The pattern of each figure in a line of measure.py. The highest value is the worst, except for the rate.
FIGURES = {
    "read": r"read [\d.]+/([\d.]+)/",
    "write": r"(?<!/)write [\d.]+/([\d.]+)",
    "cores": r"cores ([\d.]+)",
    "lag": r"lag ([\d.]+)",
    "steal": r"steal ([\d.]+)",
    "feed": r"feed ([\d.]+)",
    "rate": r"rate ([\d.]+)",
}


def summarize_lines(lines: Iterable[str]) -> list[str]:
    """Returns a line for each label that occurs more than once. read and write are the p99."""
    runs: dict[str, list[str]] = {}
    for line in lines:
        label, _, text = line.partition(": ")
        runs.setdefault(label, []).append(text)
    return [summary for label, texts in runs.items() if len(texts) > 1 and (summary := summarize_runs(label, texts))]


def summarize_runs(label: str, texts: list[str]) -> str:
    cells = []
    for name, pattern in FIGURES.items():
        if values := [float(match[1]) for text in texts if (match := re.search(pattern, text))]:
            cells.append(f"{name} {statistics.median(values):g} ({min(values) if name == 'rate' else max(values):g})")
    warnings = [word for word in ("FAILED", "ELECTIONS") if any(word in text for text in texts)]
    return " ".join([f"{label} x{len(texts)}:", *cells, *warnings]) if cells else ""
