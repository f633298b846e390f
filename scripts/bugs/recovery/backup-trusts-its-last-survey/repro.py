import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
import rig, threading
# Promise (recovery.md): if some shards have no leader, `backup` saves the rest.
# Ledgers 4 and 5 of six are dead, which leaves four shards without a quorum. Ledger 6 stands still from the 7th to the 12th second of the command.
# Cause: the command surveyed the ledgers for 10 s, and went by the last survey alone. In the control nothing stalls.
rig.run = lambda *args, **options: run(*args, *(("--replicas", 3) if args[0] == "init" else ()), **options)
c = Cluster(ledgers=6, placers=1)
need(c.whole(), "the cluster is not whole")
for node in c.ledgers[3:5]:
    node.kill()
if not CONTROL:
    threading.Timer(7, c.ledgers[5].freeze).start()
    threading.Timer(12, c.ledgers[5].thaw).start()
done = run("backup", tmp / "backup", "--config", c.config, check=False)
said = " ".join(done.stderr.split())
verdict(done.returncode == 1 and "all but shards [2 3 8 9]" in said, f"it exited with {done.returncode}: {said[:150]}")
