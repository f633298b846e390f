import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2])); from rig import *
from s3kit import *
# This copies a folder, file for file, into a bucket, while the ledgers are stopped.
# With --to-folder it copies a bucket into a folder. The control copies to a store of the same kind.
store, from_bucket = Store(), "--to-folder" in sys.argv
to_bucket = from_bucket == CONTROL
c = Cluster(placers=1, blobs=store.location() if from_bucket else None)
workers(4)
run("submit", notes(50), "--cap", "100%", "--name", "job", "--wait=60s")
need(until(lambda: ask("status", "job").get("archived"), 30), "the job was not archived")
before = run("results", "job").stdout
run("backup", tmp / "backup", "--config", c.config)
for node in c.ledgers + c.placers:
    node.stop()

if from_bucket:
    blobs = {key[2:]: store.call("GET", key)[2] for key in store.keys() if not key.endswith("/")}
else:
    blobs = {str(path.relative_to(c.blobs)): path.read_bytes() for path in c.blobs.rglob("*") if path.is_file()}
for key, body in blobs.items():
    if to_bucket:
        need(store.call("PUT", "moved/" + key, body=body)[0] == 200, "the copy failed")
    else:
        (tmp / "moved" / key).parent.mkdir(parents=True, exist_ok=True), (tmp / "moved" / key).write_bytes(body)
for node in c.ledgers + c.placers:
    config = node.folder / "config.json"
    config.write_text(json.dumps({**json.loads(config.read_text()), "blobs": store.location(prefix="moved") if to_bucket else str(tmp / "moved")}))
    node.start()

if until(lambda: run("results", "job", "--patience", "2s", check=False).stdout == before, 40):
    verdict(run("invite", "newcomer", check=False).returncode == 0, f"all {len(blobs)} blobs were copied, and the cluster serves")
said = next((line for line in run("cluster", "status", "--config", c.config, check=False).stdout.splitlines() if "mark" in line), "")
for ledger in c.ledgers:
    ledger.kill()
run("restore", tmp / "backup", tmp / "restored", "--config", c.config)
for n in (1, 2, 3):
    server("ledger", tmp / "restored" / f"ledger-{n}", n)
until(lambda: run("owners", "list", "--patience", "2s", check=False).returncode == 0, 60)
invite = run("invite", "newcomer", "--patience", "5s", check=False)
verdict(False, f"all {len(blobs)} blobs were copied, and nothing is served: {said[:150]!r}. After the advised restore, invite exits with {invite.returncode}: {' '.join(invite.stderr.split())[:330] if invite.returncode else ''}")
