import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
from restorekit import *
# A first upgrade, in which owner-0 is tagged, is given up by the changelog's seven steps. After the second upgrade the tag goes to the others only.
# Then a fresh backup is restored, and a job requires the tag. The control restarts the ledgers in place of that restore.
OLD = os.environ["CAPLINE_OLD"]
# No earlier release opens what today's stores, so the upgrade that is given up is that to the release before.
subprocess.run(f"git archive 525c198 --prefix=between/ | tar x -C {tmp} && cd {tmp}/between && go build -o ../capline-between ./cmd/capline", shell=True, check=True, cwd=os.environ["CAPLINE_SRC"])
BETWEEN = tmp / "capline-between"
c = Cluster(3, 1, using=OLD)
need(c.whole(using=OLD), "the cluster is not whole")
invited = ask("invite", "owner-0", "owner-1", "owner-2", using=OLD)["invitations"]
run("backup", tmp / "before-upgrade", "--config", c.config, using=OLD)


def restart(using, folder=None):
    for node in c.ledgers + c.placers: node.stop()
    c.ledgers = [server("ledger", folder / f"ledger-{n}" if folder else ledger.folder, n, using) for n, ledger in enumerate(c.ledgers, 1)]
    c.placers = [server("placer", c.placers[0].folder, 1, using)]
    need(c.whole(90, using=using), "the cluster did not come back")


tagged = lambda: [owner["name"] for owner in ask("owners", "list")["owners"] if "nda" in (owner.get("tags") or [])]
restart(BETWEEN)
run("owners", "tag", "nda", "owner-0", using=BETWEEN)
run("restore", tmp / "before-upgrade", tmp / "back", "--config", c.config, "--register-lost", using=OLD)
restart(OLD, tmp / "back")
restart(None)
run("owners", "tag", "nda", "owner-1", "owner-2")
before = tagged()
run("backup", tmp / "latest", "--config", c.ledgers[0].folder)
if not CONTROL:
    run("restore", tmp / "latest", tmp / "restored", "--config", c.ledgers[0].folder)
restart(None, None if CONTROL else tmp / "restored")
after = tagged()

fleet = [Worker(one["name"], one["token"]) for one in invited]
need(until(lambda: all(worker.status()["state"] == "idle" for worker in fleet), 60), "the workers did not connect")
submit_past_the_stop(notes(600), "--cap", "100%", "--no-combine", "--require", "nda", "--name", "matter", "--wait=2m")
run("results", "matter")
read, = [owner.get("results", 0) for owner in ask("owners", "list")["owners"] if owner["name"] == "owner-0"]
verdict(after == before, f"tagged at the backup: {before}; afterwards: {after}; owner-0 read {read} of 120 groups of a job that requires the tag")
