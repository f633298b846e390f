"""Says where a drill's time went at its jobs' ends. Usage: ends.py PREFIX, for the traces that trace.patch wrote."""
import collections
import glob
import sys

Attempt = collections.namedtuple("Attempt", "ended dealt worked job combine copies decides machine fellows cores pace")
STEP_MS = 4000


def read(prefix):
    for path in glob.glob(prefix + ".*"):
        with open(path) as lines:
            rows = (tuple(map(int, line.split())) for line in lines if line.endswith("\n"))
            yield from map(Attempt._make, rows)


attempts = list(read(sys.argv[1]))
start, end = min(a.dealt for a in attempts), max(a.ended for a in attempts)
cores, worked, deals = {}, collections.Counter(), collections.Counter()
jobs = collections.defaultdict(lambda: {"dealt": 0, "labelled": 0, "ended": 0})
for a in attempts:
    job = jobs[a.job]
    if a.decides:
        job["ended"] = max(job["ended"], a.ended)
        job["labelled"] = max(job["labelled"], 0 if a.combine else a.ended)
    if not a.combine and not a.copies:
        job["dealt"] = max(job["dealt"], a.dealt)
        deals[(a.dealt - start) // STEP_MS] += 1
    if a.fellows <= 6:  # Larger owners are bound by their limits, and not their cores.
        cores[a.machine] = a.cores
        worked[a.combine] += a.worked


def at(ms):
    return round((ms - start) / 1000, 1)


per_core = 1000 * sum(cores.values())
print(f"ended at {at(end)} s; a small owner's core ran groups for {worked[0] / per_core:.1f} s and combines for {worked[1] / per_core:.1f}")
last = (end - start) // STEP_MS
print("fresh cards dealt from:", *(f"{n * STEP_MS // 1000}:{deals[n]}" for n in [0, 1, 2, last // 2, *range(last - 15, last)]))
for stage in "dealt", "labelled", "ended":
    times = sorted(job[stage] for job in jobs.values())
    print(stage, "by quartile of jobs:", *(at(times[(len(times) - 1) * n // 4]) for n in range(5)))
for combine, name in enumerate(["groups", "combines"]):
    print(f"last {name}: ended, dealt, seconds of work, pace, copies, job's last deal")
    for a in sorted((a for a in attempts if a.combine == combine and a.decides and a.ended > end - 40_000), reverse=True)[:10]:
        print(at(a.ended), at(a.dealt), round(a.worked / 1000, 1), a.pace / 100, a.copies, at(jobs[a.job]["dealt"]))
