import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
from restorekit import *
# K10. A restore loses an acknowledged invitation, an added placer and the owners' counts of work.
# The control takes its backup after those.
c = Cluster(placers=1)
workers(5)
run("owners", "suspend", "owner-4")
run("backup", tmp / "monday", "--config", c.config)
run("submit", notes(100), "--cap", "100%", "--name", "job", "--wait=2m")
need(until(lambda: ask("status", "job").get("archived"), 60), "the job was not archived")
added = f"127.0.0.1:{PORT + 22}"
Node("placer-2", None, "placer", "--config", c.placers[0].folder, "--listen", added, "--metrics", f"127.0.0.1:{PORT + 62}")
need(until(lambda: run("cluster", "add-placer", added, "--config", c.config, check=False).returncode == 0, 30), "the placer was not added")
run("invite", "carol")


def look():
    owners = ask("owners", "list")["owners"]
    return {"carol is invited": any(o["name"] == "carol" for o in owners), "results": sum(o.get("results", 0) for o in owners),
            "the placer is added": added in json.dumps(ask("cluster", "status", check=False)["layout"])}


before = look()
if CONTROL:
    run("backup", tmp / "tuesday", "--config", c.config)
for ledger in c.ledgers:
    ledger.kill()
need(restore(c, "tuesday" if CONTROL else "monday", "restored"), "the restore did not open")
after = look()
verdict(after == before, f"before the restore {before}, and after it {after}")
