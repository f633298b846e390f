import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2])); from rig import *
# Sixteen equal jobs of the built-in classifier share two workers. With --control there are two jobs.
cluster = Cluster(placers=1)
fleet: list[Worker] = workers(2, "--cores", 2)
for w in fleet:
    w.order("pause")
for n in range(2 if CONTROL else 16):
    run("submit", notes(20000, n), "--cost", 30000, "--cap", "100%", "--no-combine", "--docs-per-group", 1)
for w in fleet:
    w.order("resume")
time.sleep(60)
jobs: list[tuple[int, int]] = sorted((j["grants"], j["accepted"]) for j in ask("jobs")["jobs"])
need(jobs[-1][0] >= 300, f"the fleet did too little: {jobs}")
verdict(10 * jobs[0][0] >= jobs[-1][0], f"after 60 s the jobs' grants and accepted groups are {jobs}")
