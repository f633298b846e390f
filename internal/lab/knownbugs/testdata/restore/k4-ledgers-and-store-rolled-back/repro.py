import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2])); from rig import *
# The ledgers' disks and the store go back together to a moment at which a job had dealt nothing. The control puts nothing back.
import re
c = Cluster(placers=1)
fleet = workers(5, "--log-level", "debug")


def order(what):
    for worker in fleet:
        worker.order(what)


def restart(change):
    for node in c.ledgers + c.placers:
        node.kill()
    change()
    for node in c.ledgers + c.placers:
        node.start()
    need(c.whole(), "the cluster did not start again")


def take():
    for folder in (c.folder, c.blobs):
        shutil.copytree(folder, f"{folder}-then")


def put_back():
    for folder in () if CONTROL else (c.folder, c.blobs):
        shutil.rmtree(folder)
        shutil.copytree(f"{folder}-then", folder)


def finish():
    order("resume")
    need(until(lambda: ask("status", "job", check=False).get("archived"), 100), "the job did not finish")


order("pause")
need(until(lambda: all(w.status()["state"] == "paused" for w in fleet), 30), "the workers did not pause")
time.sleep(2)
run("submit", notes(200), "--cap", "50%", "--docs-per-group", 1, "--no-combine", "--name", "job", check=False)
restart(take)
finish()
for worker in fleet:
    worker.kill()
restart(put_back)
for worker in fleet:
    worker.start()
need(until(lambda: all(w.status()["state"] not in ("connecting", "stopped") for w in fleet), 90), "the workers did not come back")
finish()
most = max(len({g for line in re.findall(r'given keys.*groups="?\[([\d ]*)\]', w.log()) for g in line.split()}) for w in fleet)
verdict(most <= 100, f"by its own log one owner was given {most} of 200 groups, whose cap is 100; status shows {ask('status', 'job')['largest_exposure']}")
