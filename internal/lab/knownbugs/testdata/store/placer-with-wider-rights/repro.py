import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2])); from rig import *
from s3kit import *

# The placer is given the ledgers' credentials, and the cluster does not object. Whoever has them deletes a finished job's input, but not in the control.
store = Store()
cluster = Cluster(placers=1, blobs=store.location())
workers(5)
job = ask("submit", notes(50), "--cap", "100%", "--wait=120s")["id"]
need(until(lambda: ask("status", job).get("archived"), 90), "the job was not archived")
whole = cluster.whole(20)
for key in [] if CONTROL else store.keys(f"p/jobs/{job}/"):
    store.call("DELETE", key)
left = store.keys(f"p/jobs/{job}/")
verdict(left or not whole, f"the status says whole: {whole}. The placer's credentials have left {len(left)} blobs of the job's input")
