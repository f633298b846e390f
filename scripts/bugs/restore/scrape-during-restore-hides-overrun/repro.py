import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
from restorekit import *
# The metrics are scraped while a restored cluster waits for the earlier log. Afterwards archived jobs lack an acknowledged merge.
# The control does not scrape until the cluster has opened.
import urllib.request


def scrape():
    for n in (1, 2, 3):
        try:
            yield urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{PORT + 40 + n}/metrics", timeout=15).read().decode()
        except OSError:
            pass


c = Cluster(placers=1)
workers(9)
run("invite", "a", "b")
jobs = [f"job-{i}" for i in range(4)]
for i, job in enumerate(jobs):
    run("submit", notes(200, i), "--cap", "75%", "--name", job)
need(until(lambda: all(ask("status", job).get("archived") for job in jobs), 120), "the jobs were not archived")
run("backup", tmp / "monday", "--config", c.config)

# The newer backup has a merge that the store's logs lose, of owners who read nothing.
put_back = keep_logs(c)
run("owners", "merge", "a", "b")
run("backup", tmp / "tuesday", "--config", c.config)
put_back()

need(restore(c, "monday", "first"), "the first restore did not open")
run("owners", "merge", *(f"owner-{i}" for i in range(7)))
look = lambda: [(len(ask("status", job, check=False).get("overruns", [])), run("results", job, check=False).returncode, run("audit", job, check=False).returncode) for job in jobs]
before = look()
need(before == [(1, 8, 8)] * len(jobs), f"the merge did not show overruns: {before}")

# The logs cannot be read for the first seconds of the second restore.
for ledger in c.ledgers:
    ledger.kill()
earlier = list(c.blobs.glob("logs/*/*"))
for i, log in enumerate(earlier): log.rename(tmp / f"aside-{i}")
restore(c, "tuesday", "second", patience=0)
need(until(lambda: "takes no call" in run("owners", "list", "--patience", "1s", check=False).stderr, 60), "the cluster did not wait for the logs")
time.sleep(3)
if not CONTROL:
    list(scrape())
for i, log in enumerate(earlier): (tmp / f"aside-{i}").rename(log)
need(opens(), "the second restore did not open")
time.sleep(int(os.environ.get("WAIT", 2)))
after = look()
metric = [line for page in scrape() for line in page.splitlines() if 'condition="over_cap"' in line]
verdict(after == before, f"each job's overruns and the exit codes of results and audit. Before: {before}. After: {after}. {metric}")
