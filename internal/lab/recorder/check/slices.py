"""Jobs in slices, as docs/guarantees.md has them. All other checks see such a job as one."""

from history import Event, History


def largest_excess(groups: list[int], cut: list[Event]) -> int:
    """By how much some groups pass a slice's share of the cap, where they do so most."""
    return max(len([g for g in groups if 0 <= g - part["first"] < part["groups"]]) - int(part["cap_groups"]) for part in cut)


def cuts(h: History) -> dict[str, list[Event]]:
    """Each sliced upload's slices, as its first status had them."""
    return {j: some[0]["s"]["slices"] for j, some in h.followed() if h.jobs[j]["in"] == j and some[0]["s"].get("slices")}


def check_shares(h: History) -> None:
    def shares(cut: list[Event]) -> list[tuple[int, int, int]]:
        return [(part["first"], part["groups"], part["cap_groups"]) for part in cut]

    known = cuts(h)
    for j, some in h.followed():
        if cut := known.get(h.jobs[j]["in"]):
            whole = sum(part["cap_groups"] for part in cut) <= h.cap(j) and sum(part["groups"] for part in cut) == h.jobs[j]["terms"]["groups"]
            for e in some:
                h.check("shares sum to at most the cap, and never move", whole and shares(e["s"].get("slices", [])) == shares(cut), e)
    for upload, cut in known.items():
        for o, groups in h.read[upload].items():
            h.check("a slice's share", largest_excess(list(groups), cut) <= 0, h.jobs[upload], o)


def check_bars(h: History) -> None:
    known = cuts(h)
    for e in h.keys:
        if e["in"] in known and len(members := h.surely(e["o"], e["floor"])) > 1:
            excess = largest_excess(h.exposure(e["in"], members, e["floor"]), known[e["in"]])
            h.check("no key to an owner who is over a share", excess <= 0, e, sorted(members), excess)


CHECKS = [check_shares, check_bars]
