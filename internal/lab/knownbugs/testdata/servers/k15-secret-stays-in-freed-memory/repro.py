import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2])); from rig import *
# Over a minute after a job has ended, this script searches the memory of its own ledgers for the job's secret, as a core dump would show it.
# The control searches for a secret that the cluster was never given.


def holds(ledger, secret):
    with open(f"/proc/{ledger.process.pid}/mem", "rb", buffering=0) as memory:
        for span, rights, *rest in map(str.split, open(f"/proc/{ledger.process.pid}/maps")):
            if rights == "rw-p" and rest[2] == "0":
                start, end = (int(bound, 16) for bound in span.split("-"))
                data = os.pread(memory.fileno(), end - start, start)
                if secret in data:
                    return True
    return False


cluster = Cluster()
workers(4)
job = ask("submit", notes(20), "--docs-per-group", 1, "--cap", "100%", "--wait")["id"]
need(until(lambda: ask("status", job).get("archived"), 90), "the job was not archived")
time.sleep(70)
secret = os.urandom(32) if CONTROL else bytes.fromhex(json.loads((tmp / "home" / "jobs" / job / "job.json").read_text())["secret"])
holders = [ledger.name for ledger in cluster.ledgers if holds(ledger, secret)]
verdict(not holders, f"70 s after the job's end, its secret is in the memory of {holders}")
