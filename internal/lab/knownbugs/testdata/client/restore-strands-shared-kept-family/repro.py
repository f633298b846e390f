import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2])); from rig import *
# 7781b03 keeps a family. After the upgrade and a restore its submit is repeated, as the changelog advises. The cluster is
# restored again, and a colleague sends the next batch. --control leaves out the second restore.
# With --deleted the job is deleted before the backup, and its profile submits again after the restore.
OLD: str = os.environ["CAPLINE_OLD"]
c = Cluster(placers=1, using=OLD)
fleet = workers(8)
rows: list[dict[str, str]] = [{**json.loads(line), "family": "F" if i < 100 else ""} for i, line in enumerate(notes(1500).read_text().splitlines())]


def submit(name: str, count: int, **options: str) -> dict[str, object]:
    path = tmp / f"{name}.jsonl"
    path.write_text("".join(json.dumps(row) + "\n" for row in rows[:count]))
    return ask("submit", path, "--cap", "40%", "--no-combine", "--large-families", "local", "--only-new", "--name", name, "--wait=100s", **options)


def stop_all() -> None:
    for node in c.placers + c.ledgers:
        node.stop()


def start_all() -> None:
    for node in c.placers + c.ledgers:
        node.using = CAPLINE
        node.start()
    run("cluster", "status", "--config", c.config, "--wait", "90s")


def restore(name: str) -> None:
    run("backup", tmp / f"{name}.backup", "--config", c.config)
    stop_all()
    run("restore", tmp / f"{name}.backup", tmp / name, "--config", c.config)
    c.config = tmp / name / "ledger-1"
    for n, ledger in enumerate(c.ledgers, 1):
        ledger.args = (*ledger.args[:2], tmp / name / f"ledger-{n}", *ledger.args[3:])
    start_all()


need(submit("batch-1", 240, using=OLD).get("local_documents") == 100, "the family was not kept")
stop_all(), start_all()
restore("first")
submit("batch-1", 240)
login: str = run("login", "--share").stdout
if "--deleted" in sys.argv:
    run("delete", "batch-1", "--yes")
if not CONTROL:
    restore("second")
if "--deleted" in sys.argv:
    run("submit", notes(50, 2), "--cap", "100%")
env["CAPLINE_HOME"] = str(tmp / "colleague")
run("login", input=login)
submit("batch-2", 1500)
family = {row["id"] for row in rows[:100]}
given = [len(family & set(ask("given", "batch-2", w.name)["documents"])) for w in fleet]
verdict(not any(given), f"{sum(map(bool, given))} owners were given up to {max(given)} of the 100 documents of the family that was kept")
