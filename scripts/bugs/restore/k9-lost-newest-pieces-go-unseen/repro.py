import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
from restorekit import *
# K9. The store loses the newest pieces of the logs. A restore opens without a word, forgets a revocation, a merge and a rerun,
# and so lets owners read past the cap, by their own logs. The control loses nothing.
import re
c = Cluster(placers=1)
fleet = workers(16, "--log-level", "debug")
run("invite", "a", "b", "gone")
run("submit", notes(400), "--cap", "20%", "--no-combine", "--name", "job", "--wait=2m")
need(until(lambda: ask("status", "job").get("archived"), 60), "the job was not archived")
cap = ask("status", "job")["terms"]["cap_groups"]
run("owners", "suspend", "gone")
run("backup", tmp / "monday", "--config", c.config)
for ledger in c.ledgers: ledger.freeze()
shutil.copytree(c.blobs / "logs", tmp / "logs")
for ledger in c.ledgers: ledger.thaw()
run("owners", "revoke", "gone")
run("owners", "merge", "a", "b")
# Eight owners more, so that there is room for a second run and for no third.
fleet += workers(8, "--log-level", "debug", prefix="late")
run("rerun", "job", "--cost", 2, "--wait=2m")
for ledger in c.ledgers:
    ledger.kill()
if not CONTROL:
    shutil.rmtree(c.blobs / "logs"), shutil.copytree(tmp / "logs", c.blobs / "logs")
if not restore(c, "monday", "restored", patience=30):
    verdict(not CONTROL, "the restored cluster does not open without those pieces")
owners = {o["name"]: o for o in ask("owners", "list")["owners"]}
fleet += workers(8, "--log-level", "debug", prefix="later")
run("cluster", "vouch")
run("rerun", "job", "--cost", 3, "--wait=40s", check=False)
most = max(len({g for line in re.findall(r'given keys.*groups="?\[([\d ]*)\]', w.log()) for g in line.split()}) for w in fleet)
seen = owners["gone"]["standing"], owners["b"].get("merged_into")
verdict(seen == ("revoked", "a") and most <= cap, f"the revoked owner is {seen[0]}, b is merged into {seen[1]}, and one owner was given {most} groups against a cap of {cap}")
