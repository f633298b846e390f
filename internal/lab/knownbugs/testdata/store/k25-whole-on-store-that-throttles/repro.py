import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2])); from rig import *
from s3kit import *
import collections

# The store takes a burst of writes to each key, and then one a second. In the control it takes all.
BURST = 60
store = Store()
proxy = Proxy(store)
writes, last, throttled = collections.Counter(), {}, []


def throttle(request):
    if CONTROL or request.command != "PUT":
        return False
    if writes[request.key] >= BURST and time.time() - last[request.key] < 1:
        throttled.append(request.key)
        return request.refuse(503, "SlowDown")
    writes[request.key] += 1
    last[request.key] = time.time()


proxy.rule = throttle
cluster = Cluster(blobs=proxy.location)
need(cluster.whole(), "not whole")
invite = lambda name: run("invite", name, "--patience", "20s", check=False).returncode
for n in range(BURST):
    if not throttled:
        invite(f"owner-{n}")
need(CONTROL or throttled, "no write was throttled")
whole = lambda: run("cluster", "status", "--config", cluster.config, check=False).returncode == 0
at_once, later = whole(), until(whole, 60)
before = len(throttled)
codes = [invite(f"later-{n}") for n in range(3)]
verdict(not (later and len(throttled) > before), f"after {before} throttled writes the status said whole: at once {at_once}, within a minute {later}. "
        f"The next invitations exited with {codes}, and had {len(throttled) - before} more throttled")
