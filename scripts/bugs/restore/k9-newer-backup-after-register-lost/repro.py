import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
from restorekit import *
# K9, second half. After a restore with --register-lost the operator decides anew, which is acknowledged.
# Restoring a newer backup from before the loss undoes that in silence. The control loses nothing.
c = Cluster(placers=1)
run("invite", "alice")
run("invite", "--role", "customer", "firm")
run("backup", tmp / "monday", "--config", c.config)
run("invite", *(f"volunteer-{i}" for i in range(20)))
run("owners", "suspend", "alice"), run("owners", "unsuspend", "alice")
replaced = ask("customers", "reissue", "firm")["token"]
run("backup", tmp / "tuesday", "--config", c.config)
for ledger in c.ledgers:
    ledger.kill()
if not CONTROL:
    shutil.rmtree(c.blobs / "logs")
need(restore(c, "monday", "first", *([] if CONTROL else ["--register-lost"])), "the first restore did not open")
run("owners", "suspend", "alice")
present = ask("customers", "reissue", "firm")["token"]
run("invite", *(f"newcomer-{i}" for i in range(40)))
run("customers", "quota", "firm", "--stored", "1TiB")
need(restore(c, "tuesday", "second"), "the second restore did not open")
standing = {o["name"]: o["standing"] for o in ask("owners", "list")["owners"]}["alice"]
old, new = (run("jobs", "--token", token, check=False).returncode == 0 for token in (replaced, present))
verdict((standing, old, new) == ("suspended", False, True), f"alice is {standing}; the replaced token works: {old}; the token of the acknowledged reissue works: {new}")
