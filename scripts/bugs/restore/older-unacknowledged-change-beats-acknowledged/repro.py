import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
from restorekit import *
# A backup holds changes that the store's logs then lose. After a restore of an older backup the operator
# decides otherwise, which is acknowledged. Restoring the newer backup then undoes that. The control leaves the store alone.
c = Cluster(placers=1)
run("invite", "alice")
run("invite", "--role", "customer", "firm")
run("owners", "suspend", "alice")
run("backup", tmp / "monday", "--config", c.config)
put_back = keep_logs(c)
run("invite", *(f"volunteer-{i}" for i in range(20)))
run("owners", "unsuspend", "alice", "--patience", "1s", check=False)
replaced = json.loads(run("customers", "reissue", "firm", "--patience", "1s", "--json", check=False).stdout)["token"]
run("backup", tmp / "tuesday", "--config", c.config)
for ledger in c.ledgers:
    ledger.kill()
if not CONTROL:
    put_back()

need(restore(c, "monday", "first"), "the first restore did not open")
run("owners", "suspend", "alice")
present = ask("customers", "reissue", "firm")["token"]
need(restore(c, "tuesday", "second"), "the second restore did not open")
standing = {o["name"]: o["standing"] for o in ask("owners", "list")["owners"]}["alice"]
old, new = (run("jobs", "--token", token, check=False).returncode == 0 for token in (replaced, present))
verdict((standing, old, new) == ("suspended", False, True), f"alice is {standing}; the replaced token works: {old}; the token of the acknowledged reissue works: {new}")
