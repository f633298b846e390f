import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
from restorekit import *
# Upgrade, go back to 59ac79b as the changelog says, upgrade again, and restore from a backup that is seconds old.
# CAPLINE_OLD is release 59ac79b. The control upgrades once and never goes back.
OLD = os.environ["CAPLINE_OLD"]
# No earlier release opens what today's stores, so the upgrade that is given up is that to the release before.
subprocess.run(f"git archive 525c198 --prefix=between/ | tar x -C {tmp} && cd {tmp}/between && go build -o ../capline-between ./cmd/capline", shell=True, check=True, cwd=os.environ["CAPLINE_SRC"])
BETWEEN = tmp / "capline-between"
c = Cluster(placers=1, using=OLD)
folder = c.folder


def switch(using, to=None):
    """Stops every server, and starts them all on a release, from restored folders if given."""
    global folder
    for node in c.ledgers + c.placers:
        node.stop()
    folder = to or folder
    c.ledgers = [server("ledger", folder / f"ledger-{n}", n, using) for n in (1, 2, 3)]
    c.placers = [server("placer", c.folder / "placer-1", 1, using)]
    need(until(lambda: run("owners", "list", check=False, using=using).returncode == 0, 90), "the cluster did not open")


def works(token):
    return run("jobs", "--token", token, check=False).returncode == 0


def joins(name, invitation):
    worker = Worker(name, invitation)
    until(lambda: not worker.alive() or worker.status()["state"] not in ("connecting", "stopped"), 20)
    return worker.alive() and worker.status()["state"] not in ("connecting", "stopped")


run("invite", "alice", using=OLD)
run("invite", "--role", "customer", "firm", using=OLD)
run("backup", tmp / "before-upgrade", "--config", folder / "ledger-1", using=OLD)
switch(BETWEEN)

# Some weeks on the new release. The count of changes rises with every invitation, machine and change of presence.
run("invite", *(f"volunteer-{i}" for i in range(50)), using=BETWEEN)
run("owners", "suspend", "alice", using=BETWEEN)
run("owners", "unsuspend", "alice", using=BETWEEN)
leaked = ask("customers", "reissue", "firm", using=BETWEEN)["token"]
run("customers", "quota", "firm", "--stored", "100GiB", using=BETWEEN)
first_invitation = ask("invite", "carol", using=BETWEEN)["invitations"][0]["token"]

if not CONTROL:  # CHANGELOG.md, To go back, steps 3 to 6
    for node in c.ledgers + c.placers:
        node.stop()
    run("restore", tmp / "before-upgrade", tmp / "back", "--config", folder / "ledger-1", "--register-lost", using=OLD)
    switch(OLD, tmp / "back")
    run("customers", "reissue", "firm", using=OLD)
    run("customers", "quota", "firm", "--stored", "100GiB", using=OLD)
    run("invite", "carol", using=OLD)
switch(None)

# Four decisions, each acknowledged by this release.
run("owners", "suspend", "alice")
present = ask("customers", "reissue", "firm")["token"]
run("customers", "quota", "firm", "--stored", "1GiB")
run("owners", "revoke", "carol")


def look(label):
    standing = {o["name"]: o["standing"] for o in ask("owners", "list")["owners"]}
    quota = [a["stored"]["quota"] for a in ask("customers", "list")["customers"] if a["name"] == "firm"][0]
    seen = {"alice": standing["alice"], "replaced token works": works(leaked), "present token works": works(present),
            "quota in GiB": quota >> 30, "revoked carol joins": joins(f"carol-{label}", first_invitation)}
    print(label, seen)
    return seen


right = {"alice": "suspended", "replaced token works": False, "present token works": True, "quota in GiB": 1, "revoked carol joins": False}
need(look("before") == right, "the decisions are not in force")
run("backup", tmp / "latest", "--config", folder / "ledger-1")
run("restore", tmp / "latest", tmp / "restored", "--config", folder / "ledger-1")
switch(None, tmp / "restored")
wrong = {k: v for k, v in look("after").items() if v != right[k]}
verdict(not wrong, f"after a restore from the latest backup, {len(wrong)} of {len(right)} answers have changed: {wrong}")
