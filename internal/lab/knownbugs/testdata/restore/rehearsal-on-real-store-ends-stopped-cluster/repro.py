import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2])); from rig import *
# A restore is rehearsed on the real store by mistake, while the real ledgers are being restarted. In the control they run on.
c = Cluster(placers=1)
run("backup", tmp / "backup", "--config", c.config)
run("restore", tmp / "backup", tmp / "trial", "--config", c.config, "--ledgers", ",".join(f"127.0.0.1:{PORT + 10 + n}" for n in (1, 2, 3)))
stopped = [] if CONTROL else c.ledgers
for ledger in stopped:
    ledger.stop()
trial = [server("ledger", tmp / "trial" / f"ledger-{n}", 10 + n) for n in (1, 2, 3)]
need(until(lambda: any("has read the register" in node.log() or "still running" in node.log() for node in trial), 90), "the rehearsal came to no end")
for node in trial:
    node.kill()
for ledger in stopped:
    ledger.start()
serves = until(lambda: run("owners", "list", "--patience", "2s", check=False).returncode == 0, 30)
verdict(serves, f"the real cluster serves: {serves}. {sum('never serves again' in ledger.log() for ledger in c.ledgers)} of its ledgers say that they never will")
