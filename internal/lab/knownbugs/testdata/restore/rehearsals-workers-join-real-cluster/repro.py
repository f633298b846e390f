import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2])); from rig import *
# A job is tried out in a rehearsal, with workers whose invitations name only its placer. The control has no added placer.


def edit(folder: pathlib.Path, **fields: object) -> None:
    (folder / "config.json").write_text(json.dumps({**json.loads((folder / "config.json").read_text()), **fields}))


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


c = Cluster(placers=1)
names, added = [f"owner-{n}" for n in range(10)], f"127.0.0.1:{PORT + 23}"
run("invite", *names)
shutil.copytree(c.placers[0].folder, tmp / "added")
edit(tmp / "added", listen=added)
server("placer", tmp / "added", 3)
if not CONTROL:
    need(until(lambda: run("cluster", "add-placer", added, "--config", c.config, check=False).returncode == 0, 30), "add-placer failed")
trial_placer, trial_ledgers = f"127.0.0.1:{PORT + 22}", [f"127.0.0.1:{PORT + 10 + n}" for n in (1, 2, 3)]
trial = ask("invite", "--role", "operator", "rehearser", "--addr", trial_placer)["invitations"][0]["token"]
early = ask("invite", *(f"early-{n}" for n in range(6)), "--addr", trial_placer)["invitations"]
rehearse()
run("cluster", "status", "--config", tmp / "trial" / "ledger-1", "--wait", "90s")
apart = {"CAPLINE_HOME": str(tmp / "rehearsal-home")}
run("login", input=trial, **apart)
late = ask("invite", *(f"late-{n}" for n in range(6)), **apart)["invitations"]
fleet = [Worker(f"w{n}", one["token"]) for n, one in enumerate(early + late)]
time.sleep(60)
real = [o["name"] for o in ask("owners", "list")["owners"] if o.get("machines")]
dead = sum(not w.alive() for w in fleet)
verdict(not real and not dead, f"of a rehearsal's 12 workers, {len(real)} have enrolled in the real cluster, and {dead} have exited on its refusal")
