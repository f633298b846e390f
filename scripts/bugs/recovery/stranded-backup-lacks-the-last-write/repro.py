import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
# Promise (recovery.md): if ledgers and store went back together, a backup of the best disks has what those confirmed.
# Ledgers and store run on from an old copy, and the operator then puts back only the latest disks, whose last write invited "last".
# Cause: a disk learns that an entry is committed only with the next write, and the backup took only what was known to be.
# In the control another owner is invited after it.
c = Cluster(placers=1)
servers = c.ledgers + c.placers


def restart(keep_as: str = "", take: str = "", folders: tuple[pathlib.Path, ...] = (c.folder, c.blobs)) -> None:
    for node in servers:
        node.freeze()
    for node in servers:
        node.kill()
    for folder in folders:
        if keep_as:
            shutil.copytree(folder, f"{folder}-{keep_as}")
        if take:
            shutil.rmtree(folder)
            shutil.copytree(f"{folder}-{take}", folder)
    for node in servers:
        node.start()


restart(keep_as="old")
need(c.whole(), "the cluster is not whole")
for name in [f"owner-{i}" for i in range(40)] + ["last"] + ["after"] * CONTROL:
    run("invite", name)
restart(keep_as="latest", take="old")
for _ in range(3):  # Each raises the store's terms.
    need(until(lambda: run("jobs", "--patience", "2s", check=False).returncode == 0, 60), "the old copy did not start")
    restart()
restart(take="latest", folders=(c.folder,))
need(until(lambda: "back the cluster up" in " ".join(run("cluster", "status", "--config", c.config, check=False).stdout.split()), 60), "the disks are not stranded")
time.sleep(5)
run("backup", tmp / "backup", "--config", c.config)
for node in c.ledgers:
    node.kill()
run("restore", tmp / "backup", tmp / "restored", "--config", c.config, "--register-lost")
for n in (1, 2, 3):
    server("ledger", tmp / "restored" / f"ledger-{n}", n)
need(until(lambda: run("owners", "list", "--patience", "2s", check=False).returncode == 0, 90), "the restored cluster did not open")
owners = run("owners", "list", "--json").stdout
need('"owner-39"' in owners, "the restored cluster is not of the latest disks")
verdict('"last"' in owners, "the owner who was invited last is " + ("kept" if '"last"' in owners else "lost"))
