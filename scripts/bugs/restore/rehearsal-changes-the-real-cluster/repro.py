import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
# A restore is rehearsed as the manual says, while the real cluster serves. Its placer starts a few seconds before its ledgers,
# and by a slip its config also names the real ones. The control starts the ledgers first, and leaves the config alone.
c = Cluster(placers=1)
workers(6)
run("submit", notes(100), "--cap", "100%", "--name", "job", "--wait=2m")
need(until(lambda: ask("status", "job").get("archived"), 60), "the job was not archived")
run("backup", tmp / "backup", "--config", c.config)
trial = tmp / "trial"
run("restore", tmp / "backup", trial, "--config", c.config, "--rehearsal",
    "--ledgers", ",".join(f"127.0.0.1:{PORT + 10 + n}" for n in (1, 2, 3)), "--placers", f"127.0.0.1:{PORT + 22}")

if not CONTROL:
    path = trial / "placer-1" / "config.json"
    config = json.loads(path.read_text())
    config["ledgers"] += [f"127.0.0.1:{PORT + n}" for n in (1, 2, 3)]
    path.write_text(json.dumps(config))
    server("placer", trial / "placer-1", 2)
    time.sleep(4)
began = time.time()
for n in (1, 2, 3):
    server("ledger", trial / f"ledger-{n}", 10 + n)
if CONTROL:
    server("placer", trial / "placer-1", 2)

run("owners", "revoke", "owner-0", "--token", (trial / "operator.token").read_text(), "--home", tmp / "trial-home", "--patience", "2m")
took = time.time() - began
real = {o["name"]: o["standing"] for o in ask("owners", "list")["owners"]}
placers = [p["addr"] for p in ask("cluster", "status", check=False)["placers"]]
verdict(real["owner-0"] == "active" and len(placers) == 1,
        f"after a revocation {took:.1f} s into the rehearsal, owner-0 is {real['owner-0']} in the real cluster, whose placers are {placers}")
