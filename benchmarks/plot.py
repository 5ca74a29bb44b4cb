#!/usr/bin/env python3
"""Plots latency.csv as SVG: benchmarks/plot.py > journal/latency.svg"""

import csv
import math
from html import escape
from pathlib import Path

LEFT, RIGHT, TOP, BOTTOM = 70, 640, 20, 380
RATE_RANGE, LATENCY_RANGE = (3e3, 1e7), (0.3, 5e3)
COLORS = ("#0072b2", "#56b4e9", "#777777", "#d55e00", "#e69f00", "#009e73")
TARGET_MILLISECONDS = 2


def scale_logarithmically(value: float, limits: tuple[float, float], start: int, end: int) -> int:
    return round(start + (end - start) * math.log(value / limits[0]) / math.log(limits[1] / limits[0]))


def compute_x(rate: float) -> int:
    return scale_logarithmically(rate, RATE_RANGE, LEFT, RIGHT)


def compute_y(milliseconds: float) -> int:
    return scale_logarithmically(milliseconds, LATENCY_RANGE, BOTTOM, TOP)


def print_axes() -> None:
    for rate in (4_000, 40_000, 400_000, 4_000_000):
        x = compute_x(rate)
        print(f'<path d="M{x} {TOP}V{BOTTOM}" stroke="#ddd"/><text x="{x}" y="{BOTTOM + 18}" text-anchor="middle">{rate:,}</text>')
    for milliseconds in (1, 10, 100, 1000):
        y = compute_y(milliseconds)
        print(f'<path d="M{LEFT} {y}H{RIGHT}" stroke="#ddd"/><text x="{LEFT - 6}" y="{y + 4}" text-anchor="end">{milliseconds:,}</text>')
    y = compute_y(TARGET_MILLISECONDS)
    print(f'<path d="M{LEFT} {y}H{RIGHT}" stroke="#000" stroke-dasharray="4"/><text x="{LEFT + 30}" y="{y - 5}">{TARGET_MILLISECONDS} ms target</text>')
    print(f'<text x="{(LEFT + RIGHT) // 2}" y="{BOTTOM + 42}" text-anchor="middle">reads per second, with one write for 16 reads</text>')
    print(f'<text transform="translate(18 {(TOP + BOTTOM) // 2}) rotate(-90)" text-anchor="middle">read p99 (ms)</text>')


def main() -> None:
    series: dict[str, list[tuple[int, int]]] = {}
    with (Path(__file__).parent / "latency.csv").open(newline="", encoding="utf-8-sig") as file:
        for row in csv.DictReader(file):
            series.setdefault(row["system"], []).append((compute_x(float(row["reads_per_second"])), compute_y(float(row["read_p99_ms"]))))
    print('<svg xmlns="http://www.w3.org/2000/svg" width="840" height="435" font-family="sans-serif" font-size="13">')
    print('<rect width="100%" height="100%" fill="#fff"/>')
    print_axes()
    for index, (name, points) in enumerate(series.items()):
        color, legend_y = COLORS[index % len(COLORS)], TOP + 20 + 22 * index
        path = "L".join(f"{x} {y}" for x, y in points)
        print(f'<path d="M{path}M{RIGHT + 15} {legend_y}h22" fill="none" stroke="{color}" stroke-width="{2 if index else 4}"/>')
        print("".join(f'<circle cx="{x}" cy="{y}" r="4" fill="{color}"/>' for x, y in points))
        print(f'<text x="{RIGHT + 44}" y="{legend_y + 4}">{escape(name)}</text>')
    print("</svg>")


if __name__ == "__main__":
    main()
