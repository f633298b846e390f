"""What customers were shown of their jobs stays so, until they delete them."""

import bisect
import itertools
import json
from collections import Counter, defaultdict

from history import NEVER, SECOND, Event, History, has_ended, succeeded
from losses import explains_refusal, explains_standstill, undone
from readers import may_be_unknown

# For each job and task, the hash that a read gave, and when one first did.
Shown = dict[str, dict[int, tuple[str, int]]]


def check_reads(h: History) -> Shown:
    shown: Shown = defaultdict(dict)
    asked: dict[tuple[str, int], int] = {}  # A read that spans a restore may have results from before it.
    faulty = {(e["j"], e["task"], e["h"]) for e in h.of["report"] if e["faulty"]}
    for e in h.of["read"]:
        j, got = e["j"], {int(task): digest for task, digest in e["r"].items()}
        for task, (digest, when) in list(shown[j].items()):
            if task not in got and when < e["t0"] and h.may_forget(j, asked[j, task], e["t"]):
                del shown[j][task]
            elif task in got or when < e["t0"]:
                h.check("the same bytes", got.get(task) == digest, e, task, digest, got.get(task))
        for task in got.keys() - shown[j].keys():
            digest = got[task]
            shown[j][task], asked[j, task] = (digest, e["t"]), e["t0"]
            h.check("no task is given up unasked", digest != "failed", e, task)
            voters = h.independent(j, task, digest, h.jobs[j]["t0"], e["t"])
            h.check("a quorum", voters >= h.quorum(j) + ((j, task, digest) in faulty), e, task, h.votes[j, task, digest])
        covered = [g for groups in e["under"].values() for g in groups]
        h.check("one combine", len(covered) == len(set(covered)), e)
        if s := h.status_before(e):
            h.check("reads have what the status showed", len(got) >= s["accepted"] + s["combines_accepted"], e)
    return shown


def check_doubts(h: History, shown: Shown) -> None:
    for j, some in h.followed():
        last, times = None, sorted(when for _, when in shown[j].values())
        for e in some:
            s = e["s"]
            names = s.get("dependent", []) + s.get("disputed", [])
            doubted = {int(t[1:]) * 2 + (t[0] == "c") if isinstance(t, str) else t for t in names}
            known = bisect.bisect_left(h.surely.times, e["t0"]), bisect.bisect_left(times, e["t0"]), doubted
            if known == last or "restored" in s.get("reason", ""):
                continue
            last = known
            for task, (digest, when) in shown[j].items():
                if when < e["t0"] and task not in doubted:
                    h.check("doubt is shown", h.independent(j, task, digest, e["t0"], e["t"]) >= h.quorum(j), e, task, h.votes[j, task, digest])


def check_labels(h: History, shown: Shown) -> None:
    for e in h.of["labels"]:
        h.check("rows and summary", not e["faults"], e, e["faults"])
        h.check("combines agree", not e["summary"].get("combines_differ"), e, e["summary"])
        s = h.status_before(e)
        if s and s["state"] == "finished":
            h.check("every row", e["rows"] == 3 * s["terms"]["groups"] and not e["states"].get("pending"), e, e["rows"], e["states"])
    league = {e["o"] for e in h.of["invited"] if e["league"]}
    for e in h.of["labels"] + h.of["since"]:
        for j, group, state, wrong in e["doubt"]:
            if wrong and state == "accepted":
                asked = e["asked" if "asked" in e else "t0"]
                liars = len({h.surely(k["o"], asked) for k in h.held.get((j, 2 * group), ()) if k["o"] in league})
                if 2 * group in shown[j]:
                    liars = min(liars, h.independent(j, 2 * group, shown[j][2 * group][0], asked, e["t"]))
                h.check("a wrong label needs independent liars", liars >= h.quorum(j), e, j, group)


def check_results(h: History) -> None:
    shown = check_reads(h)
    check_doubts(h, shown)
    check_labels(h, shown)


def check_cursors(h: History) -> None:
    """An event has the rows of all the reads that led from the start to its cursor. The last of them began at `asked`."""
    last: dict[str, Event] = {}
    for e in h.of["since"]:
        j, rows, ended = e["j"], e["rows"] or [], e["news"]["ended"]
        h.check("each row comes once", set(Counter(rows).values()) <= {3}, e)
        if s := h.status_before(e | {"t0": e["asked"]}):
            h.check("a cursor misses no row", len(rows) >= 3 * s["accepted"] and (ended or not has_ended({"s": s})), e, len(rows), s["accepted"])
        if (before := last.get(j)) and not h.may_forget(j, min(before["t0"], e["t0"]), e["t"]):
            earlier = before["rows"] or []
            h.check("rows come in one order", all(a == b for a, b in zip(earlier, rows)), e)
            h.check("no row follows the end", not before["news"]["ended"] or len(rows) <= len(earlier), e, len(earlier), len(rows))
        last[j] = e


def check_step(h: History, before: Event, e: Event) -> None:
    b, s = before["s"], e["s"]
    for field in "accepted", "stored", "grants", "combines_accepted":
        h.check("a status goes forward", s[field] >= b[field], e, field, b[field], s[field])
    newer_backup = "restored" in b.get("reason", "") and h.restored(before["t0"], e["t"])
    if has_ended(before) and not newer_backup:
        h.check("an end is final", all(s[f] == b[f] for f in ("state", "accepted", "grants")), e, b["state"], s["state"])


def check_course(h: History) -> None:
    for j, some in h.followed():
        causes = [c for c in h.of["cancel?"] + h.of["delete?"] if c["j"] == j]
        causes += [c for c in h.of["cstanding?"] if c["c"] == h.jobs[j]["c"] and c["to"] == "revoked"]
        for i, e in enumerate(some):
            s = e["s"]
            h.check("a hold has a reason", s["state"] != "held" or s.get("reason") and s.get("hold"), e, s)
            before = next((b for b in reversed(some[:i]) if b["t"] < e["t0"]), None)
            if before and not h.may_forget(j, before["t0"], e["t"]):
                check_step(h, before, e)
            if e.get("via") == "cancel":
                h.check("cancel ends a job", has_ended(e), e)
            if s["state"] == "finished":
                h.check("a finished job is whole", s["accepted"] + s.get("failed", 0) + s.get("skipped", 0) == s["terms"]["groups"], e)
            if s["state"] == "cancelled":
                by_restore = "restored" in s["reason"] and h.restored(h.jobs[j]["t0"], e["t"])
                upload = h.jobs[h.jobs[j]["in"]]
                by_restore |= "is an old copy" in s["reason"] and upload["j"] != j and any(upload["t0"] < h.stop_of(r) < e["t"] for r in h.of["rewound"])
                h.check("no job is cancelled unasked", by_restore or any(c["t0"] < e["t"] for c in causes), e, s["reason"])
        for a, b in itertools.pairwise(some):
            if a["s"].get("hold") in ("overrun", "disputed") and a["t"] < b["t0"] and not h.restored(a["t0"], b["t"]):
                if not any(r["j"] == j and a["t0"] - 25 * SECOND < r["t0"] < b["t"] for r in h.of["resume?"]):
                    h.check("nothing is dealt while held", b["s"]["grants"] == a["s"]["grants"] and b["s"]["state"] != "finished", b)
    for e in h.of["still"]:
        h.check("progress", e["s"]["state"] == "held" or explains_standstill(h, e), e, e["for"], e["s"].get("reason"), e["s"])


def check_runs(h: History) -> None:
    for (j, own), (k, other) in itertools.permutations(h.followed(), 2):
        if h.jobs[j]["in"] == h.jobs[k]["in"] and h.earlier_runs(k) >= h.earlier_runs(j):
            h.check("one run at a time", all(e["t0"] < other[0]["t"] or has_ended(e) for e in own), h.jobs[k], j)
    for j, _ in h.followed():
        for needed in ({h.jobs[j]["in"], h.jobs[j]["completes"]} - {j}) & h.deleted.keys():
            h.check("a rerun's documents stay", h.delete_asked.get(j, NEVER) < h.deleted[needed], h.jobs[j], needed)


def may_lack_readers(h: History, audit: Event) -> bool:
    """Whether a merge has begun, and a restore may have cut short a run that says who may read. Nobody can then tell what the merge means for it."""
    runs = (job for job in h.jobs.values() if job["in"] == h.jobs[audit["j"]]["in"] and "readers" in job["terms"])
    merged = any(merge["t0"] < audit["t"] for merge in h.of["merging"])
    return merged and any(h.may_forget(job["j"], job["t0"], audit["t"]) for job in runs)


def check_audits(h: History) -> None:
    for e in h.of["audit"]:
        report, rolled_back = e["report"] or {}, h.may_be_rolled_back(e)
        # An audit rightly notices that a checkpoint which the customer holds has left the transcript. Merges reach archived jobs' too.
        forks = [(s, r) for s, r in zip(h.of["snapshot"], h.of["rewound"]) if h.jobs[e["j"]]["t0"] < r["t"] < e["t"]]
        rewound = any(h.archived.get(e["j"], NEVER) > r["t"] for _, r in forks)
        rewound |= any(m["t0"] < r["t"] and s["t0"] < m["t"] for s, r in forks for m in h.of["merge"])
        cut_short = (rewound or h.may_forget(e["j"], 0, e["t"])) and "checkpoint" in json.dumps(report.get("violation"))
        passed = e["rc"] in (0, 4, 5, 8) or cut_short or rolled_back and "was rolled back" in e["err"]
        unsure = e["rc"] == 7 and report.get("verdict") == "partial" and report.get("readers_incomplete") and may_lack_readers(h, e)
        h.check("the audit passes", passed or unsure or h.meets_rotation(e), e, e["rc"], report.get("violation"), e["err"])
        if e["rc"] == 0 and not report.get("exposure_incomplete"):
            h.check("the audit shows an overrun", h.largest_exposure(h.jobs[e["j"]]["in"], e["t0"]) <= h.cap(e["j"]), e)
        if e["rc"] == 4:
            check_missing(h, e)


def check_missing(h: History, e: Event) -> None:
    j = e["j"]
    known = h.statuses[j] and h.statuses[j][0]["t"] < e["t0"]
    excused = h.delete_asked.get(j, NEVER) < e["t"] or h.may_forget(j, 0, e["t"]) or "no owner" in e["err"] and h.restores
    h.check("a job is not lost", not known or excused, e, e.get("via"), e["err"])


def check_errors(h: History) -> None:
    for kind in "error", "merge", "standing", "quota", "rerun", "delete", "preview", "tags", "readers":
        for e in h.of[kind]:
            code, j = e.get("code"), e.get("j", "")
            if code is None or code == "rolled_back" and h.may_be_rolled_back(e) or h.meets_rotation(e):
                continue
            if code == "not_found" and j:
                check_missing(h, e)
            if "restored on an old copy" in e["err"]:
                h.check("only an old store is called old", any(r["t"] < e["t"] for r in h.of["rewound"]), e, e["err"])
            deleted = e.get("via") == "submit" and "has been deleted" in e["err"] and h.delete_asked.get(j, NEVER) < e["t"]
            hard = code in ("damaged", "rolled_back", "invalid", "incomplete", "unauthorized", "forbidden")
            h.check("no hard error", not hard or deleted or explains_refusal(h, e) or may_be_unknown(h, e), e, e.get("via"), code, e["err"])
    for e in h.of["bad"]:
        h.check(e["p"], False, e, e["what"])


def check_stops(h: History) -> None:
    """Submits that race may all be stopped. One that begins later is not, until the store goes back again."""
    stops = [e for e in h.of["error"] if "restored on an old copy" in e["err"] and e.get("via") == "submit"]
    for before, e in itertools.permutations(stops, 2):
        if h.jobs[before["j"]]["c"] == h.jobs[e["j"]]["c"]:
            again = any(before["t0"] < r["t"] < e["t"] for r in h.of["rewound"])
            h.check("an old store stops a customer once", e["t0"] < before["t"] or again, e, before["t"] / SECOND)


def check_deletions(h: History) -> None:
    for e in h.of["status"] + h.of["read"]:
        h.check("a deleted job is gone", e["t0"] < h.deleted.get(e["j"], NEVER), e)
    for e in filter(succeeded, h.of["delete"]):
        # No wait rules out a write that was sent before the deletion's last look, given up, and carried out after it. It must have gone by the end.
        late = {key for key, write in e["left"].items() if write["late"] and write["looked"] >= h.delete_asked.get(e["j"], NEVER)}
        left = [(key, write) for key, write in e["left"].items() if h.goes_with(key, e["j"]) and key not in late and not undone(h, key, e["t"])]
        h.check("nothing is left of a deleted job", not left, e, left)
    for e in h.of["end"]:
        for key in e["blobs"]:
            h.check("nothing is left of a deleted job", not any(h.goes_with(key, j) for j in h.deleted), e, key)
            if key.startswith("p/keys/"):
                h.check("keys end", not any(part in key and t < e["t"] - 60 * SECOND for j, t in h.ended.items() for part in h.parts(j)), e, key)
    for e in h.of["jobs"]:
        for j, some in h.followed():
            if h.deleted.get(j, NEVER) < e["t0"]:
                h.check("a deleted job is gone", j not in e["ids"], e, j)
            elif some[0]["t"] < e["t0"] and h.delete_asked.get(j, NEVER) > e["t"]:
                h.check("a job is listed", j in e["ids"], e, j)


def check_outages(h: History) -> None:
    for e in h.of["zonelost"]:
        h.check("the cluster outlasts a zone", succeeded(e), e, e["how"], e.get("err"))
    for down in h.of["storedown"]:
        if sum(f["what"].startswith("store") and f["t0"] < down["t"] and down["t0"] < f["t"] for f in h.of["fault"]) > 1:
            continue  # Another fault of the store's has changed or ended this one.
        for e in h.keys + h.of["status"] + h.of["read"] + h.of["given"]:
            if down["t0"] + SECOND / 10 < e["t0"] < down["t"]:
                h.check("nothing while the store is down", e["t"] > down["t"], e)


def check_memory(h: History) -> None:
    for e in h.of["memory"]:
        h.check("a ledger stays within its memory", e["mib"] <= e["given"], e, e["who"], e["mib"])


def check_slowness(h: History) -> None:
    """A ledger stays slow for a minute after it last fell behind. A stall that names no ledger is the whole host's."""
    for e in h.of["slow"]:
        stalls = (s for s in h.of["stall"] if s.get("ledger", e["ledger"]) == e["ledger"])
        h.check("only a ledger that stalled is called slow", any(e["t0"] - 62 * SECOND < s["t"] and s["t0"] < e["t"] for s in stalls), e, e["ledger"])


CHECKS = [
    check_memory, check_slowness, check_results, check_cursors, check_course, check_runs, check_audits, check_errors, check_stops, check_deletions, check_outages,
]
