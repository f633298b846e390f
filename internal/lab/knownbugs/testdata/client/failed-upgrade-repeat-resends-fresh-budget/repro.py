import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2])); from rig import *
# 7781b03 sent a job with --fresh-budget, and kept a family. After the upgrade its submit is repeated, as the changelog says, while
# the store takes no list. It fails, and is given again once the store is well. --control has no fault.
OLD: str = os.environ["CAPLINE_OLD"]
c = Cluster(placers=1)
fleet = workers(8)
path = tmp / "matter.jsonl"
path.write_text("".join(json.dumps({**json.loads(line), "family": "F" if i < 150 else ""}) + "\n" for i, line in enumerate(notes(350).read_text().splitlines())))
command = ("submit", path, "--cap", "40%", "--docs-per-group", 1, "--no-combine", "--large-families", "local", "--fresh-budget", "--wait=60s")
need(ask(*command, using=OLD).get("local_documents") == 150, "the family was not kept")


def read() -> tuple[int, int]:
    """The number of jobs, and the most documents that any one owner was given in all of them."""
    jobs = [job["id"] for job in ask("jobs")["jobs"]]
    return len(jobs), max(len({d for job in jobs for d in ask("given", job, w.name)["documents"]}) for w in fleet)


before = read()
if not CONTROL:
    fault = next((c.blobs / "archives/sent").glob("*/*/heads")).with_name("parts")
    fault.write_text("")  # No folder can be made here.
    failed = run(*command, "--patience", "3s", check=False)
    need(failed.returncode != 0, "the repeat did not fail")
    print(f"the first repeat exits with {failed.returncode}:", " ".join(failed.stderr.split())[-250:])
    fault.unlink()
again = run(*command, check=False)
after = read()
verdict(after == before, f"the repeat exits with {again.returncode}. There was {before[0]} job, and an owner had read at most {before[1]} of 200 documents; now {after[0]} and {after[1]}")
