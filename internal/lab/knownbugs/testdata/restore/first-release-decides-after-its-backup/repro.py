import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2])); from rig import *
# The first release acknowledges a revocation after its backup, and its ledgers are lost. In the control they are upgraded first.
OLD = os.environ["CAPLINE_OLD"]
c = Cluster(placers=1, using=OLD)
run("invite", "alice", using=OLD)
run("backup", tmp / "backup", "--config", c.config, using=OLD)
run("owners", "revoke", "alice", using=OLD)
for node in c.ledgers + c.placers:
    node.stop()
    node.using = None
c.placers[0].start()
if CONTROL:
    for ledger in c.ledgers:
        ledger.start()
    need(until(lambda: run("invite", "bob", "--patience", "5s", check=False).returncode == 0, 60), "the upgraded cluster did not start")
    for ledger in c.ledgers:
        ledger.stop()
run("restore", tmp / "backup", tmp / "restored", "--config", c.config)
for n in (1, 2, 3):
    server("ledger", tmp / "restored" / f"ledger-{n}", n)
need(until(lambda: run("owners", "list", "--patience", "2s", check=False).returncode == 0, 90), "the restored cluster did not open")
standing = ask("owners", "list")["owners"][0]["standing"]
verdict(standing == "revoked", f"after the restore alice is {standing}")
