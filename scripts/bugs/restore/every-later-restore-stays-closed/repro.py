import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
from restorekit import *
# One damaged piece of the directory's log is dealt with as the manual says. Every later restore, from any backup, then stays closed.
# The control loses all the logs in place of one piece.
c = Cluster(placers=1)
workers(6)
for name in "abcde":
    run("invite", name)
    run("owners", "suspend", name)
run("backup", tmp / "monday", "--config", c.config)
for ledger in c.ledgers:
    ledger.kill()
pieces = sorted(c.blobs.glob("logs/*/*/0/segment-*"))
need(len(pieces) > 2, "the log has too few pieces")
shutil.rmtree(c.blobs / "logs") if CONTROL else pieces[-2].unlink()
need(restore(c, "monday", "first", "--register-lost"), "the first restore did not open")

# Life goes on, and nothing more is lost.
submit_past_the_stop(notes(100), "--cap", "100%", "--name", "job", "--wait=2m")
need(until(lambda: ask("status", "job").get("archived"), 60) and c.whole(), "the job was not archived")
run("backup", tmp / "friday", "--config", c.config)
if restore(c, "friday", "second", patience=30):
    verdict(run("rerun", "job", "--cost", 2, check=False).returncode == 0, "the later restore opened, and the job can be run again")
why = run("owners", "list", "--patience", "2s", check=False).stderr.strip()
restore(c, "friday", "third", "--register-lost")
verdict(False, f"the later restore never opens: {why}\nWith --register-lost again, a rerun of a job from after the loss exits with {run('rerun', 'job', '--cost', 2, check=False).returncode}")
