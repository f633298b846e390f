import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
# The servers are stopped, and the store is moved. The operator checks the backup with a config that names the moved store.
# The control checks nothing.
c = Cluster(3, 1)
need(c.whole(), "the cluster is not whole")
run("submit", notes(100), "--cap", "100%", "--no-combine", "--name", "running")
run("backup", tmp / "backup", "--config", c.config)
servers, moved = c.ledgers + c.placers, tmp / "moved-blobs"
for node in servers: node.stop()
c.blobs.rename(moved)
for node in servers:
    config = node.folder / "config.json"
    config.write_text(json.dumps({**json.loads(config.read_text()), "blobs": str(moved)}))

files = lambda: {path: path.read_bytes() for path in moved.rglob("*") if path.is_file()}
before = files()
if not CONTROL:
    run("verify", tmp / "backup", "--config", c.config)
unchanged = files() == before

for node in servers: node.start()
verdict(unchanged and c.whole(), f"the store is {'as it was' if unchanged else 'changed'}, and {sum(ledger.alive() for ledger in c.ledgers)} of 3 ledgers run")
