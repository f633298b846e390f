"""Usage, as docs/operator.md has it. A row lies between the jobs that were seen archived, and the results that machines sent."""

from collections import Counter, defaultdict

from history import Event, History, succeeded


def reports(h: History, by: str) -> list[Event]:
    return [e for e in h.of["usage"] if succeeded(e) and e["by"] == by]


def least_billed(h: History, by: float) -> dict[str, Counter[str]]:
    """By customer. A result that a merge has put in doubt may not count, and a job that a restore has lost has none."""
    least: dict[str, Counter[str]] = defaultdict(Counter)
    for j, some in h.followed():
        if s := next((e["s"] for e in some if e["t"] < by and e["s"].get("archived")), None):
            least[h.jobs[j]["c"]].update(jobs=1, groups=max(0, s["accepted"] - len(s.get("dependent", [])) - len(s.get("disputed", []))))
    return least


def most_billed(h: History, by: float) -> dict[str, Counter[str]]:
    most: dict[str, Counter[str]] = defaultdict(Counter)
    for job in h.jobs.values():
        most[job["c"]]["jobs"] += job["t0"] < by
    agreed = {(j, task) for (j, task, _), voters in h.votes.items() if j in h.jobs and sum(t < by for t in voters.values()) >= h.quorum(j)}
    for j, task in agreed:
        most[h.jobs[j]["c"]]["combines" if task % 2 else "groups"] += 1
    return most


def check_customers(h: History) -> None:
    before: Event | None = None
    for e in reports(h, "customer"):
        rows = {row["name"]: Counter({k: v for k, v in row.items() if k != "name"}) for row in e["rows"] or ()}
        h.check("usage is readable", not e["unreadable"], e)
        for name, least in least_billed(h, e["t0"]).items():
            h.check("usage has every archived job", rows.get(name, Counter()) >= least, e, name, rows.get(name), least)
        most = most_billed(h, e["t"])
        for name, row in rows.items():
            h.check("usage counts only agreed work, once", all(row[k] <= most[name][k] for k in ("jobs", "groups", "combines")), e, name, row, most[name])
        for row in before["rows"] or () if before and before["t"] < e["t0"] else ():
            kept = all(rows.get(row["name"], Counter())[k] >= row.get(k, 0) for k in ("jobs", "groups"))
            h.check("usage lasts", kept, e, row, rows.get(row["name"]))
        before = e


def check_owners(h: History) -> None:
    for e in reports(h, "owner"):
        sent = Counter(o for _, _, o in {(r["j"], r["task"], r["o"]) for r in h.of["report"] if r["t"] < e["t"]})
        for row in e["rows"] or ():
            most = sum(sent[name] for name in [row["name"], *row.get("merged", ())])
            h.check("an owner is credited only with what it sent", row["results"] + row["refuted"] <= most, e, row, most)
        total = sum(row["results"] for row in e["rows"] or ())
        for other in reports(h, "customer"):
            theirs = sum(row["results"] for row in other["rows"] or ())
            h.check("owners' results are customers'", (other["t"] > e["t0"] or theirs <= total) and (other["t0"] < e["t"] or total <= theirs), e, total, theirs)


CHECKS = [check_customers, check_owners]
