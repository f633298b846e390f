"""Checks a record against the docs' promises. Exits with 1, and names the first events, if one is broken."""

import argparse
import json
import pathlib
import pickle
import sys
from collections import Counter

import accounts
import budgets
import data
import jobs
import losses
import readers
import rewinds
import rotation
import slices
import usage
import witness
from history import Event, Findings, History, join_slices
from plant import PLANTS


def judge(events: list[Event]) -> Findings:
    findings, events = Findings(), sorted(events, key=lambda e: e["t"])
    findings.check("the run came to its end", any(e["k"] == "end" for e in events), events[-1])
    for branch in rewinds.branches(events):
        history = History(branch, findings)
        for area in budgets, accounts, jobs, losses, data, readers, rotation, slices, usage, witness:
            for check in area.CHECKS:
                check(history)
    rewinds.check_across(events, findings)
    return findings


def report(events: list[Event], verbose: bool) -> bool:
    findings = judge(events)
    counts = Counter(e["k"] for e in events)
    print(", ".join(f"{kind}: {counts[kind]}" for kind in ("job", "key", "read", "fault", "rewound", "loss", "restored")))
    if verbose:
        for promise, count in sorted(findings.checked.items()):
            print(f"{count:9} {promise}")
    for promise, lines in findings.broken.items():
        print(f"BROKEN {promise}: {len(lines)} of {findings.checked[promise]}", *(line[:500] for line in list(lines)[:4]), sep="\n    ")
    return not findings.broken


def try_plants(events: list[Event]) -> bool:
    sound, missed = pickle.dumps(events), 0
    for promise, plant in PLANTS:
        spoilt = pickle.loads(sound)
        try:
            spoilt += plant(History(spoilt, Findings())) or []
        except IndexError:
            print("nothing to spoil:", f"{promise} ({plant.__name__})")
            continue
        caught = promise in judge(spoilt).broken
        print("caught:" if caught else "MISSED:", f"{promise} ({plant.__name__})", flush=True)
        missed += not caught
    return not missed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=pathlib.Path)
    parser.add_argument("-v", "--verbose", action="store_true", help="say how often each promise was checked")
    parser.add_argument("--plants", action="store_true", help="then spoil the record in each way, and see that the check fails")
    args = parser.parse_args()
    with args.record.open() as lines:
        events = [json.loads(line) for line in lines if line.endswith("\n")]
    join_slices(events)
    return 0 if report(events, args.verbose) and (not args.plants or try_plants(events)) else 1


sys.exit(main())
