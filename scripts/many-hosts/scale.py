#!/usr/bin/env python3
"""Prints a drill with a share of another's owners and work, and so with about the same floor.

Jobs of one fixed size shrink. Jobs whose sizes are drawn from a range become fewer.
"""

import argparse
import json
import pathlib


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=pathlib.Path)
    parser.add_argument("share", type=float, help="such as 0.25")
    args = parser.parse_args()

    drill = json.loads(args.file.read_bytes())
    named = [owner.rpartition("-") for event in drill.get("events", []) for owner in event.get("owners", [])]
    for owners in drill["fleet"]:
        needed = (int(number) + 1 for name, _, number in named if name == owners["name"])
        owners["owners"] = max(1, round(owners["owners"] * args.share), *needed)
    for jobs in drill["jobs"]:
        field = "count" if isinstance(jobs["groups"], list) else "groups"
        jobs[field] = max(1, round(jobs.get(field, 1) * args.share))
    print(json.dumps(drill, indent=1))


if __name__ == "__main__":
    main()
