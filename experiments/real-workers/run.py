#!/usr/bin/env python3
"""Runs a folder of mail on a local cluster with real workers, and prints the job's time over their CPU time a core."""

import argparse
import contextlib
import csv
import io
import json
import os
import signal
import subprocess
import sys
import tempfile
import time


def options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("capline", help="the binary to measure")
    parser.add_argument("mail", help="a folder with one message in each file")
    parser.add_argument("--workers", type=int, default=4, help="worker processes, each of its own owner")
    parser.add_argument("--cores", type=int, default=6, help="of each worker")
    parser.add_argument("--cost", default="30000", help="of the built-in classifier")
    args = parser.parse_args()
    if args.workers * args.cores > os.cpu_count():
        parser.error(f"the workers would share {os.cpu_count()} cores: lower --cores")
    return args


class Person:
    """Runs capline with a profile of their own."""

    def __init__(self, binary, home):
        self.command = [binary, "--home", home]

    def run(self, *args):
        done = subprocess.run([*self.command, *args], capture_output=True, text=True)
        if done.returncode:
            sys.exit(f"capline {args[0]} ended with code {done.returncode}:\n{done.stderr}")
        return done.stdout

    def ask(self, *args):
        return json.loads(self.run(*args, "--json"))

    def start(self, cleanups, *args):
        """Returns once the command says that it is running."""
        process = subprocess.Popen([*self.command, *args, "--log-level", "warn"], stdout=subprocess.PIPE)
        cleanups.callback(stop, process)
        if not process.stdout.readline():
            sys.exit(f"capline {args[0]} did not start")
        return process


def stop(process):
    if process.returncode is None:
        process.send_signal(signal.SIGINT)
        process.communicate()


def stop_and_count_cpu_seconds(processes):
    before = os.times()
    for process in processes:
        stop(process)
    after = os.times()
    return after.children_user + after.children_system - before.children_user - before.children_system


def start_workers(args, operator, folder, cleanups):
    workers = []
    for invitation in operator.ask("invite", *(f"owner-{n}" for n in range(args.workers)))["invitations"]:
        owner = Person(args.capline, os.path.join(folder, invitation["name"]))
        workers.append(owner.start(cleanups, "worker", invitation["token"], "--cores", str(args.cores)))
        deadline = time.monotonic() + 60
        while (status := owner.ask("worker", "status"))["state"] != "idle":
            if time.monotonic() > deadline:
                sys.exit(f"a worker is not ready for work: {status}")
            time.sleep(0.1)
    return workers


def labels(table):
    return sorted((row["id"], row["label"]) for row in csv.DictReader(io.StringIO(table)))


def main():
    args = options()
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as cleanups:
        customer = Person(args.capline, os.path.join(folder, "customer"))
        customer.start(cleanups, "up")
        workers = start_workers(args, customer, folder, cleanups)

        began = time.monotonic()
        job = customer.run("submit", args.mail, "--cap", "100%", "--cost", args.cost, "--wait").strip()
        seconds = time.monotonic() - began
        cpu_a_core = stop_and_count_cpu_seconds(workers) / (args.workers * args.cores)

        status = customer.ask("status", job)
        groups = status["terms"]["groups"]
        print(f"{groups} groups, {status['reads'] / groups:.3f} reads and {status['grants'] / groups:.3f} grants a group")
        print(f"{seconds:.1f} s over {cpu_a_core:.1f} s of CPU a core: {seconds / cpu_a_core:.2f}", flush=True)

        got = labels(customer.run("results", job))
        if not got or got != labels(customer.run("try", args.mail, "--cost", args.cost)):
            sys.exit("the labels differ from a local run's")
        print(f"all {len(got)} labels equal a local run's")


if __name__ == "__main__":
    main()
