"""The operator's decisions take effect, and last."""

import itertools

from history import NEVER, SECOND, Event, History, has_ended, succeeded


def end_of_bar(h: History, bar: Event) -> float:
    """A bar lasts until the next request that could lift it. A restore forgets machines that joined after its backup."""
    ends = [t for t in h.restores if t > bar["t"]] if "m" in bar else []
    for e in h.of["standing?"] if bar["to"] != "revoked" else []:
        same = e.get("m") == bar.get("m") and e["o"] in h.maybe(bar["o"], e["t"] + 30 * SECOND)
        if same and e["to"] == "active" and e["t0"] > bar["t0"]:
            ends.append(e["t0"])
    return float(min(ends, default=NEVER))


def check_bars(h: History) -> None:
    givens, keys = h.by("given", "o"), h.by("key", "o")
    for bar in h.of["standing"]:
        if not succeeded(bar) or bar["to"] == "active":
            continue
        until, members = end_of_bar(h, bar), h.surely(bar["o"], bar["t0"])
        for e in (e for o in members for e in keys[o] if e["j"] in h.jobs):
            if bar["t"] < e["t"] < until and bar.get("m", e["m"]) == e["m"]:
                # A key that was on its way is in every list that was made after the bar.
                lists = [g for g in givens[bar["o"]] if bar["t"] < g["t0"] and g["t"] < e["t"] and h.jobs[g["j"]]["in"] == e["in"]]
                listed = all(g["partial"] or set(e["g"]) <= set(g["g"] or ()) for g in lists)
                h.check("no key after a bar", e["floor"] < bar["t"] and listed, e, e["o"], bar["to"], bar["t"])
        for e in h.of["machines" if "m" in bar else "owners"]:
            if bar["t"] < e["t0"] and e["t"] < until:
                shown = bar["m"] in e["barred"] if "m" in bar else all(a["standing"] != "active" for a in e["list"] if a["name"] in members)
                h.check("a bar lasts", shown, e, bar)
    lost = {e["o"] for e in h.of["invited"] if e.get("lost")}
    for e in h.of["stopped"]:
        revoked = any(b["to"] == "revoked" and b["o"] in h.maybe(e["o"], e["t"]) for b in h.of["standing?"])
        h.check("only a revoked machine stops", revoked or e["o"] in lost, e, e["o"], e["err"])


def check_owners(h: History) -> None:
    name_of = {e["e"]: e["o"] for e in h.of["invited"] if not e.get("lost")}
    for e in h.of["owners"]:
        accounts = {a["name"]: a for a in e["list"]}
        into = {name: a.get("merged_into", name) for name, a in accounts.items()}
        for o, a in accounts.items():
            merged = all(into.get(m) == into[o] for m in h.surely(o, e["t0"])) and into[o] in h.maybe(o, e["t"])
            h.check("a merge lasts", merged, e, o, into[o])
            h.check("owners' numbers", h.number.get(o, a["id"]) == a["id"] and name_of.get(a["id"], o) == o, e, a)
        for v in h.of["invited"]:
            if v["acked"] and succeeded(v) and v["t"] < e["t0"]:
                h.check("an invitation lasts", v["o"] in accounts, e, v["o"])
        before: list[Event] = next((b["list"] for b in reversed(h.of["owners"]) if b["t"] < e["t0"]), [])
        for a in before:
            now = accounts.get(a["name"], {})
            h.check("counts of work last", now.get("results", 0) >= a.get("results", 0), e, a, now)
    reports = h.by("report", "o")
    for e in h.of["owners"][-1:]:
        for a in e["list"]:
            h.check("counts of work are real", a.get("results", 0) <= len(reports[a["name"]]), e, a, len(reports[a["name"]]))


def check_numbers(h: History) -> None:
    """This holds across branches too, since an operator or a job's terms may keep a number from one that was lost."""
    owners: dict[int, str] = {}
    for e in h.of["invited"]:
        if e["acked"]:
            h.check("no owner's number is given twice", owners.setdefault(e["e"], e["o"]) == e["o"], e, e["e"], e["o"], owners[e["e"]])
    machines: dict[int, Event] = {}
    for e in h.of["enrolled"]:
        h.check("no machine's number is given twice", machines.setdefault(e["m"], e)["serial"] == e["serial"], e, e["o"], machines[e["m"]])


def possible(h: History, kind: str, field: str, customer: str, since: float, until: float) -> set[object]:
    """The values that a customer's setting may have had between two times. None is the one that it started with."""
    done = [e["t0"] for e in h.of[kind] if e["c"] == customer and succeeded(e) and e["t"] < since][-1:]
    asked = {e[field] for e in h.of[kind + "?"] if e["c"] == customer and max(done, default=0) <= e["t0"] < until}
    return asked if done else asked | {None}


def standings(h: History, customer: str, since: float, until: float) -> set[object]:
    return {standing or "active" for standing in possible(h, "cstanding", "to", customer, since, until)}


def check_customers(h: History) -> None:
    for e in h.of["customers"]:
        accounts = {a["name"]: a for a in e["list"]}
        for c, a in accounts.items():
            quotas = possible(h, "quota", "stored", c, e["t0"], e["t"])
            if None not in quotas:
                h.check("a quota lasts", a["stored"]["quota"] in quotas, e, a)
        for v in h.of["cinvited"]:
            if succeeded(v) and v["t"] < e["t0"]:
                a = accounts.get(v["c"], {})
                h.check("an invitation lasts", a, e, v["c"])
                h.check("a customer's standing lasts", a.get("standing") in standings(h, v["c"], e["t0"], e["t"]), e, a)
    for e in h.of["status"]:
        if e.get("via") == "submit":
            job = h.jobs[e["j"]]
            quotas = possible(h, "quota", "stored", job["c"], job["t0"], e["t"])
            h.check("no job over its quota", not all(isinstance(q, int) and q < 2000 for q in quotas), e)


def check_barred_customers(h: History) -> None:
    for j, some in h.followed():
        c = h.jobs[j]["c"]
        for a, b in itertools.pairwise(some if c.startswith("ten") else []):
            if a["t"] < b["t0"] and "active" not in standings(h, c, a["t0"], b["t"]) and not h.restored(a["t0"], b["t"]):
                h.check("a barred customer's job deals nothing", a["s"]["grants"] == b["s"]["grants"], b, a["s"]["grants"], b["s"]["grants"])
            if standings(h, c, b["t0"], b["t"]) == {"revoked"}:
                h.check("a revoked customer's job has ended", has_ended(b), b)


def check_tokens(h: History) -> None:
    """A customer's later tokens have higher numbers `n`, and its invitation's has 0."""
    asked, reissued, invited = h.by("reissue?", "c"), h.by("reissue", "c"), h.by("cinvited", "c")
    for e in h.of["token"]:
        c, code = e["c"], e.get("code")
        if code in ("unavailable", "") or code == "rolled_back" and h.may_be_rolled_back(e):
            continue
        allowed = {None if s == "active" else "barred" for s in standings(h, c, e["t0"], e["t"])}
        if any(r["n"] > e["n"] and succeeded(r) and r["t"] < e["t0"] for r in reissued[c]):
            allowed = set()
        lost = any(r.get("lost") and r.get("n", 0) in (0, e["n"]) for r in invited[c] + reissued[c])
        if lost or any(r["n"] > e["n"] and r["t0"] < e["t"] for r in asked[c]):
            allowed.add("unauthorized")
        h.check("tokens", code in allowed, e, c, e["n"], e.get("err"), allowed)


def check_placers(h: History) -> None:
    """The operator waits for each call through a placer, so no decision overlaps one."""
    for e in h.of["through"]:
        last = [d for d in h.of["placer"] if d["placer"] == e["placer"] and d["t0"] < e["t"]][-1]
        if last["verb"] == "suspend" and last["rc"] == 0:
            h.check("a suspended placer serves nothing", not succeeded(e), e, e["placer"], "since", last["t"] / SECOND)


CHECKS = [check_bars, check_owners, check_customers, check_barred_customers, check_tokens, check_placers]
