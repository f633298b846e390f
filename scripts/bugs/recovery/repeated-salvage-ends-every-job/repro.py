import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
from restorekit import *
# The planned move from 3 replicas to 5, with a mistake in the fifth address, so that only four ledgers start. The operator removes
# that one, and then gives all empty disks. In the control there is no mistake.
c = Cluster(3, 1)
need(c.whole(), "the cluster is not whole")
fleet = workers(2)
run("submit", notes(400), "--cap", "100%", "--no-combine", "--checks", 2, "--name", "running", check=False)  # It waits for a third owner.
need(ask("status", "running", check=False)["state"] in ("running", "held"), "the job is not live")
if not CONTROL:
    run("cluster", "add", f"127.0.0.1:{PORT + 15}", tmp / "mistake", "--config", c.config)
    need(run("cluster", "replicas", 5, "--config", c.config, check=False).returncode == 2, "five replicas were allowed too early")
    run("cluster", "remove", 4, "--config", c.config)
    need(c.whole(), "the cluster is not whole after the removal")
grow_to_five(c, PORT)
start_again(c, emptied=c.ledgers)
workers(2, prefix="later")
done = run("results", "running", "--wait=90s", check=False)
if done.returncode == 6:  # It had yet to notice the new owners.
    time.sleep(10)
    done = run("results", "running", "--wait=90s", check=False)
verdict(done.returncode == 0, f"the job is {ask('status', 'running', check=False)['state']}, and `results` exits with {done.returncode}")
