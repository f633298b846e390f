import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
from restorekit import *
# A ledger is added, and its host dies a moment after its first start. The operator removes it, and the cluster is whole again.
# Later comes the planned move from 3 replicas to 5, and every ledger gets an empty disk. In the control the added host never starts.
c = Cluster(3, 1)
need(c.whole(), "the cluster is not whole")
fleet = workers(3)
run("submit", notes(100), "--cap", "100%", "--no-combine", "--name", "ended")
run("results", "ended", "--wait=2m")

run("cluster", "add", f"127.0.0.1:{PORT + 9}", tmp / "added", "--config", c.config)
if not CONTROL:
    marks, added, deadline = next(c.blobs.glob("marks/*/*")), server("ledger", tmp / "added", 9), time.time() + 60
    while not any((marks / shard).exists() for shard in "78") and time.time() < deadline:  # until a new shard has its first leader
        time.sleep(0.002)
    added.kill()
time.sleep(8)
c.placers[0].stop()  # Any reconnection of any machine would do.
c.placers[0].start()
time.sleep(8)
run("cluster", "remove", 4, "--config", c.config)
need(c.whole(), "the cluster is not whole after the removal")

for worker in fleet: worker.order("pause")
need(until(lambda: all(worker.status()["state"] == "paused" for worker in fleet), 30), "the workers did not pause")
time.sleep(2)
run("submit", notes(400, 2), "--cap", "100%", "--no-combine", "--name", "running")
grow_to_five(c, PORT)
start_again(c, emptied=c.ledgers)
until(lambda: (done := run("jobs", "--patience", "2s", check=False)).returncode == 0 or "rolled back" in done.stderr, 60)
for worker in fleet:
    worker.order("resume")
    worker.stop()
    worker.start()
time.sleep(10)
done = run("results", "running", "--wait=90s", check=False)
for line in [line for ledger in c.ledgers for line in ledger.log().splitlines() if "shows a stamp" in line][:1]: print(line)
verdict(done.returncode == 0 and len(labels(done.stdout)) == 400, f"`results` exits with {done.returncode}: {' '.join(done.stderr.split())[-220:] if done.returncode else ''}")
