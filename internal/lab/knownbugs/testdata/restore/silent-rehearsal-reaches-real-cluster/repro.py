import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2])); from rig import *
# The operator has used 7781b03 with an added placer, upgrades, and rehearses a restore by the manual. The first command is given
# as the rehearsal starts. The control removes the list that 7781b03 left in the profile.


def edit(folder: pathlib.Path, **fields: object) -> None:
    (folder / "config.json").write_text(json.dumps({**json.loads((folder / "config.json").read_text()), **fields}))


def upgrade() -> None:
    for node in servers:
        node.stop()
    for node in servers:
        node.using = CAPLINE
        node.start()
    run("cluster", "status", "--config", c.config, "--wait", "90s")


def rehearse() -> None:
    run("backup", tmp / "backup", "--config", c.config, using=c.ledgers[0].using)
    shutil.copytree(c.blobs, tmp / "copy", ignore=shutil.ignore_patterns("keys", "marks"))
    run("restore", tmp / "backup", tmp / "trial", "--config", c.config, "--ledgers", ",".join(trial_ledgers))
    for n in (1, 2, 3):
        edit(tmp / "trial" / f"ledger-{n}", blobs=str(tmp / "copy"))
        server("ledger", tmp / "trial" / f"ledger-{n}", 10 + n)
    shutil.copytree(c.placers[0].folder, tmp / "trial" / "placer")
    edit(tmp / "trial" / "placer", blobs=str(tmp / "copy"), ledgers=trial_ledgers, listen=trial_placer)
    server("placer", tmp / "trial" / "placer", 2)


OLD = os.environ["CAPLINE_OLD"]
c = Cluster(placers=1, using=OLD)
names, added = [f"owner-{n}" for n in range(10)], f"127.0.0.1:{PORT + 23}"
run("invite", *names, using=OLD)
shutil.copytree(c.placers[0].folder, tmp / "added")
edit(tmp / "added", listen=added)
servers = [*c.placers, server("placer", tmp / "added", 3, OLD), *c.ledgers]
need(until(lambda: run("cluster", "add-placer", added, "--config", c.config, check=False, using=OLD).returncode == 0, 30), "add-placer failed")
trial_placer, trial_ledgers = f"127.0.0.1:{PORT + 22}", [f"127.0.0.1:{PORT + 10 + n}" for n in (1, 2, 3)]
trial = ask("invite", "--role", "operator", "rehearser", "--addr", trial_placer, using=OLD)["invitations"][0]["token"]
upgrade()
run("owners", "list")
if CONTROL:
    shutil.rmtree(tmp / "home/placers")
rehearse()
run("owners", "revoke", names[0], CAPLINE_TOKEN=trial)
revoked = [o["name"] for o in ask("owners", "list")["owners"] if o["standing"] != "active"]
verdict(not revoked, f"after a revocation with the rehearsal's token, {revoked} are revoked for good in the real cluster")
