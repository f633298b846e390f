import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
from restorekit import *
from s3kit import *
# A job is archived after `capline restore` has run. As the restored cluster opens, one listing of its archives fails inside a 200.
# With --logs it is a listing of the logs, which have a revocation. In the control the same error comes with a 500.
store = Store()
proxy = Proxy(store)
c = Cluster(placers=1, blobs=proxy.location)
failed = []
fail_once = lambda match: lambda r: not failed and match(r.query) and not failed.append(r.path) and r.refuse(500 if CONTROL else 200, "InternalError")

if "--logs" in sys.argv:
    run("invite", "someone")
    run("backup", tmp / "backup", "--config", c.config)
    run("owners", "revoke", "someone")
    for ledger in c.ledgers:
        ledger.kill()
    proxy.rule = lambda r: (r.query.get("prefix", "").startswith("p/logs/") and not failed.append(time.time())
                            and time.time() - failed[0] < 5 and r.refuse(500 if CONTROL else 200, "InternalError"))
    need(restore(c, "backup", "restored") and failed, "the restored cluster did not open, or listed no logs")
    standing = ask("owners", "list")["owners"][0]["standing"]
    verdict(standing == "revoked", f"revoke exited with 0, and after the restore the owner is {standing}")

fleet = workers(4)
for worker in fleet:
    worker.order("pause")
run("customers", "quota", "default", "--stored", "1TiB")
run("backup", tmp / "backup", "--config", c.config)
run("submit", notes(100), "--cap", "100%", "--name", "job", check=False)
job = ask("status", "job", check=False)["id"]
run("backup", tmp / "running", "--config", c.config)
run("restore", tmp / "running", tmp / "restored", "--config", c.config)
for worker in fleet:
    worker.order("resume")
need(until(lambda: ask("status", job, check=False).get("archived"), 60), "the job was not archived")
shown = labels(run("results", job).stdout)
for ledger in c.ledgers:
    ledger.kill()

proxy.rule = fail_once(lambda q: q.get("prefix", "").startswith(f"p/archives/{job}"))
c.ledgers = [server("ledger", tmp / "restored" / f"ledger-{n}", n) for n in (1, 2, 3)]
need(opens() and failed, "the restored cluster did not open, or listed no archives")
status, kept = ask("status", job, check=False), [row for row in labels(run("results", job, check=False).stdout) if row in shown]
verdict(kept == shown, f"{len(kept)} of {len(shown)} labels are left, and the store has {len(store.keys(f'p/archives/{job}'))} archive. "
                       f"The job is {status['state']}: {status.get('reason')}")
