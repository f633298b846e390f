"""The cap and independence, from the keys that machines got, and whether the cluster's figures cover those keys."""

from history import NEVER, Event, History, succeeded


def stated_limit(h: History, upload: str) -> int | None:
    margin = max(j["terms"].get("merge_margin", 0) for j in h.jobs.values() if j["in"] == upload)
    return h.cap(upload) // margin if margin else None


def is_taken_over(h: History, upload: str, name: str, group: int) -> bool:
    """Whether an enrollment's key may be to a task that another had drawn before the two were merged. That shows the owner nothing new."""
    keys = h.read[upload]
    return any(group in keys.get(other, ()) for other in h.maybe(name, keys[name][group]) - {name})


def check_cap(h: History, promise: str = "the cap") -> None:
    for upload, by_owner in h.read.items():
        job, cap, limit = h.jobs[upload], h.cap(upload), stated_limit(h, upload)
        for o, groups in by_owner.items():
            h.check(promise, len(groups) <= cap, job, o, len(groups), cap)
            if limit is not None:
                drawn = sum(not is_taken_over(h, upload, o, g) for g in groups)
                h.check("the margin", drawn <= limit, job, o, drawn, limit)


def check_merged_margin(h: History) -> None:
    """From a list of what a merged owner was charged, until its next merge, its keys add nothing past the limit."""
    for e in h.of["given"]:
        upload, members = h.jobs[e["j"]]["in"], h.surely(e["o"], e["t0"])
        if len(members) > 1 and not e["partial"] and (limit := stated_limit(h, upload)) is not None:
            grown = (t for t in h.maybe.times if h.maybe(e["o"], t + 1) != members and t > e["t0"] or h.maybe(e["o"], e["t0"]) != members)
            until = min([*grown, *(t for t in h.restores if t > e["t0"])], default=NEVER)
            if until > e["t"]:
                listed = set(e["g"] or ())
                got = listed.union(h.exposure(upload, members, until))
                h.check("the margin after a merge", len(got) <= max(limit, len(listed)), e, sorted(members), len(listed), len(got), limit)


def check_texts(h: History) -> None:
    for same in h.by("job", "text").values():
        uploads = [e["j"] for e in same if e["j"] == e["in"]]
        if len(uploads) > 1:
            h.check("no text twice", sum(bool(h.read.get(j)) for j in uploads) <= 1, same[0], uploads)


def check_keys(h: History) -> None:
    for e in h.of["key"]:
        h.check("keys are of known jobs", e["j"] in h.jobs, e)
    for e in h.keys:
        members, cap, ended = h.surely(e["o"], e["floor"]), h.cap(e["j"]), h.ended.get(e["j"], NEVER)
        if len(members) > 1 and sum(len(h.read[e["in"]].get(o, ())) for o in members) > cap:
            h.check("the cap after a merge", len({*h.exposure(e["in"], members, e["floor"]), *e["g"]}) <= cap, e, sorted(members))
        h.check("no key after the end", e["t0"] < ended or h.may_forget(e["j"], ended, e["t"]), e, e["o"])


def check_combines(h: History) -> None:
    for (j, task), some in h.held.items():
        inputs = h.keys_under(j, task) if task % 2 else []
        for e in some if task % 2 else []:
            h.check("a combine's inputs", e["g"] == some[0]["g"] and len(e["g"]) <= 64, e)
            known = min(x["floor"] for x in some if x["o"] == e["o"])
            members = h.surely(e["o"], known)
            own = [k["task"] for k in inputs if k["o"] == e["o"] or k["o"] in members and k["t"] < known]
            h.check("no reader combines", not own, e, e["o"], task, own)


def check_exposure_shown(h: History, e: Event) -> None:
    s, upload = e["s"], h.jobs[e["j"]]["in"]
    seen = h.exposures(upload, e["t0"])
    largest = max(map(len, seen.values()), default=0)
    h.check("largest exposure", s["largest_exposure"] >= largest, e, s["largest_exposure"], largest)
    reads = sum(len(h.exposure(upload, members, e["t0"])) for members in {h.maybe(o, e["t"]) for o in h.read[upload]})
    h.check("reads", s["reads"] >= reads, e, s["reads"], reads)
    for members, groups in seen.items():
        if len(groups) > h.cap(upload):
            numbers = {h.number[o] for o in members}
            shown = any(numbers <= set(o["enrollments"]) and set(groups) <= set(o["groups"]) for o in s.get("overruns", ()) if not o.get("forbidden"))
            h.check("an overrun is shown", shown, e, sorted(members))


def check_statuses(h: History) -> None:
    for j, some in h.followed():
        cap = h.cap(j)
        for e in some:
            s, groups = e["s"], e["s"]["terms"]["groups"]
            h.check("the cap stays", s["terms"]["cap_groups"] == cap and s["limit"] <= cap, e)
            if not s.get("exposure_incomplete"):
                check_exposure_shown(h, e)
                if h.jobs[j]["in"] == j and s["stored"] < groups:
                    limit = min(cap, max(x["s"]["limit"] for x in some if x["t0"] < e["t"]))
                    most = max((len(h.exposure(j, [o], e["t0"])) for o in h.read[j]), default=0)
                    h.check("the limit's share of an upload", most <= limit * s["stored"] // groups, e, most, limit, s["stored"])
            for o in s.get("overruns", ()):
                heads = [name for name, n in h.number.items() if n == o["owner"]]
                merged = any(set(o["enrollments"]) <= {h.number.get(m) for m in h.maybe(head, e["t"])} for head in heads)
                h.check("overruns are real", len(o["groups"]) > (0 if o.get("forbidden") else cap) and len(o["enrollments"]) > 1 and merged, e, o["enrollments"])
                if not o.get("forbidden") or h.jobs[j]["in"] == j:  # A rerun also shows those of other runs.
                    h.check("held for an overrun", s["state"] != "running" or o.get("acknowledged"), e, o["enrollments"])


def check_lists(h: History) -> None:
    for e in h.of["given"]:
        upload, got = h.jobs[e["j"]]["in"], set(e["g"] or ())
        if not e["partial"]:
            missing = set(h.exposure(upload, h.surely(e["o"], e["t0"]), e["t0"])) - got
            h.check("given has every key", not missing, e, e["o"], len(got), len(missing))
        h.check("given is within the cap", len(got) <= h.cap(upload) or len(e["es"]) > 1, e, e["o"])
    for e in h.of["exposures"]:
        upload = h.jobs[e["j"]]["in"]
        if not h.may_forget_a_run(upload, e["t"]):
            for members, groups in h.exposures(upload, e["t0"]).items():
                listed = max(e["all"].get(str(h.number[o]), 0) for o in h.maybe(min(members), e["t"]))
                h.check("exposures", listed >= len(groups), e, sorted(members), len(groups))


def check_dry_runs(h: History) -> None:
    for e in filter(succeeded, h.of["preview"]):
        members = {m for o in e["names"] for m in h.surely(o, e["t0"])}
        said = {effect["job"][:10]: effect["exposure"] for effect in e["reply"].get("effects", ())}
        for j, some in h.followed():
            upload = h.jobs[j]["in"]
            if some[0]["t"] < e["t0"] and h.delete_asked.get(j, NEVER) > e["t"] and not h.may_forget_a_run(upload, e["t"]):
                h.check("a dry run", said.get(j, 0) >= len(h.exposure(upload, members, e["t0"])), e, j, said.get(j))


CHECKS = [check_cap, check_merged_margin, check_texts, check_keys, check_combines, check_statuses, check_lists, check_dry_runs]
