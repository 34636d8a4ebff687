#!/usr/bin/env python3
"""Says where the time of a run of play.py went. RECORDS has each machine's records in a folder with its name."""

import argparse
import csv
import json
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from itertools import pairwise
from pathlib import Path
from typing import Any

from plan import Plan

Rates = dict[str, float]
# A heading, the totals whose rates are added up for it, and a factor.
USES = [
    ("torc computes, in cores", ["torc_user", "torc_system"], 1),
    ("of that in the kernel", ["torc_system"], 1),
    ("the whole machine computes", ["machine_busy"], 1),
    ("its host withholds", ["stolen"], 1),
    ("% of the time in stalls over 10 ms", ["stalled"], 100),
    ("Mbit/s received", ["bytes_in"], 8e-6),
    ("Mbit/s sent", ["bytes_out"], 8e-6),
    ("packets a second, both ways", ["packets_in", "packets_out"], 1),
    ("segments sent again a second", ["resent"], 1),
    ("% of the time with the disk busy", ["disk_busy"], 100),
    ("disk reads a second", ["disk_reads"], 1),
    ("disk writes a second", ["disk_writes"], 1),
    ("disk flushes a second", ["disk_flushes"], 1),
    ("MB/s read", ["disk_bytes_read"], 1e-6),
    ("MB/s written", ["disk_bytes_written"], 1e-6),
    ("major faults a second", ["major_faults"], 1),
]


def lines(file: Path) -> list[Any]:
    return [json.loads(line) for line in file.read_text().splitlines() if line[-1] in "]}"] if file.exists() else []


def quantile(values: Sequence[float], share: float) -> float:
    return sorted(values)[min(len(values) - 1, int(share * len(values)))]


def table(headings: Sequence[object], rows: Iterable[Sequence[object]]) -> None:
    print("\n| " + " | ".join(map(str, headings)) + " |\n|---|" + "--:|" * (len(headings) - 1))
    for row in rows:
        print(
            "| "
            + " | ".join(f"{it:,.{2 if it < 10 else 0}f}" if isinstance(it, float) else str(it) for it in row)
            + " |"
        )


def rates(file: Path, start: float, end: float) -> Rates:
    """How fast each total grew. One that falls has begun anew with its process."""
    samples = [it for it in lines(file) if start <= it["time"] <= end]
    grown: Rates = defaultdict(float)
    for before, after in pairwise(samples):
        for name, value in after.items():
            grown[name] += max(0, value - before.get(name, 0))
    return defaultdict(float, {name: value / grown["time"] for name, value in grown.items()})


def print_uses(title: str, records: Path, names: list[str], start: float, end: float) -> None:
    machines = {name: used for name in names if (used := rates(records / name / "samples", start, end))}
    rows = []
    for heading, totals, factor in USES if machines else []:
        values = {name: float(factor * sum(used[it] for it in totals)) for name, used in machines.items()}
        spread = [quantile(list(values.values()), share) for share in [0.5, 0.9, 1]]
        rows.append([heading, *spread, max(values, key=values.__getitem__)])
    table([title, "median", "90%", "most", "at"], rows)


def print_load(plan: Plan, records: Path) -> None:
    events: dict[str, dict[str, float]] = defaultdict(dict)
    for file in records.glob("*/events"):
        for at, event in (line.split(maxsplit=1) for line in file.read_text().splitlines()):
            events[event].setdefault(file.parent.name, float(at))
    start, ends = min(events["load begins"].values()), events["load ends"]
    half, most, last = (quantile(list(ends.values()), share) - start for share in [0.5, 0.9, 1])
    print(
        f"Half of {len(ends)} shares were loaded after {half:.0f} s, 90% after {most:.0f} s, and all after {last:.0f} s."
    )
    print(f"The last were {sorted(ends, key=ends.__getitem__)[-5:]}, and {len(events['load fails'])} began again.")
    print_uses("nodes, until 90% had loaded", records, plan.all_nodes, start, start + most)


def on_time(counts: Counter[str]) -> str:
    return f"{counts['on_time'] / max(1, counts['offered'] - counts['conflicts']):.3%}"


def print_day(plan: Plan, records: Path, label: str, seconds: range, apart: list[str]) -> None:
    names = [name for name in plan.all_gateways if name not in apart and plan.site_of(name) not in apart]
    files = {name: file for name in names if (file := records / name / f"{label}.json").exists()}
    counts: dict[object, Counter[str]] = defaultdict(Counter)
    latencies: dict[str, Counter[int]] = defaultdict(Counter)
    causes: Counter[str] = Counter()
    floor: dict[str, list[int]] = {}
    for name, file in files.items():
        report = json.loads(file.read_text())
        start = report["started_at"]
        for second in report["timeline"][seconds.start : seconds.stop]:
            for kind in report["operations"]:
                for key in ["all", kind, name, second["second"] // 10]:
                    counts[key].update(second.get(kind, {}))
                latencies[kind].update(dict(second["latencies_ms"].get(kind, [])))
        misses = csv.DictReader(file.with_suffix(".misses").open())
        causes.update(f"{it['operation']} {it['cause']}" for it in misses if int(float(it["due"])) in seconds)
        reads = (read for line in lines(records / name / "floor") for read in line)
        floor[name] = [milliseconds for at, milliseconds in reads if int(at - start) in seconds]

    def ideal(reads: list[int]) -> str:
        return f"{sum(it <= 90 for it in reads) / max(1, len(reads)):.3%}"

    everywhere = [it for reads in floor.values() for it in reads]
    print(f"{on_time(counts['all'])} were on time at {len(files)} gateways: {dict(counts['all'])}.")
    print(f"{ideal(everywhere)} of the ideal reads were, with a median of {quantile(everywhere or [0], 0.5)} ms.")
    print("By 10 s:", *(on_time(counts[tenth]) for tenth in sorted(it for it in counts if isinstance(it, int))))
    ordered = {kind: sorted(served.elements()) or [0] for kind, served in latencies.items()}
    rows = (
        [kind, on_time(counts[kind]), *(quantile(it, q) for q in [0.5, 0.99, 0.999])] for kind, it in ordered.items()
    )
    table(["operation", "on time", "median, ms", "99%", "99.9%"], rows)
    worst = sorted(files, key=lambda name: counts[name]["on_time"] / max(1, counts[name]["offered"]))
    gateways = ([name, plan.site_of(name), on_time(counts[name]), ideal(floor[name])] for name in worst)
    table(["gateway", "site", "on time", "floor"], gateways)
    table(["cause", "misses"], causes.most_common(14))
    for title, machines in [("nodes", plan.all_nodes), ("gateways", names)]:
        print_uses(title, records, machines, start + seconds.start, start + seconds.stop)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan", type=Path)
    parser.add_argument("records", type=Path)
    parser.add_argument("label", nargs="?", help="the day to account for, and without one the load")
    parser.add_argument("--seconds", type=int, nargs=2, metavar=("FROM", "TO"), help="only these of the day")
    parser.add_argument("--without", nargs="+", default=[], metavar="NAME", help="leave out these gateways or sites")
    args = parser.parse_args()
    plan = Plan.read(args.plan)
    if args.label:
        print_day(plan, args.records, args.label, range(*args.seconds or [plan.seconds]), args.without)
    else:
        print_load(plan, args.records)


if __name__ == "__main__":
    main()
