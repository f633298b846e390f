import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
from restorekit import *
# One bit is flipped late in a shard's log in the store, and every disk is lost. The restore must tell of it, or keep all that was shown.
# The control flips no bit.
c = Cluster(placers=1)
fleet = workers(5)
run("submit", notes(4000), "--cap", "100%", "--cost", 2000, "--name", "job")
need(until(lambda: ask("status", "job", check=False).get("accepted", 0) > 200, 120), "the job did not move")
for worker in fleet:
    worker.kill()
time.sleep(2)
status = ask("status", "job", check=False)
need(status["state"] == "running", "the job has ended")
shown = [row for row in labels(run("results", "job", "--partial").stdout) if row[1]]
for ledger in c.ledgers:
    ledger.kill()
if not CONTROL:
    log = max(next(c.blobs.glob(f"logs/*/*/{status['shard']}")).glob("segment-*"), key=lambda path: path.name)
    data = bytearray(log.read_bytes())
    data[len(data.rstrip(b"\0")) * 9 // 10] ^= 1
    log.write_bytes(data)
checked = run("verify", c.blobs, "--config", c.config, check=False)
said = " ".join(run("restore", c.blobs, tmp / "looked-at", "--config", c.config).stdout.split())
told = checked.returncode != 0 and "has lost the end of the log" in said
need(restore(c, "blobs", "restored"), "the restore did not open")
kept = set(shown) & set(labels(run("results", "job", "--partial", check=False).stdout))
verdict(len(kept) == len(shown) or told and kept and not CONTROL, f"damage is told of: {told}. {len(kept)} of the {len(shown)} labels that were shown are left")
