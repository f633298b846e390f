#!/usr/bin/env python3
"""Runs a drill that kills no server, and prints what its servers counted and spent, in thousands and in seconds of CPU.

    count.py CAPLINE DRILL OUT [--every SECONDS] [--profile SECONDS]

With --profile, OUT.profiles gets each server's CPU and heap profiles, one of each for every so many seconds.
"""
import argparse
import collections
import json
import pathlib
import re
import subprocess
import threading
import urllib.request

COLUMNS = {
    "grant": ("capline_placer_grants_total", 1e3),
    "asked": ("capline_placer_requests_total", 1e3),
    "turns": ("capline_ledger_requests_total", 1e3),
    "dealt": ("capline_placer_bids_granted_total", 1e3),
    "back": ("capline_ledger_bids_handed_back_total", 1e3),
    "decl": ("capline_placer_bids_declined_total", 1e3),
    "earn": ("capline_placer_bids_earning_total", 1e3),
    "entry": ("capline_ledger_commit_seconds_count", 1e3),
    "ledg": ("ledger:process_cpu_seconds_total", 1),
    "plac": ("placer:process_cpu_seconds_total", 1),
}


def get(address, path):
    return urllib.request.urlopen(f"http://{address}{path}").read()


def scrape(servers):
    totals = collections.Counter()
    for name, address in servers.items():
        for key, value in re.findall(r"^(\w+) (\S+)$", get(address, "/metrics").decode(), re.M):
            totals[key if key.startswith("capline") else f"{name.split('-')[0]}:{key}"] += float(value)
    return totals


def profile(address, seconds, stem):
    try:
        for n in range(1 << 30):
            pathlib.Path(f"{stem}.{n}.cpu").write_bytes(get(address, f"/debug/pprof/profile?seconds={seconds}"))
            pathlib.Path(f"{stem}.{n}.heap").write_bytes(get(address, "/debug/pprof/heap"))
    except OSError:
        pass  # the drill has stopped its servers


def row(now, before):
    print(*(f"{(now[key] - before[key]) / unit:.{0 if unit > 1 and name != 'entry' else 1}f}" for name, (key, unit) in COLUMNS.items()), flush=True)


def main():
    parser = argparse.ArgumentParser()
    for name in ("capline", "drill", "out"):
        parser.add_argument(name)
    parser.add_argument("--every", type=float, default=1)
    parser.add_argument("--profile", type=int)
    args = parser.parse_args()
    out = pathlib.Path(args.out)
    drill = subprocess.Popen([args.capline, "drill", args.drill, "--out", out], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    if not any("the clock starts" in line for line in drill.stderr):
        raise SystemExit("the drill did not start")
    servers = {log.stem: re.search(r"metrics=(\S+)", log.read_text()).group(1) for log in out.rglob("[lp]*.log")}
    stopped = threading.Event()
    threading.Thread(target=lambda: [stopped.set() for line in drill.stderr if "the clock stops" in line], daemon=True).start()
    if args.profile:
        folder = pathlib.Path(f"{out}.profiles")
        folder.mkdir(exist_ok=True)
        for name, address in servers.items():
            threading.Thread(target=profile, args=(address, args.profile, folder / name), daemon=True).start()
    print(*COLUMNS)
    first = last = scrape(servers)
    while not stopped.is_set() and drill.poll() is None:
        stopped.wait(args.every)
        try:
            last, before = scrape(servers), last
        except OSError:
            break  # the drill has stopped its servers
        row(last, before)
    print("all", end=" ")
    row(last, first)
    drill.wait()
    s = json.loads((out / "summary.json").read_text())
    for role in ("ledgers", "placers", "fleet"):
        print(f"{role} {s[role]['cpu_seconds'] / s['grants'] * 1e6:.1f} us, {s[role]['peak_mib']} MiB, {s[role]['peak_private_mib']} private")
    print(f"passed {s['passed']} {s['broken']}, {s['seconds']:.1f} s, {s['grants']} grants, {s['requests']} requests")
    print(f"{s['server_cpu_seconds'] / s['grants'] * 1e6:.1f} us a grant")


main()
