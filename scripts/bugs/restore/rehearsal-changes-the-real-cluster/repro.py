import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
# A backup is checked as the manual says, while the real cluster serves. That must start no server, and change nothing.
# Rehearsals are gone, so their flag must write no folder. The control only takes the backup.
c = Cluster(placers=1)
workers(6)
run("submit", notes(100), "--cap", "100%", "--name", "job", "--wait=2m")
need(until(lambda: ask("status", "job").get("archived"), 60), "the job was not archived")
run("backup", tmp / "backup", "--config", c.config)
run("owners", "revoke", "owner-1")
standings = lambda: {o["name"]: o["standing"] for o in ask("owners", "list")["owners"]}
configs = lambda: sorted(tmp.rglob("config.json"))
before = standings(), configs()
if not CONTROL:
    need(ask("verify", tmp / "backup", "--config", c.config)["archived_jobs"] == 1, "the backup lacks the job")
    run("restore", tmp / "backup", tmp / "trial", "--config", c.config, "--rehearsal", check=False)
placers = [p["addr"] for p in ask("cluster", "status", check=False)["placers"]]
verdict((standings(), configs()) == before and len(placers) == 1 and c.whole(), f"the owners are {standings()}, the placers {placers}, and there are {len(configs())} configs")
