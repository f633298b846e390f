"""Who may read, as docs/customer.md has it."""

import itertools
import re
from collections import defaultdict
from collections.abc import Iterator

from history import NEVER, SECOND, Event, History, Names, has_ended, succeeded


def follows_proof(h: History, restore: Event) -> bool:
    """The first restore after a machine has proved a rollback takes the tags itself."""
    since = max((e["t"] for e in h.of["restored"] if e["t"] < restore["t0"]), default=0)
    return any(e["proved"] and since < e["t"] < restore["t0"] for e in h.of["verdict"])


class Tags:
    """An enrollment starts with none, and the operator waits for each change. Proof that the store went back voids all so far."""

    def __init__(self, h: History) -> None:
        self.voids = [e for e in h.of["voided"] if e["logged"] or follows_proof(h, e)]
        self.changes: dict[tuple[str, str], list[Event]] = defaultdict(list)
        for e in h.of["tags?"] + list(filter(succeeded, h.of["tags"])):
            for name in e["names"]:
                self.changes[name, e["tag"]].append(e)

    def possible(self, name: str, tag: str, since: float, until: float) -> set[bool]:
        changes = self.changes[name, tag]
        done = max((e["t0"] for e in changes if e["k"] == "tags" and e["t"] < since), default=0)
        stands = done and not any(done < e["t"] and e["t0"] < until for e in self.voids)
        return {e["has"] for e in changes if done <= e["t0"] < until} | (set() if stands else {False})

    def surely_lack(self, members: Names, required: set[str], since: float, until: float) -> bool:
        return any(True not in self.possible(name, tag, since, until) for name in members for tag in required)


def conditions(terms: Event) -> set[int | str]:
    """The numbers of excluded owners, and the required tags."""
    return {condition for some in terms.get("readers", {}).values() for condition in some}


def required(h: History, job: str) -> set[str]:
    return {tag for tag in conditions(h.jobs[job]["terms"]) if isinstance(tag, str)}


def excludes(h: History, job: str, members: Names) -> bool:
    return bool(conditions(h.jobs[job]["terms"]) & {h.number.get(name) for name in members})


def may_be_unknown(h: History, e: Event) -> bool:
    """Whether a refusal names an owner whose invitation failed or was lost, or a tag that nobody need have."""
    if not re.search("no owner has|whom this cluster does not have", e["err"]):
        return False
    words, tags = set(re.findall(r"\w+(?::\w+)?", e["err"])), Tags(h)
    unsure = (v for v in h.of["invited"] if v.get("lost") or not v["acked"])
    named = words & {change["tag"] for change in h.of["tags?"]}
    unused = any(all(False in tags.possible(name, tag, e["t0"], e["t"]) for name in h.number) for tag in named)
    return unused or any(words & {v["o"], str(v["e"])} for v in unsure)


def check_terms(h: History) -> None:
    for e in filter(succeeded, h.of["readers"]):
        meant = {*e["asked"].get("require", ()), *(h.number[name] for name in e["asked"].get("exclude", ()))}
        h.check("a job has the readers asked for", conditions({"readers": e["got"]}) == meant, e, e["asked"], e["got"])
    for e in filter(succeeded, h.of["rerun"]):
        if "j" in e:
            h.check("a job has the readers asked for", conditions(e) <= conditions(h.jobs[e["j"]]["terms"]), e)
    for j, some in h.followed():
        for e in some:
            h.check("a job has the readers asked for", conditions(e["s"]["terms"]) == conditions(h.jobs[j]["terms"]), e)
    for (j, _), (k, _) in itertools.permutations(h.followed(), 2):
        if h.jobs[j]["in"] == h.jobs[k]["in"] and h.earlier_runs(j) < h.earlier_runs(k) and (kept := conditions(h.jobs[j]["terms"])):
            h.check("a rerun admits no more", kept <= conditions(h.jobs[k]["terms"]), h.jobs[k], j)


def check_keys(h: History) -> None:
    tags = Tags(h)
    for e in h.keys:
        if "readers" in h.jobs[e["j"]]["terms"]:
            members = h.surely(e["o"], e["floor"])
            h.check("no key to an excluded owner", not excludes(h, e["j"], members), e, e["o"], sorted(members))
            h.check("no key without the tags", not tags.surely_lack(members, required(h, e["j"]), e["floor"], e["t"]), e, e["o"], sorted(members))


def check_tags(h: History) -> None:
    tags, known = Tags(h), {e["tag"] for e in h.of["tags?"]}
    for e in h.of["owners"]:
        for a, tag in itertools.product(e["list"], known):
            h.check("a change of tags lasts", (tag in a.get("tags", ())) in tags.possible(a["name"], tag, e["t0"], e["t"]), e, a, tag)


def check_voided(h: History) -> None:
    """Half a minute after the cluster is whole again, the machines have long shown their watermarks."""
    given = {(name, e["tag"]): e["t"] for e in sorted(h.of["tags?"] + h.of["tags"], key=lambda e: e["t"]) if e["has"] for name in e["names"]}
    for fault, rewound, e in itertools.product(h.of["fault"], h.of["rewound"], h.of["owners"]):
        if fault["what"].endswith("rewind") and fault["t0"] < rewound["t"] < fault["t"] < e["t0"] - 30 * SECOND:
            kept = [(a["name"], tag) for a in e["list"] for tag in a.get("tags", ()) if given.get((a["name"], tag), 0) < rewound["t0"]]
            h.check("an old store's tags are void", not kept, e, kept)


def end_of(h: History, job: str) -> tuple[float, float]:
    """The times between which a job ended."""
    running = (e["t0"] for e in h.statuses.get(job, ()) if not has_ended(e))
    since = max(running, default=h.jobs[job]["t0"])
    return since, min((e["t"] for e in h.statuses.get(job, ()) if has_ended(e) and e["t"] > since), default=NEVER)


def surely_untagged(h: History, tags: Tags, job: str, members: Names, merge: Event, keys: list[Event]) -> bool:
    """An enrollment counts with the tags that it has at the merge, and those that it had between the owner's last key and the job's end."""
    since, until = end_of(h, job)
    since = min(since, max((k["floor"] for k in keys if k["o"] in members and k["t"] < merge["t0"]), default=since))
    spans = [(merge["t0"], merge["t"])] + [(since, min(until, merge["t"]))] * (since < merge["t"])
    return any(all(True not in tags.possible(name, tag, *span) for span in spans) for name in members for tag in required(h, job))


def forbidden_readers(h: History) -> Iterator[tuple[Event, str, Names, set[int]]]:
    """Each merge that surely left an owner outside a run's terms, with the groups that the run had given it."""
    tags, keys = Tags(h), h.by("key", "j")
    for merge in filter(succeeded, h.of["merge"]):
        if set(merge["names"]) <= h.maybe(merge["names"][0], merge["t0"]):
            continue  # They may have been one already.
        members = h.surely(merge["names"][0], merge["t"] + 1)
        for j in h.jobs:
            if excludes(h, j, members) or surely_untagged(h, tags, j, members, merge, keys[j]):
                if groups := {g for k in keys[j] if k["o"] in members and k["t"] < merge["t0"] for g in k["g"]}:
                    yield merge, j, members, groups


def check_reports(h: History) -> None:
    for merge, run, members, groups in forbidden_readers(h):
        numbers = {h.number[name] for name in members}
        for e in h.of["status"] + h.of["audit"]:
            if e["t0"] < merge["t"] or h.jobs.get(e["j"], {}).get("in") != h.jobs[run]["in"]:
                continue
            if h.delete_asked.get(run, NEVER) < e["t"] or h.may_forget(run, h.jobs[run]["t0"], e["t"]):
                continue
            if e["k"] == "audit":
                h.check("the audit shows a forbidden reader", e["rc"] != 0, e, run, sorted(members))
            else:
                shown = any(o.get("forbidden") and numbers <= set(o["enrollments"]) and groups <= set(o["groups"]) for o in e["s"].get("overruns", ()))
                h.check("a forbidden reader is shown", shown, e, run, sorted(members))


def retired(h: History, tags: Tags, job: str, name: str, tag: str, merged: float, by: float) -> bool:
    """Whether an enrollment surely had a tag when a job ended, before a merge. A restore may forget former tags."""
    since, until = end_of(h, job)
    return until < merged and not h.restored(since, by) and False not in tags.possible(name, tag, since, until)


def check_reported(h: History) -> None:
    tags, runs = Tags(h), h.by("job", "in")
    for j, some in h.followed():
        own = [run["j"] for run in runs[h.jobs[j]["in"]]]
        for e, o in ((e, o) for e in some for o in e["s"].get("overruns", ()) if o.get("forbidden")):
            members = frozenset(name for name, n in h.number.items() if n in o["enrollments"])
            since = min((m["t0"] for m in h.of["merging"] if members & set(m["names"])), default=NEVER)
            lacking = [(run, name, tag) for run in own for tag in required(h, run) for name in members if False in tags.possible(name, tag, since, e["t"])]
            untagged = any(not retired(h, tags, *one, since, e["t"]) for one in lacking)
            h.check("forbidden readers are real", untagged or any(excludes(h, run, members) for run in own), e, o["enrollments"])


CHECKS = [check_terms, check_keys, check_tags, check_voided, check_reports, check_reported]
