"""A store that loses its last writes, as docs/blob-stores.md has it under "Durability".

A loss excuses only what is named here. Results, statuses and decisions meet the same checks as without one.
"""

from history import NEVER, Event, History

WRITTEN_AGAIN = ("p/archives/", "p/clusters/claims/")


def lost_input(h: History, job: str, by: float) -> bool:
    own = job, h.jobs[job]["in"]
    lost = (key for loss in h.of["loss"] if loss["t"] < by for key in loss["lost"] + loss["starved"])
    return any(key.startswith(("p/jobs/", "p/keys/")) and any(j in key for j in own) for key in lost)


def explains_standstill(h: History, still: Event) -> bool:
    """A running job that has lost its input, module or key stands still, and names the store."""
    return lost_input(h, still["j"], still["t"]) and "store" in still["s"].get("reason", "")


def explains_refusal(h: History, e: Event) -> bool:
    """A job cannot open, or take the rest of its upload, if the store has lost a blob of it. The error must say so."""
    if e.get("via") == "submit" and "the blob store has lost its manifest" in e["err"]:
        return lost_input(h, e["j"], e["t"]) or any(h.jobs[e["j"]]["t0"] < r["t"] < e["t"] for r in h.of["rewound"])
    if "the job has no list of its documents: the cluster has lost it" in e["err"]:  # Ledgers keep copies, so only a rewind takes one.
        return any(e["t0"] < r["t"] < e["t"] for r in h.of["rewound"])
    if "results are missing or cut short" in e["err"]:  # The read had its list from before a rewind that took this very segment.
        return any(key.removeprefix("p/") in e["err"].split() for r in h.of["rewound"] if e["t0"] < r["t"] < e["t"] for key in r["taken"])
    if "the blob store has lost that index" in e["err"]:
        causes = h.of["rewound"] + [loss for loss in h.of["loss"] if any("/data-indexes/" in key for key in loss["lost"])]
        return any(e["t0"] < cause["t"] < e["t"] for cause in causes)
    lost = (key for loss in h.of["loss"] if loss["t0"] < e["t"] for key in loss["lost"] if key.startswith("p/jobs/"))
    rewound = "blob not found" in e["err"] and any(e["t0"] < r["t"] < e["t"] for r in h.of["rewound"])
    return e.get("via", e["k"]) in ("submit", "rerun") and (rewound or any(key.removeprefix("p/") in e["err"] for key in lost))


def undone(h: History, key: str, by: float) -> bool:
    """Whether the store has brought a deleted blob back. check_mending sees that it goes again."""
    return any(loss["t0"] < by and key in loss["undeleted"] for loss in h.of["loss"])


def superseded(h: History, key: str, stored: list[str], recorded: list[str]) -> bool:
    """A later run's charges include an earlier one's."""
    blob, is_note, _ = key.partition("~uploading")
    if is_note:  # A deletion must still find the parts: by the blob itself, or by the ledgers' own note of its key.
        return any(other == blob or other.endswith("/begun/" + blob.removeprefix("p/")) for other in stored)
    folder, _, name = key.rpartition("/")
    others = [other.rpartition("/")[2] for other in stored if other.rpartition("/")[0] == folder]
    jobs = {part: job for j, job in h.jobs.items() for part in h.parts(j)}
    if folder.startswith("p/archives/charges/"):
        return any(jobs[other[:10]]["t"] > jobs[name[:10]]["t"] for other in others)
    if folder.removeprefix("p/archives/")[:10] in jobs:  # A ledger that died before it recorded an archive writes another.
        return key not in recorded and any(f"{folder}/{other}" in recorded for other in others)
    return False


def check_mending(h: History) -> None:
    for e in h.of["mended"]:
        unwanted = [j for j, t in h.delete_asked.items() if t < e["t"]]
        untouched = e["untouched"] or []
        for key in e["lost"]:
            if key.startswith("p/archives/manifests/") and not any(key.split("/")[3][:10] in h.parts(j) for j, some in h.statuses.items() if some):
                continue  # That job never opened.
            if key in (e.get("unused") or []):
                continue  # A list of all the job's results, taken after the loss, had none in this segment.
            if key.startswith(WRITTEN_AGAIN) and not any(h.goes_with(key, j) for j in unwanted):
                h.check("a lost blob is written again", key not in untouched or superseded(h, key, e["stored"], e["recorded"] or []), e, key)
        for key in e["undeleted"]:
            if key.startswith("p/keys/") or any(h.goes_with(key, j) and h.deleted.get(j, NEVER) < e["t"] for j in unwanted):
                h.check("a lost deletion is made again", key not in untouched, e, key)


CHECKS = [check_mending]
