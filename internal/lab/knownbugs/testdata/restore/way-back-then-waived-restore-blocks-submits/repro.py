import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2])); from rig import *
# The operator upgrades, takes a backup, goes back to 7781b03 by the changelog, and later restores that backup with --register-lost.
# In the control no job is submitted between the upgrade and the way back.
OLD = os.environ["CAPLINE_OLD"]


def stop_all() -> None:
    for node in c.placers + c.ledgers:
        node.stop()


def start_all(program: str) -> None:
    for node in c.placers + c.ledgers:
        node.using = program
        node.start()
    run("cluster", "status", "--config", c.config, "--wait", "90s", using=program)


def restore(backup: str, name: str, program: str, *flags: str) -> None:
    run("restore", tmp / backup, tmp / name, "--config", c.config, *flags, using=program)
    c.config = tmp / name / "ledger-1"
    for n, ledger in enumerate(c.ledgers, 1):
        ledger.folder = tmp / name / f"ledger-{n}"
        ledger.args = (*ledger.args[:2], ledger.folder, *ledger.args[3:])
    start_all(program)


def submit(seed: int, *flags: str, **options: object) -> subprocess.CompletedProcess[str]:
    return run("submit", notes(50, seed), "--cap", "100%", "--name", f"job-{seed}", "--wait=2m", *flags, **options)


c = Cluster(placers=1, using=OLD)
workers(5, using=OLD)
submit(1, using=OLD)
run("backup", tmp / "before", "--config", c.config, using=OLD)
kept = {c.blobs / "archives/sent": tmp / "sent-copy", tmp / "home": tmp / "home-copy"}
for folder, copy in kept.items():
    shutil.copytree(folder, copy)
stop_all(), start_all(CAPLINE)
if not CONTROL:
    submit(2)
    run("results", "job-2")
    run("delete", "job-2", "--yes")  # step 1
run("backup", tmp / "abandoned", "--config", c.config)

stop_all()
for ledger in c.ledgers:  # step 3
    shutil.rmtree(ledger.folder / "data")
for folder, copy in kept.items():  # step 4
    shutil.rmtree(folder), shutil.copytree(copy, folder)
restore("before", "gone-back", OLD, "--register-lost")  # steps 5 and 6
submit(3, using=OLD)

stop_all()
restore("abandoned", "restored", CAPLINE, "--register-lost")
first = submit(5, check=False)
run("login", input=run("login", "--share", check=False).stdout, check=False)  # what the refusal advises
submit(6, "--fresh-budget", check=False)
second = submit(7, check=False)
verdict(first.returncode == second.returncode == 0, f"new documents are submitted with exit code {first.returncode}, and with {second.returncode} after the advised repair "
                                                     f"and one --fresh-budget. {second.stderr.splitlines()[-1]}")
