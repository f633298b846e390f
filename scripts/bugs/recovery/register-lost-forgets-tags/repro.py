import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
from restorekit import *
# An owner loses a tag after the backup. The logs are then lost, and the cluster is restored with --register-lost.
# In the control the logs are whole.
c = Cluster(3, 1)
tokens = [one["token"] for one in ask("invite", "ann", "bob", "cy", "--tag", "nda")["invitations"]]
run("backup", tmp / "backup", "--config", c.config)
run("owners", "untag", "nda", "cy")
for ledger in c.ledgers: ledger.kill()
if not CONTROL: shutil.rmtree(c.blobs / "logs")
need(restore(c, "backup", "restored", *([] if CONTROL else ["--register-lost"])), "the restore did not open")
fleet = [Worker(name, token) for name, token in zip(("ann", "bob", "cy"), tokens)]
need(until(lambda: all(w.status()["state"] == "idle" for w in fleet), 60), "the workers did not connect")
done = submit_past_the_stop(notes(300), "--cap", "100%", "--no-combine", "--require", "nda", "--name", "mail", "--wait=90s", check=False)
read = max(0, len(run("given", "mail", "cy", check=False).stdout.splitlines()) - 1)
verdict(not read, f"the owner whose tag was taken was given {read} of 300 documents; `audit` exits with {run('audit', 'mail', check=False).returncode}")
