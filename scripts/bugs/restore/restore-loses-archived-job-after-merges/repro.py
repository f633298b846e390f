import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
from restorekit import *
# A restore drops a finished, archived job if the backup and the stored log came to the same merged owner in different steps.
# The control merges in the same steps both times.
c = Cluster(placers=1)
workers(6)
run("invite", "a", "b", "c")
run("backup", tmp / "monday", "--config", c.config)
run("owners", "merge", "a", "b", "c")
run("backup", tmp / "tuesday", "--config", c.config)

# docs/recovery.md: restore with --register-lost, and repeat the decisions.
for ledger in c.ledgers:
    ledger.stop()
shutil.rmtree(c.blobs / "logs")
need(restore(c, "monday", "first", "--register-lost"), "the first restore did not open")
for names in ["abc"] if CONTROL else ["ab", "ac"]:
    run("owners", "merge", *names)

submit_past_the_stop(notes(100), "--cap", "100%", "--name", "job", "--wait=2m")
need(until(lambda: ask("status", "job").get("archived"), 60), "the job was not archived")
shown = labels(run("results", "job").stdout)

need(restore(c, "tuesday", "second"), "the second restore did not open")
status, results = ask("status", "job", check=False), run("results", "job", check=False)
kept = [row for row in labels(results.stdout) if row in shown]
verdict(kept == shown, f"{len(kept)} of {len(shown)} labels of a finished and archived job are left. It is {status['state']}: {status.get('reason')}")
