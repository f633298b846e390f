import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2])); from rig import *
import re
# A restore ends a running job. The directory's leader is then restarted every 15 s, and the cluster serves all the while. --control: no restarts.
c = Cluster(placers=1)
job = ask("submit", notes(100), "--cap", "100%")["id"]
run("backup", tmp / "backup", "--config", c.config)
keys = lambda: list((c.blobs / "keys").glob(f"*/*/{job}/*"))
need(keys(), "the job has no key")
for node in c.ledgers:
    node.kill()
run("restore", tmp / "backup", tmp / "restored", "--config", c.config)
ledgers = [server("ledger", tmp / "restored" / f"ledger-{n}", n) for n in (1, 2, 3)]
need(until(lambda: ask("status", job, check=False).get("state") == "cancelled" if run("jobs", "--patience", "2s", check=False).returncode == 0 else False, 90), "the restored cluster did not open")
began, restarts = time.time(), 0
while keys() and time.time() - began < 120:
    if not CONTROL:
        need(leader := until(lambda: re.search(r"directory .*?(\d): leader", run("cluster", "status", check=False).stdout), 10), "no leader")
        node, restarts = ledgers[int(leader[1]) - 1], restarts + 1
        node.stop()
        node.start()
    run("jobs", "--patience", "10s")
    until(lambda: not keys(), 13)
took = time.time() - began
verdict(not keys() and took < 60, f"{took:.0f} s after the restored cluster showed the job as cancelled, with {restarts} restarts, its key is {'still there' if keys() else 'gone'}")
