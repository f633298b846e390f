#!/usr/bin/env python3
"""Prints rates over time from host.sh's samples: how busy each role's hosts were, the cores that it used, and counters a second."""

import argparse
import collections
import glob
import gzip
import itertools

# A sample's change is spread over the steps that it spans, in so many parts.
PARTS = 5
TICKS_A_SECOND = 100

Sample = dict[str, float]
# Rates are by step, role and name. Counters have no role, since their names tell it.
Rates = dict[tuple[int, str, str], float]


def read_samples(path: str) -> list[Sample]:
    samples: list[Sample] = []
    with gzip.open(path, "rt") as lines:
        for words in map(str.split, lines):
            if words[0] == "@":
                samples.append(dict(zip(("at", "busy", "ticks", "ours"), map(float, words[1:]))))
            else:
                name = words[0].split("{")[0].removeprefix("capline_").removesuffix("_total")
                samples[-1][name] = samples[-1].get(name, 0) + float(words[-1])
    return samples


def add_rates(rates: Rates, role: str, samples: list[Sample], start: float, step: float) -> None:
    for before, after in itertools.pairwise(samples):
        for part in range(PARTS):
            at = before["at"] + (part + 0.5) * (after["at"] - before["at"]) / PARTS
            for name in before.keys() & after.keys() - {"at"}:
                gain = max(0, after[name] - before[name])  # a restart sets a counter back
                rates[int((at - start) // step), "" if "_" in name else role, name] += gain / PARTS / step


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("start", type=float, help="the Unix time of second 0")
    parser.add_argument("step", type=float, help="seconds in a row")
    parser.add_argument("roles", nargs="+", metavar="ROLE=DIRS", help="the hosts' OUT folders, as patterns with commas between")
    parser.add_argument("--counters", nargs="+", default=[], help="metrics, without capline_ and _total, such as ledger_grants")
    args = parser.parse_args()

    roles: dict[str, str] = dict(role.split("=", 1) for role in args.roles)
    rates: Rates = collections.defaultdict(float)
    for role, patterns in roles.items():
        paths = [path for pattern in patterns.split(",") for path in glob.glob(f"{pattern}/samples.gz")]
        if not paths:
            parser.error(f"no samples.gz in {patterns}")
        for path in paths:
            add_rates(rates, role, read_samples(path), args.start, args.step)

    print("s", *(f"{role}:busy/cores" for role in roles), *args.counters, sep="\t")
    for row in sorted({row for row, _, _ in rates}):
        use = (f"{rates[row, role, 'busy'] / max(rates[row, role, 'ticks'], 1):.0%}/{rates[row, role, 'ours'] / TICKS_A_SECOND:.1f}" for role in roles)
        print(int(row * args.step), *use, *(f"{rates[row, '', name]:.0f}" for name in args.counters), sep="\t")


if __name__ == "__main__":
    main()
