import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
from restorekit import *
# Five ledgers keep three replicas. Three of them are lost with their addresses, and one shard was on just those three.
# The operator follows the manual: moves their numbers, or else restores from the store, which is sound.
# In the control another three are lost, so that every shard has a disk left.
import rig
plain, rig.run = rig.run, lambda *args, **options: plain(*args, *(("--replicas", 3) if args[0] == "init" else ()), **options)
site = Cluster(5, 1)
rig.run = plain
workers(3)
run("submit", notes(100), "--cap", "100%", "--no-combine", "--name", "matter")
before = run("results", "matter", "--wait=2m").stdout
lost = (2, 3, 5) if CONTROL else (2, 3, 4)
groups = [set(group["members"]) for group in ask("cluster", "status", check=False)["layout"]["groups"]]
need(groups[0] - set(lost) and any(members <= set(lost) for members in groups) != CONTROL, "the layout is not as expected")
time.sleep(2)
for n in lost:
    site.ledgers[n - 1].kill()
    shutil.rmtree(site.ledgers[n - 1].folder)
left = [ledger for ledger in site.ledgers if ledger.alive()]


def attempt(*args):
    done = run(*args, check=False)
    print(f"{' '.join(map(str, args[:2 if args[0] == 'cluster' else 1]))}: exit {done.returncode}: {' '.join(done.stderr.split())[:330]}")
    return done.returncode == 0


moved = True
for n in lost:
    if moved := moved and attempt("cluster", "replace", n, f"127.0.0.1:{PORT + 10 + n}", tmp / f"new-{n}", "--config", site.config):
        left.append(server("ledger", tmp / f"new-{n}", 10 + n))
if not moved:
    for ledger in left: ledger.stop()
    run("restore", site.blobs, tmp / "restored", "--config", site.config, "--ledgers", ",".join(f"127.0.0.1:{PORT + n}" for n in (6, 7, 8)))
    for n in (1, 2, 3): server("ledger", tmp / f"restored/ledger-{n}", 5 + n)
read = until(lambda: run("results", "matter", "--patience", "3s", check=False).stdout == before, 90)
verdict(read, f"the finished job's results can be read again: {read}")
