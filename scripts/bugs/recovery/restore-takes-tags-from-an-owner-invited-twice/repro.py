import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
from restorekit import *
# Carol is invited after a first upgrade, which is given up by the changelog's seven steps, so she is invited again. After the second upgrade she is tagged,
# and works on a job that requires the tag. Then a fresh backup is restored. The control restarts the ledgers in place of that restore.
OLD = os.environ["CAPLINE_OLD"]
# No earlier release opens what today's stores, so the upgrade that is given up is that to the release before.
subprocess.run(f"git archive 525c198 --prefix=between/ | tar x -C {tmp} && cd {tmp}/between && go build -o ../capline-between ./cmd/capline", shell=True, check=True, cwd=os.environ["CAPLINE_SRC"])
BETWEEN = tmp / "capline-between"
c = Cluster(3, 1, using=OLD)
need(c.whole(using=OLD), "the cluster is not whole")
invited = ask("invite", "owner-0", using=OLD)["invitations"]
run("backup", tmp / "before-upgrade", "--config", c.config, using=OLD)


def restart(using, folder=None):
    for node in c.ledgers + c.placers: node.stop()
    c.ledgers = [server("ledger", folder / f"ledger-{n}" if folder else ledger.folder, n, using) for n, ledger in enumerate(c.ledgers, 1)]
    c.placers = [server("placer", c.placers[0].folder, 1, using)]
    need(c.whole(90, using=using), "the cluster did not come back")


restart(BETWEEN)
run("invite", "carol", using=BETWEEN)
run("restore", tmp / "before-upgrade", tmp / "back", "--config", c.config, "--register-lost", using=OLD)
restart(OLD, tmp / "back")
invited += ask("invite", "carol", using=OLD)["invitations"]
restart(None)
run("owners", "tag", "nda", "owner-0", "carol")
fleet = [Worker(one["name"], one["token"]) for one in invited]
need(until(lambda: all(worker.status()["state"] == "idle" for worker in fleet), 60), "the workers did not connect")
run("submit", notes(100), "--cap", "100%", "--no-combine", "--require", "nda", "--name", "matter", "--wait=2m")
look = lambda: {command: run(command, "matter", check=False).returncode for command in ("results", "audit")}
need(not any(look().values()), "the job was not clean before")
readers = run("readers").stdout

run("backup", tmp / "latest", "--config", c.ledgers[0].folder)
if not CONTROL:
    run("restore", tmp / "latest", tmp / "restored", "--config", c.ledgers[0].folder)
restart(None, None if CONTROL else tmp / "restored")
print(readers + run("readers").stdout + "".join(line + "\n" for line in run("status", "matter", check=False).stdout.splitlines() if "FORBIDDEN" in line))
after = look()
verdict(not any(after.values()), f"exit codes of a job that was clean at the backup: {after}")
