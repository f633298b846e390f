import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
from restorekit import *

cluster = Cluster(placers=1)
fleet = workers(2)
who = dict(CAPLINE_HOME=str(tmp / "second"))
run("login", input=ask("invite", "--role", "customer", "second")["invitations"][0]["token"], **who)
run("submit", notes(500), "--name", "first", "--cap", "100%", "--no-combine", "--wait=100s", **who)
need(until(lambda: ask("status", "first", **who).get("archived"), 60), "the job was not archived")
for w in fleet:
    w.order("pause")  # so that every key of the rerun is given after the revocation has returned
time.sleep(2)
logged = lambda words: sum(n.log().count(words) for n in cluster.ledgers)

start("rerun", "rerun", "first", "--name", "again", "--cost", 2, **who)
deadline = time.time() + 60
while logged("job submitted") < 2:  # The revocation follows at once, or in the control a second later.
    need(time.time() < deadline, "the rerun was not submitted")
time.sleep(CONTROL)
revoke = start("revoke", "customers", "revoke", "second")
need(until(lambda: logged("standing set"), 60), "the revocation did not begin")
need(revoke.wait(60) == 0, "the revocation failed")

for w in fleet:
    w.order("resume")
status = lambda: ask("status", "again", check=False, CAPLINE_TOKEN=(cluster.folder / "operator.token").read_text().strip())
until(lambda: status()["state"] != "running", 30)
s = status()
verdict(s["grants"] == 0, f"after `customers revoke` exited with 0, that customer's rerun gave out {s['grants']} keys, and is {s['state']}")
