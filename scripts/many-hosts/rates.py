#!/usr/bin/env python3
"""Prints rates over time from host.sh's samples: how busy each role's hosts were, the part of that which other guests took, the cores and memory that it used, and counters a second."""

import argparse
import collections
import glob
import gzip
import itertools

# A sample's change is spread over the steps that it spans, in so many parts.
PARTS = 5
TICKS_A_SECOND = 100
PAGES_A_GIB = 1 << 18

Sample = dict[str, float]
# Rates are by step, role and name. Counters have no role, since their names tell it.
Rates = dict[tuple[int, str, str], float]


def read_samples(path: str) -> list[Sample]:
    samples: list[Sample] = []
    with gzip.open(path, "rt") as lines:
        for words in map(str.split, lines):
            if words[0] == "@":
                samples.append(dict(zip(("at", "busy", "ticks", "ours", "pages", "processes", "stolen"), map(float, words[1:]))))
            else:
                name = words[0].split("{")[0].removeprefix("capline_").removesuffix("_total")
                samples[-1][name] = samples[-1].get(name, 0) + float(words[-1])
    return samples


def add_rates(rates: Rates, role: str, samples: list[Sample], start: float, step: float, levels: set[str]) -> None:
    for before, after in itertools.pairwise(samples):
        for part in range(PARTS):
            at = before["at"] + (part + 0.5) * (after["at"] - before["at"]) / PARTS
            for name in before.keys() & after.keys() - {"at"}:
                if name in levels:
                    gain = after[name] * (after["at"] - before["at"])
                else:
                    gain = max(0, after[name] - before[name])  # a restart sets a counter back
                rates[int((at - start) // step), "" if "_" in name else role, name] += gain / PARTS / step


def use_of(rates: Rates, row: int, role: str) -> str:
    busy, stolen, ticks, ours, pages = (rates[row, role, name] for name in ("busy", "stolen", "ticks", "ours", "pages"))
    return f"{busy / max(ticks, 1):.0%}/{stolen / max(ticks, 1):.0%}/{ours / TICKS_A_SECOND:.1f}/{pages / PAGES_A_GIB:.1f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("start", type=float, help="the Unix time of second 0")
    parser.add_argument("step", type=float, help="seconds in a row")
    parser.add_argument("roles", nargs="+", metavar="ROLE=DIRS", help="the hosts' LOGS folders, as patterns with commas between")
    parser.add_argument("--counters", nargs="+", default=[], help="metrics, without capline_ and _total, such as ledger_grants")
    parser.add_argument("--gauges", nargs="+", default=[], help="metrics to show as they stand, summed over the hosts")
    args = parser.parse_args()

    roles: dict[str, str] = dict(role.split("=", 1) for role in args.roles)
    rates: Rates = collections.defaultdict(float)
    for role, patterns in roles.items():
        paths = [path for pattern in patterns.split(",") for path in glob.glob(f"{pattern}/samples.gz")]
        if not paths:
            parser.error(f"no samples.gz in {patterns}")
        for path in paths:
            add_rates(rates, role, read_samples(path), args.start, args.step, {"pages", *args.gauges})

    metrics = args.counters + args.gauges
    print("s", *(f"{role}:busy/stolen/cores/GiB" for role in roles), *metrics, sep="\t")
    for row in sorted({row for row, _, _ in rates}):
        use = (use_of(rates, row, role) for role in roles)
        print(int(row * args.step), *use, *(f"{rates[row, '', name]:.0f}" for name in metrics), sep="\t")


if __name__ == "__main__":
    main()
