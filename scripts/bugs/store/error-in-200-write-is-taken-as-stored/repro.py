import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
from restorekit import *
from s3kit import *

# The store fails one write, and says so with an InternalError inside a 200. In the control the same error comes with a 500.
# By default the write is the directory's head, with a revocation. With --key it is that of a job's key.
store = Store()
proxy = Proxy(store)
cluster = Cluster(blobs=proxy.location)
failed = []


def fail_once_under(folder):
    proxy.rule = lambda r: (not failed and r.command == "PUT" and r.key.startswith(f"p/{folder}/") and not failed.append(r.key)
                            and r.refuse(500 if CONTROL else 200, "InternalError"))


if "--key" in sys.argv:
    workers(5)
    fail_once_under("keys")
    job = ask("submit", notes(200), "--cap", "100%")["id"]
    need(failed, "no key was written")
    finished = until(lambda: ask("status", job)["state"] == "finished", 90)
    verdict(finished, f"submit exited with 0. Finished within 90 s: {finished}. {ask('status', job).get('reason', '')}")

run("invite", "someone")
run("backup", tmp / "backup", "--config", cluster.config)
time.sleep(2)
proxy.rule = lambda r: (not failed and r.command == "PUT" and r.key.startswith("p/marks/") and r.key.endswith("/0") and not failed.append(r.key)
                        and r.refuse(500 if CONTROL else 200, "InternalError"))
run("owners", "revoke", "someone")
need(failed, "the head was not written")
standing = lambda: next(line for line in run("owners", "list").stdout.splitlines() if "someone" in line).split()
before = standing()

for ledger in cluster.ledgers:
    ledger.kill()
run("restore", tmp / "backup", tmp / "restored", "--config", cluster.config)
for n in (1, 2, 3):
    server("ledger", tmp / "restored" / f"ledger-{n}", n)
need(until(lambda: run("owners", "list", check=False).returncode == 0, 120), "the restored cluster did not open")
verdict("revoked" in standing(), f"revoke exited with 0. Before the restore: {before}. After it: {standing()}")
