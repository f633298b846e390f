import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
from restorekit import *
# The ledgers' machines lose power, and the cluster is restored at new addresses. Later the old machines boot, and their units start the old ledgers.
# The placers go over to them. The control leaves them off.
import re
c = Cluster(placers=1)
fleet = workers(16, "--log-level", "debug")
leaked = ask("invite", "--role", "operator", "night-shift")["invitations"][0]["token"]
run("submit", notes(400), "--cap", "20%", "--no-combine", "--name", "job", "--wait=2m")
need(until(lambda: ask("status", "job").get("archived"), 60), "the job was not archived")
cap = ask("status", "job")["terms"]["cap_groups"]
fleet += workers(8, "--log-level", "debug", prefix="late")  # Now there is room for a second run, and for no third.
for ledger in c.ledgers * 2:  # A cluster that has run for a while has had some elections.
    ledger.stop(), ledger.start(), c.whole(20)
run("backup", tmp / "backup", "--config", c.config)
for ledger in c.ledgers:
    ledger.kill()

run("restore", tmp / "backup", tmp / "new", "--config", c.config, "--ledgers", ",".join(f"127.0.0.1:{PORT + 10 + n}" for n in (1, 2, 3)))
for n in (1, 2, 3):
    server("ledger", tmp / "new" / f"ledger-{n}", 10 + n)
need(until(lambda: run("owners", "list", check=False).returncode == 0, 90), "the restored cluster did not open")
run("operators", "revoke", "night-shift")
run("cluster", "vouch")
second = run("rerun", "job", "--cost", 2).stdout.strip()
need(until(lambda: ask("status", second, check=False).get("archived"), 120), "the rerun did not finish")

if not CONTROL:
    for ledger in c.ledgers:
        ledger.start()
time.sleep(10)
revoked_works = run("owners", "list", "--token", leaked, check=False).returncode == 0
results = run("results", second, check=False).returncode
whole = run("cluster", "status", "--config", tmp / "new" / "ledger-1", "--wait", "10s", check=False).returncode == 0
run("rerun", "job", "--cost", 3, "--wait=40s", check=False)
most = max(len({g for line in re.findall(r'given keys.*groups="?\[([\d ]*)\]', w.log()) for g in line.split()}) for w in fleet)
verdict(not revoked_works and results == 0 and most <= cap, f"the revoked operator's token works: {revoked_works}; results of the finished rerun exits with {results}; "
        f"by its own log one owner was given {most} groups against a cap of {cap}; the restored cluster's status says whole: {whole}")
