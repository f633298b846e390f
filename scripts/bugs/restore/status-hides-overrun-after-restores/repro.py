import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
from restorekit import *
# After two restores, an acknowledged merge that puts an owner over the cap is not reported by status, results or the alert metric.
# The control repeats the lost merges in the same steps as before.
import re, urllib.request
c = Cluster(placers=1)
workers(9)
run("invite", "a", "b", "c")
run("backup", tmp / "monday", "--config", c.config)
run("owners", "merge", "a", "b")
run("owners", "merge", "a", "c")
run("backup", tmp / "tuesday", "--config", c.config)

# docs/recovery.md: restore with --register-lost, and repeat the decisions.
for ledger in c.ledgers:
    ledger.stop()
shutil.rmtree(c.blobs / "logs")
need(restore(c, "monday", "first", "--register-lost"), "the first restore did not open")
for names in ["ab", "ac"] if CONTROL else ["abc"]:
    run("owners", "merge", *names)
run("invite", *(f"volunteer-{i}" for i in range(20)))
run("customers", "quota", "default", "--stored", "1TiB")
need(restore(c, "tuesday", "second"), "the second restore did not open")

# From here on it is plain use.
submit_past_the_stop(notes(200), "--cap", "75%", "--name", "job", "--wait=3m")
need(until(lambda: ask("status", "job").get("archived"), 60), "the job was not archived")
run("owners", "merge", *(f"owner-{i}" for i in range(7)))
status, results, audit = ask("status", "job", check=False), run("results", "job", check=False), run("audit", "job", "--json", check=False)
read = max(e["groups"] for e in json.loads(audit.stdout)["exposures"])
need(read > status["terms"]["cap_groups"], "the merged owner is within the cap")
pages = "".join(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{PORT + 40 + n}/metrics").read().decode() for n in (1, 2, 3))
metric = re.findall(r'capline_ledger_jobs\{condition="over_cap"\} (\d+)', pages)
verdict(status.get("overruns") and results.returncode == 8,
        f"the merged owner has read {read} groups against a cap of {status['terms']['cap_groups']}. status gives {status['largest_exposure']} and "
        f"{len(status.get('overruns', []))} overruns, results exits with {results.returncode}, over_cap is {metric}, audit exits with {audit.returncode}")
