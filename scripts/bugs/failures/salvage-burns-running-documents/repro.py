import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
from restorekit import *
import re
# The planned move from 3 replicas to 5, while two jobs run. The control only restarts the ledgers.
c = Cluster(3, 1)
fleet = workers(6)
def work_a_while(job):
    for w in fleet: w.thaw()
    need(until(lambda: re.search(r" [1-9]\d?(\.\d+)?% .*" + job, run("jobs").stdout), 40), "the job did not move")
    for w in fleet: w.freeze()
first, second = notes(12000, 1), notes(12000, 2)
run("submit", first, "--cap", "100%", "--name", "first", "--cost", 3000, "--no-combine")
work_a_while("first")
run("submit", second, "--cap", "100%", "--name", "second", "--cost", 3000, "--no-combine")
work_a_while("second")
time.sleep(1)
print("before:\n" + run("jobs").stdout)
t = time.time()
start_again(c) if CONTROL else grow_to_five(c, PORT)
need(until(lambda: run("jobs", "--patience", "2s", check=False).returncode == 0, 90), "the restored cluster did not open")
print(f"serving again after {time.time() - t:.0f} s:\n" + run("jobs").stdout)
time.sleep(3)
goes_on = lambda job: ask("status", job, check=False)["state"] != "cancelled" or run("rerun", job, "--failed", check=False).returncode == 0
stuck = [job for job in ("first", "second") if not goes_on(job)]
verdict(not stuck, f"cancelled, and cannot be run again: {stuck}")
