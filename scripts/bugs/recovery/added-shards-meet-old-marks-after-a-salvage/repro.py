import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
from restorekit import *
# An added ledger dies a moment after its first start, and is removed. Later every ledger gets an empty disk, and a ledger is added.
# In the control the first added host never starts.
c = Cluster(3, 1)
need(c.whole(), "the cluster is not whole")
run("cluster", "add", f"127.0.0.1:{PORT + 9}", tmp / "added", "--config", c.config)
if not CONTROL:
    marks, added, deadline = next(c.blobs.glob("marks/*/*")), server("ledger", tmp / "added", 9), time.time() + 60
    while not any((marks / shard).exists() for shard in "78") and time.time() < deadline:  # until a new shard has its first leader
        time.sleep(0.002)
    added.kill()
time.sleep(5)
run("cluster", "remove", 4, "--config", c.config)
need(c.whole(), "the cluster is not whole after the removal")
start_again(c, emptied=c.ledgers)
need(c.whole(90), "the cluster is not whole on its new disks")
run("cluster", "add", f"127.0.0.1:{PORT + 8}", tmp / "second", "--config", c.config)
c.ledgers.append(server("ledger", tmp / "second", 8))
whole = c.whole(40)
done = run("cluster", "status", check=False)
print(*[line for line in done.stdout.splitlines() if line.startswith("- ")])
workers(3)
job = run("submit", notes(100), "--cap", "100%", "--no-combine", "--name", "mail", "--wait=80s", check=False)
rerun = run("rerun", "mail", "--cost", 2, "--wait=25s", check=False)
verdict(whole and job.returncode == rerun.returncode == 0, f"whole: {bool(whole)}; a new job exits with {job.returncode}, and its rerun with {rerun.returncode}: {' '.join(rerun.stderr.split())[-300:] if rerun.returncode else ''}")
