import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
from restorekit import *
# A restore has the directory from a log that went back, and the shards from current ones. A machine that joins afterwards must not
# be barred under the number of one that was revoked. In the control no log goes back.
c = Cluster(ledgers=4, placers=1)  # Ledgers 1 to 3 have the directory.
workers(3)
tokens = [one["token"] for one in ask("invite", "visitor", "newcomer")["invitations"]]
run("customers", "quota", "default", "--stored", "1TiB")
time.sleep(2)
put_back = keep_logs(c)

visitors = []
for n in range(2):
    visitors.append(Worker(f"visitor-{n}", tokens[0]))
    need(until(lambda: len(ask("machines", "list")["machines"]) == 4 + n, 60), "a machine did not join")
run("machines", "revoke", 5)
for node in visitors + c.ledgers:
    node.kill()

if not CONTROL:
    shards = [path for folder in ("logs", "marks") for path in c.blobs.glob(f"{folder}/*/*/[1-9]")]
    for i, path in enumerate(shards): path.rename(tmp / f"shard-{i}")
    put_back()
    for i, path in enumerate(shards): shutil.rmtree(path), (tmp / f"shard-{i}").rename(path)
need(restore(c, "blobs", "restored"), "the restored cluster did not open")
newcomer = Worker("newcomer", tokens[1])
hers = until(lambda: [m for m in ask("machines", "list")["machines"] if m["owner"] == "newcomer"], 60)
for i in range(8): submit_past_the_stop(notes(20, i), "--cap", "100%", "--name", f"job-{i}", check=False)
need(len(ask("jobs")["jobs"]) == 8, "the jobs were not taken")
left = lambda: [j for j in ask("jobs")["jobs"] if j["state"] != "finished"]
until(lambda: not left(), int(os.environ.get("WAIT", 60)))
verdict(not left(), f"{len(left())} of 8 jobs that need four owners have not finished. The newcomer's machine: {hers}. { {(j['state'], j.get('reason')) for j in left()} }")
