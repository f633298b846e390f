#!/usr/bin/env python3
"""measure.py CAPLINE DRILL OUT runs a drill on Linux, and prints its figures with the bytes that its ledgers wrote to their disks."""

import json
import pathlib
import subprocess
import sys
import time


def note_writes(out: str, written: dict[str, int]) -> None:
    for process in pathlib.Path("/proc").glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_text(errors="replace").split("\0")
            if "ledger" in words and any(word.startswith(out) for word in words):
                written[process.name] = int((process / "io").read_text().split("\nwrite_bytes: ")[1].split()[0])
        except OSError:
            continue  # It has ended.


def main() -> None:
    capline, drill, out = sys.argv[1], sys.argv[2], pathlib.Path(sys.argv[3]).resolve()
    run = subprocess.Popen([capline, "drill", drill, "--out", out])
    written: dict[str, int] = {}
    while run.poll() is None:
        note_writes(str(out), written)
        time.sleep(1)
    summary = json.loads((out / "summary.json").read_text())
    wanted = "passed", "seconds", "floor_seconds", "longest_stall_s", "store_writes", "ledgers", "placers", "fleet"
    print({name: summary[name] for name in wanted}, f"ledgers wrote {sum(written.values()) / 1e6:.0f} MB")


if __name__ == "__main__":
    main()
