import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2])); from rig import *
from s3kit import *

# The store takes no new blob, but still reads, deletes and replaces a mark. The control deletes the documents with their rerun.
proxy = Proxy(Store())
Cluster(blobs=proxy.location)
workers(10)
job = ask("submit", notes(200), "--cap", "100%", "--wait=120s")["id"]
last = ask("rerun", job, "--cost", 2, "--wait=120s")["id"]
need(until(lambda: ask("status", last).get("archived"), 90), "the rerun was not archived")
proxy.rule = lambda r: r.command in ("PUT", "POST") and "/marks/" not in r.key and r.refuse(507, "XMinioStorageFull")
deletion = run("delete", *([job, "--with-reruns"] if CONTROL else [last]), "--yes", "--patience", "30s", check=False)
left = proxy.store.keys(f"p/archives/{last}")
verdict(not left, f"delete exited with {deletion.returncode}, and the rerun's archive has {len(left)} blobs: {deletion.stderr.strip()[-200:]}")
