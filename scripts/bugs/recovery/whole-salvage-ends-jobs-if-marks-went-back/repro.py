import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
from restorekit import *
# The power fails, and the store loses its last second of writes, in which two tags were given. So marks go back to earlier values, and none is missing.
# Every ledger's disk is sound, and past every mark. The operator starts them all again. In the control the store loses nothing.
c = Cluster(placers=1)
fleet = workers(3)
need(run("submit", notes(60), "--cap", "100%", "--name", "job", check=False).returncode in (0, 6), "the job was not taken")  # It waits for a fourth owner.
need(c.whole(), "the cluster is not whole")
time.sleep(3)
for ledger in c.ledgers:
    ledger.freeze()
time.sleep(0.3)
shutil.copytree(c.blobs, tmp / "then")
for ledger in c.ledgers:
    ledger.thaw()
run("owners", "tag", "nda", "owner-0")
run("owners", "tag", "nda", "owner-1")
time.sleep(0.5)
for ledger in c.ledgers:
    ledger.kill()
if not CONTROL:
    shutil.rmtree(c.blobs)
    shutil.copytree(tmp / "then", c.blobs)
start_again(c)
workers(1, prefix="fourth")
read = run("results", "job", "--wait=120s", check=False)
again = read.returncode and run("rerun", "job", check=False)
verdict(read.returncode == 0, f"`results --wait` exits with {read.returncode}" + (f", and `rerun` with {again.returncode}: {' '.join(again.stderr.split())[:140]}" if again else ""))
