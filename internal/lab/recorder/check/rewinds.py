"""Ledgers and store that go back together, as docs/guarantees.md has it under "Machines prove a rollback".

A rewind forks the record. Each branch must be a sound history by itself, and the cap must hold over all of them together.
"""

import math
from collections.abc import Iterator

from accounts import check_numbers
from budgets import check_cap, check_texts
from history import SECOND, Event, Findings, History, succeeded

DECISIONS = {"merge", "tags", "standing", "quota", "cstanding", "reissue", "delete", "invited", "cinvited"}
ANSWERS = {"status", "read", "given", "exposures", "labels", "since", "owners", "customers", "machines", "jobs", "usage"}
OBSERVATIONS = ANSWERS | {"audit", "token", "preview", "still"}


def forget(events: list[Event], since: int, until: int) -> Iterator[Event]:
    """What the cluster said between two times no longer binds it. A decision may have come before the first, so it stays possible."""
    for e in events:
        if e["t"] < since or e["t0"] > until:
            yield e
        elif e["k"] in DECISIONS:
            yield {"err": "lost in a rewind", "lost": True} | e
        elif e["k"] not in OBSERVATIONS and not (e["k"] in ("key", "error") and e["t"] < until):
            yield e


def forks(events: list[Event]) -> list[tuple[Event, Event]]:
    return list(zip((e for e in events if e["k"] == "snapshot"), (e for e in events if e["k"] == "rewound")))


def branches(events: list[Event]) -> Iterator[list[Event]]:
    for snapshot, rewound in forks(events):
        # Later jobs and invitations explain names. An invitation that was answered after the rewind has its number from the other branch.
        crossing = [e | {"lost": True, "e": 0} for e in events if e["k"] == "invited" and e["t0"] < rewound["t"] <= e["t"]]
        yield [e for e in events if e["k"] == "job" or e["t"] < rewound["t"]] + crossing
        events = list(forget(events, snapshot["t0"], rewound["t"]))
    yield events


class Rewind:
    def __init__(self, h: History, snapshot: Event, rewound: Event) -> None:
        self.h, self.rewound, self.parted, self.stop = h, rewound, snapshot["t"], h.stop_of(rewound)
        self.shard = {j: some[0]["s"]["shard"] for j, some in h.followed()}
        self.shard |= {part["id"][:10]: part["shard"] for _, some in h.followed() for part in some[0]["s"].get("slices", ())}
        # A witness is an honest machine that had a reply from a shard, which that shard has lost.
        honest = {(m["o"], m["m"]) for m in rewound["honest"]} - {(e["o"], e["m"]) for e in h.of["stopped"] if e["t"] < self.stop}
        lost = (e for e in h.keys if e["t"] < rewound["t"] and (e["t0"] > snapshot["t"] or e["t"] > snapshot["t"] + 3 * SECOND))
        self.witnesses = {(self.shard_of(e), e["o"], e["m"]) for e in lost if (e["o"], e["m"]) in honest}

    def shard_of(self, key: Event) -> int | None:
        return self.shard.get(key.get("part") or key["j"])

    def during(self, kind: str) -> list[Event]:
        return [e for e in self.h.of[kind] if self.rewound["t"] < e["t"] < self.stop]

    def must_notice(self, shard: int | None) -> bool:
        """Whether any half of the owners has a witness of a shard, whichever of its machines answers for each."""
        machines = self.rewound["honest"] + self.rewound["cheats"]
        blind = {m["o"] for m in machines if (shard, m["o"], m["m"]) not in self.witnesses}
        return len(blind) < len({self.h.maybe(o, self.stop) for _, o, _ in self.witnesses}) / 2

    def minute_frees(self, key: Event) -> bool:
        """After a minute a shard deals an upload that is new. An earlier one also needs as many of the earlier owners as would finish it."""
        h, since = self.h, self.rewound["t"]
        if key["t"] < since + 60 * SECOND:
            return False
        if not any(e["t"] < since for e in h.statuses.get(key["in"], ())) and not h.largest_exposure(key["in"], since):
            return True
        if any(e["o"] == key["o"] and e["t0"] < self.parted for e in h.held[key["j"], key["task"]] if e["t"] < self.parted + 3 * SECOND):
            return True  # That is no deal: the shard still has the charge, and sends its key again.
        blind = {m["o"] for m in self.rewound["cheats"]} | {e["o"] for e in self.during("enrolled") if e["t0"] < key["t"]}
        earlier = {e["o"] for e in h.of["invited"] if e["t0"] < self.parted}
        terms = h.jobs[key["j"]]["terms"]
        reads = h.quorum(key["j"]) * (2 if terms["combine"] else 1)
        groups, cap = int(terms["groups"]), h.cap(key["j"])
        needed = reads if cap >= groups else math.ceil(reads * groups / cap) + reads - 1
        return len({h.surely(o, self.parted) for o in blind & earlier}) >= needed

    def check_keys(self) -> list[Event]:
        """Returns the keys that the docs allow: a shard's, before the verdict, if the first owners to answer may have had no proof."""
        h, allowed = self.h, []
        alone_until = max((e["t"] for e in self.during("headstart")), default=0)
        proved = min((e["t"] for e in self.during("verdict") if e["proved"]), default=self.stop)
        noticing = {shard for shard in set(self.shard.values()) if self.must_notice(shard)}
        first: list[Event] = []
        late: list[Event] = []
        unmustered: dict[int, list[Event]] = {shard: [] for shard in noticing}
        for e in self.during("key"):
            if e["t0"] > proved or e["t"] > proved + 3 * SECOND:
                late.append(e)
            elif self.minute_frees(e):
                allowed.append(e)
            elif e["t"] < alone_until:
                first.append(e)
            elif self.shard_of(e) in noticing:
                unmustered[self.shard[e.get("part") or e["j"]]].append(e)
            else:
                allowed.append(e)
        h.check("a cheat who comes first gets no key", not first, self.rewound, len(first), first[:1])
        h.check("no key after the verdict", not late, self.rewound, len(late), late[:1])
        for keys in unmustered.values():
            h.check("a shard with witnesses deals nothing", not keys, self.rewound, len(keys), keys[:1])
        return allowed

    def check_verdict(self) -> None:
        h, verdicts = self.h, self.during("verdict")
        for e in verdicts:
            h.check("machines prove a rollback", e["proved"] or not (self.witnesses or verdicts[0]["proved"]), e, len(self.witnesses))
        if verdicts and verdicts[0]["proved"]:
            for e in (e for kind in ANSWERS | DECISIONS | {"error", "token", "rerun"} for e in self.during(kind)):
                if e["t0"] > verdicts[0]["t"]:
                    h.check("every call fails after the verdict", not succeeded(e) or e.get("acked") is False, e, verdicts[0]["t"] / SECOND)

    def check_earlier_uploads(self) -> None:
        h = self.h
        for upload in {h.jobs[j]["in"] for j, some in h.followed() if some[0]["t"] < self.stop}:
            keys = [e for e in h.keys if e["in"] == upload and e["t"] > self.stop]
            h.check("no earlier upload goes on", not keys, h.jobs[upload], len(keys), keys[:1])


def check_across(events: list[Event], findings: Findings) -> None:
    h, allowed = History(events, findings), set[int]()
    check_numbers(h)
    for snapshot, rewound in forks(events):
        rewind = Rewind(h, snapshot, rewound)
        allowed.update(map(id, rewind.check_keys()))
        rewind.check_verdict()
        rewind.check_earlier_uploads()
    if forks(events):
        findings.checked["(keys that a shard with few witnesses dealt after a rewind)"] = len(allowed)
        h = History([e for e in events if id(e) not in allowed], findings)
        check_cap(h, "the cap through a rewind")
        check_texts(h)
