"""A record's events, and what follows from them alone.

An event has a kind `k`. Its call began at `t0` and ended at `t`, in microseconds, and took effect at some time between.
A kind that ends with `?`, and `merging`, is a request whose outcome is not known yet.
"""

import bisect
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from typing import Any

Event = dict[str, Any]
Names = frozenset[str]
NEVER, SECOND = float("inf"), 1e6


def succeeded(e: Event) -> bool:
    return "err" not in e


def has_ended(e: Event) -> bool:
    return e["s"]["state"] in ("finished", "cancelled")


def is_blob_of(key: str, part: str) -> bool:
    """Whether a blob must go when a job or a slice is deleted. Lists, and a rerun's charges, outlive it on purpose."""
    if key.startswith("p/archives/charges/"):
        return key.startswith("p/archives/charges/" + part)
    if "/deposits/" + part in key:
        return True
    return part in key and not key.startswith(("p/uploads/", "p/archives/sent/"))


def join_slices(events: list[Event]) -> None:
    """Gives keys and reports the whole job and its numbers, and keeps their slice as `part`. The slices' combines take turns."""
    cuts = {e["j"]: e["list"] for e in events if e["k"] == "slices"}
    places = {part["j"]: (j, index, part) for j, parts in cuts.items() for index, part in enumerate(parts)}
    for e in events:
        if e["k"] == "job" and e["j"] in cuts:
            e["parts"] = [part["j"] for part in cuts[e["j"]]]
        elif e["k"] in ("key", "report") and e["j"] in places:
            e["part"] = e["j"]
            e["j"], index, part = places[e["part"]]
            own = e["task"] // 2
            if not all(g < part["groups"] for g in e.get("g", ())):
                raise ValueError(f"a key opens a group that its slice lacks: {e}")
            e["task"] = 2 * (own * len(cuts[e["j"]]) + index) + 1 if e["task"] % 2 else 2 * (part["first"] + own)
            if "g" in e:
                e["g"] = [part["first"] + g for g in e["g"]]


class Findings:
    """How often each promise was checked, and the events that broke it."""

    def __init__(self) -> None:
        self.checked: Counter[str] = Counter()
        self.broken: dict[str, dict[str, None]] = defaultdict(dict)

    def check(self, promise: str, holds: object, e: Event, *words: object) -> None:
        self.checked[promise] += 1
        if not holds:
            when = f"[{e['t0'] / SECOND:.3f},{e['t'] / SECOND:.3f}]"
            self.broken[promise][" ".join(map(str, (e["k"], e.get("j", ""), when, *words)))] = None


class Merges:
    """Who is one owner with whom, at any time."""

    def __init__(self, merges: Iterable[tuple[int, list[str]]]) -> None:
        self.times: list[int] = []
        self.states: list[dict[str, Names]] = [{}]
        for t, names in sorted(merges):
            state = self.states[-1]
            members = frozenset(m for name in names for m in state.get(name, [name]))
            self.times.append(t)
            self.states.append(state | dict.fromkeys(members, members))

    def __call__(self, name: str, t: float) -> Names:
        return self.states[bisect.bisect_left(self.times, t)].get(name) or frozenset([name])


class History:
    """Events in the order of their ends. A group's task has twice its number, and a combine's is odd."""

    def __init__(self, events: list[Event], findings: Findings) -> None:
        self.check = findings.check
        self.of: dict[str, list[Event]] = defaultdict(list)
        for e in events:
            self.of[e["k"]].append(e)
        self.surely = Merges((e["t"], e["names"]) for e in self.of["merge"] if succeeded(e))
        self.maybe = Merges((e["t0"], e["names"]) for e in self.of["merging"])
        self.jobs = {e["j"]: e for e in self.of["job"]}
        self.number = {a["name"]: a["id"] for e in self.of["owners"] for a in e["list"]}  # An invitation that failed tells none.
        self.number |= {e["o"]: e["e"] for e in self.of["invited"] if e["e"] or e["o"] not in self.number}
        self.restores = [e["t"] for e in self.of["restoring"] + self.of["restored"]]  # The old ledgers stop between the two.
        self.statuses = self.by("status", "j")
        self.delete_asked, self.deleted = self.first("delete?"), self.first("delete", succeeded)
        self.ended = self.first("status", has_ended)
        self.archived = self.first("status", lambda e: e["s"].get("archived"))
        self._count_ended_results_as_archived()
        self._index_keys()
        self.votes: dict[tuple[str, int, str], dict[str, int]] = defaultdict(dict)
        for e in self.of["report"]:
            self.votes[e["j"], e["task"], e["h"]].setdefault(e["o"], e["t"])

    def _count_ended_results_as_archived(self) -> None:
        """Results that were read after their job was seen to have ended are as safe as an archive."""
        for e in self.of["read"]:
            if self.ended.get(e["j"], NEVER) < e["t0"] < self.archived.get(e["j"], NEVER):
                before = [s for s in self.statuses[e["j"]] if s["t"] < e["t0"]][-1]
                if has_ended(before) and not self.restored(before["t0"], e["t"]):
                    self.archived[e["j"]] = e["t"]

    def _index_keys(self) -> None:
        """A key was charged between its `floor` and its arrival."""
        self.keys = [e for e in self.of["key"] if e["j"] in self.jobs]
        self.read: dict[str, dict[str, dict[int, int]]] = defaultdict(dict)  # upload, enrollment, group: when
        self.held: dict[tuple[str, int], list[Event]] = {}  # job, task: keys
        self._unions: dict[tuple[str, Names], tuple[list[int], list[int]]] = {}
        for e in self.keys:
            job = self.jobs[e["j"]]
            e["floor"], e["in"] = max(e["t0"], job["t0"]), job["in"]
            for g in e["g"]:
                self.read[e["in"]].setdefault(e["o"], {}).setdefault(g, e["t"])
            self.held.setdefault((e["j"], e["task"]), []).append(e)

    def by(self, kind: str, field: str) -> dict[str, list[Event]]:
        index: dict[str, list[Event]] = defaultdict(list)
        for e in self.of[kind]:
            index[e[field]].append(e)
        return index

    def first(self, kind: str, fits: Callable[[Event], object] = lambda e: True) -> dict[str, float]:
        return {e["j"]: e["t"] for e in reversed(self.of[kind]) if fits(e)}

    def parts(self, job: str) -> list[str]:
        """A job's slices. One in one piece is its own."""
        return list(self.jobs.get(job, {}).get("parts", [job]))

    def goes_with(self, key: str, job: str) -> bool:
        return any(is_blob_of(key, part) for part in self.parts(job))

    def followed(self) -> list[tuple[str, list[Event]]]:
        return [(j, some) for j, some in self.statuses.items() if j in self.jobs and some]

    def earlier_runs(self, job: str) -> int:
        return int(self.statuses[job][0]["s"].get("rerun", {}).get("earlier_runs", 0))

    def cap(self, job: str) -> int:
        return int(self.jobs[job]["terms"]["cap_groups"])

    def quorum(self, job: str) -> int:
        return int(self.jobs[job]["terms"]["checks"]) + 1

    def restored(self, since: float, until: float) -> bool:
        return any(since <= t <= until for t in self.restores)

    def may_forget(self, job: str, since: float, until: float) -> bool:
        """A job that was not seen archived before a restore may lose anything."""
        return any(since <= t <= until and self.archived.get(job, NEVER) > t for t in self.restores)

    def may_forget_a_run(self, upload: str, until: float) -> bool:
        return any(self.may_forget(j, job["t0"], until) for j, job in self.jobs.items() if job["in"] == upload)

    def status_before(self, e: Event) -> Event | None:
        """The last status of a call's job that still binds when the call ends."""
        some = reversed(self.statuses[e["j"]])
        return next((s["s"] for s in some if s["t"] < e["t0"] and not self.may_forget(e["j"], s["t0"], e["t"])), None)

    def exposure(self, upload: str, members: Iterable[str], t: float) -> list[int]:
        """The distinct groups whose keys had reached some enrollments before a time."""
        names = frozenset(members)
        if (upload, names) not in self._unions:
            first: dict[int, int] = {}
            for when, g in sorted((when, g) for o in names for g, when in self.read[upload].get(o, {}).items()):
                first.setdefault(g, when)
            self._unions[upload, names] = list(first), list(first.values())
        groups, times = self._unions[upload, names]
        return groups[: bisect.bisect_left(times, t)]

    def exposures(self, upload: str, t: float) -> dict[Names, list[int]]:
        return {members: self.exposure(upload, members, t) for members in {self.surely(o, t) for o in self.read[upload]}}

    def largest_exposure(self, upload: str, t: float) -> int:
        return max(map(len, self.exposures(upload, t).values()), default=0)

    def keys_under(self, job: str, combine: int) -> list[Event]:
        """The keys to the groups that a combine sums up."""
        return [k for one in self.held.get((job, combine), [])[:1] for g in one["g"] for k in self.held.get((job, 2 * g), [])]

    def independent(self, job: str, task: int, digest: str, known: float, by: float) -> int:
        """How many owners, as known at one time, had reported these bytes by another, and had a right to."""
        owners = {self.surely(o, known) for o, t in self.votes[job, task, digest].items() if t < by}
        readers = {k["o"] for k in self.keys_under(job, task) if k["t"] < known} if task % 2 else set()
        return sum(not members & readers for members in owners)

    def stop_of(self, rewound: Event) -> float:
        """When the ledgers that a rewind took back had been stopped for good."""
        return min((e["t"] for e in self.of["restored"] if e["t"] > rewound["t"]), default=NEVER)

    def meets_rotation(self, e: Event) -> bool:
        """Whether a call was refused for a token that a rotation had ended, and began before the next was handed out."""
        return "has been rotated since this token" in e.get("err", "") and any(r["t0"] < e["t"] and e["t0"] < r["t"] for r in self.of["logins"])

    def may_be_rolled_back(self, e: Event) -> bool:
        spans = [(old["t0"], old["t"]) for old in self.of["olddisks"]] + [(r["t"], self.stop_of(r)) for r in self.of["rewound"]]
        return any(since < e["t"] and e["t0"] < until for since, until in spans)
