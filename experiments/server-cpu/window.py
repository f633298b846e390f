#!/usr/bin/env python3
"""Runs the start of a drill without its faults, and prints where the servers' time went in a window, in µs a grant. It needs perf.

    window.py CAPLINE DRILL AFTER_SECONDS FOR_SECONDS
"""
import collections
import json
import pathlib
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request

# A sample goes to the first line that matches any function on its stack.
LINES = {
    "monitor": r"runtime\.sysmon",
    "collector": r"gcDrain|gcBgMark|sweepone|bgscavenge|gcAssist",
    "scheduler": r"runtime\.(schedule|wakep|mcall|mstart)\b",
    "faults": r"asm_exc_page_fault",
    "stacks": r"runtime\.newstack",
    "snapshots": r"takeSnapshot",
    "archives": r"ledger/archive",
    "policy": r"internal/policy\.",
    "kernel": r"Kernel\)\.Apply",
    "handshakes": r"[hH]andshake",
    "x25519": r"keyPair\)\.agree",
    "sealing": r"Gate\)\.answer|custody\.\(\*Books",
    "opening": r"gate\.\(\*link\)\.serve",
    "disk": r"store\.\(\*Writer",
    "store": r"markCell|base/blob|minio|persistConn",
    "gate": r"ledger/gate\.\(\*Shard",
    "raft": r"ledger/replica",
    "writing": r"session\)\.send\b",
    "reading": r"session\)\.refill|pendingEvents",
    "loans": r"placer/peers|transfer\)\.sendRecords|[eE]rrand|askKeepers",
    "routing": r"session\)\.Receive|placer/poll",
    "verdicts": r"placer\)\.deliver",
    "bulletins": r"switchboard\)\.post|Bulletin",
    "ticks": r"keepTime",
    "links": r"wire\.\(\*(Sender|Reader)",
    "calls": r"net/http",
    "rest": r"",
}
COUNTS = ["placer_grants_total", "placer_requests_total", "ledger_requests_total", "ledger_bids_handed_back_total", "ledger_commit_seconds_count"]


def scrape(servers: dict[str, str]) -> dict[str, dict[str, float]]:
    pages = {name: urllib.request.urlopen(f"http://{address}/metrics").read().decode() for name, address in servers.items()}
    return {name: {key: float(value) for key, value in re.findall(r"^(\w+) (\S+)$", page, re.M)} for name, page in pages.items()}


def samples(recording: pathlib.Path) -> list[tuple[int, str]]:
    script = subprocess.run(["perf", "script", "-i", recording, "-F", "pid,ip,sym", "--no-inline"], capture_output=True, text=True).stdout
    stacks = [stack for stack in script.split("\n\n") if stack.strip()]
    return [(int(stack.split()[0]), next(line for line, pattern in LINES.items() if re.search(pattern, stack))) for stack in stacks]


def shares(found: list[tuple[int, str]]) -> dict[str, float]:
    return {line: count / len(found) for line, count in collections.Counter(line for _, line in found).most_common()}


def record(drill: int, role: str, seconds: str, out: pathlib.Path) -> subprocess.Popen[bytes]:
    pids = subprocess.check_output(["pgrep", "-d,", "-P", str(drill), "-f", f"servers/{role}-"], text=True).strip()
    return subprocess.Popen(["perf", "record", "-q", "-e", "cpu-clock", "-F", "299", "-g", "-o", out / role, "-p", pids, "--", "sleep", seconds])


def main(capline: str, path: str, after: str, seconds: str, out: pathlib.Path) -> None:
    plan = json.loads(pathlib.Path(path).read_text())
    plan.update(events=[], jobs=[job for job in plan["jobs"] if int(job.get("submit_at", "0s")[:-1]) < int(after) + int(seconds)])
    (out / "drill.json").write_text(json.dumps(plan))
    drill = subprocess.Popen([capline, "drill", out / "drill.json", "--out", out / "drill"], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    try:
        if not any("the clock starts" in line for line in drill.stderr):
            raise SystemExit("the drill did not start")
        threading.Thread(target=drill.stderr.read, daemon=True).start()
        servers = {log.stem: re.search(r"metrics=(\S+)", log.read_text()).group(1) for log in sorted(out.rglob("[lp]*.log"))}
        time.sleep(int(after))
        before = scrape(servers)
        for recorder in [record(drill.pid, role, seconds, out) for role in ("ledger", "placer")]:
            recorder.wait()
        now = scrape(servers)
    finally:
        drill.send_signal(signal.SIGINT)
        drill.wait()
    counts = [sum(now[name].get("capline_" + key, 0) - before[name].get("capline_" + key, 0) for name in now) for key in COUNTS]
    print("grants, requests, turns, bids handed back, entries:", *map(int, counts))
    for role in ("ledger", "placer"):
        spent = [now[name]["process_cpu_seconds_total"] - before[name]["process_cpu_seconds_total"] for name in now if name.startswith(role)]
        each = sum(spent) * 1e6 / counts[0]
        print(f"{role}s {each:.1f} us, seconds", *(f"{s:.2f}" for s in spent))
        found = samples(out / role)
        print(", ".join(f"{line} {share * each:.1f}" for line, share in shares(found).items()))
        pids = sorted({pid for pid, _ in found})
        print("samples in each one's monitor/scheduler:", *(f"{found.count((pid, 'monitor'))}/{found.count((pid, 'scheduler'))}" for pid in pids))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        main(*sys.argv[1:], pathlib.Path(folder))
