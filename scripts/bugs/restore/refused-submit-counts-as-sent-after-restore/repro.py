import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
# A submit is refused for its quota, the quota is raised, and the cluster is backed up and restored. The customer repeats the command.
# With --control the ledgers only restart.
c = Cluster(placers=1)
workers(5)
command: tuple[object, ...] = ("submit", notes(100), "--name", "j", "--cap", "100%", "--wait=1m")
run("customers", "quota", "default", "--stored", "1KiB")
need(run(*command, check=False).returncode == 6, "the job was not refused")
run("customers", "quota", "default", "--stored", "default")
run("backup", tmp / "backup", "--config", c.config)
for ledger in c.ledgers:
    ledger.stop()
run("restore", tmp / "backup", tmp / "restored", "--config", c.config)
for n in (1, 2, 3):
    server("ledger", (c.folder if CONTROL else tmp / "restored") / f"ledger-{n}", n)
need(c.whole(90), "the cluster did not open")
run(*command, check=False)
done = run(*command, check=False)
verdict(done.returncode == 0, f"the repeat exits with {done.returncode}: {' '.join(done.stderr.split('capline:')[-1].split())[:160]}")
