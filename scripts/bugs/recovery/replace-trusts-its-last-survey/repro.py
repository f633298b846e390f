import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
import threading
# Promise (recovery.md): `cluster replace` moves the number of a dead ledger whose shards have no quorum.
# Two ledgers of three are dead, and the survivor stands still from the 5th to the 11th second of the command.
# Cause: the command surveyed the ledgers for 8 s, and went by the last survey alone. In the control nothing stalls.
c = Cluster(placers=1)
need(c.whole(), "the cluster is not whole")
time.sleep(2)
for node in c.ledgers[1:]:
    node.kill()
if not CONTROL:
    threading.Timer(5, c.ledgers[0].freeze).start()
    threading.Timer(11, c.ledgers[0].thaw).start()
done = run("cluster", "replace", 2, f"127.0.0.1:{PORT + 9}", tmp / "new", "--config", c.config, check=False)
verdict(done.returncode == 0 and "keeps that number" in done.stdout, f"it exited with {done.returncode}: {' '.join((done.stdout + done.stderr).split())[:150]}")
