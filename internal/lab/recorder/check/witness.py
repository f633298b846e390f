"""The witness and the logs in the store, as docs/operator.md has them under "The witness".

None of their faults excuses anything, so jobs, results and decisions meet the same checks across them as without.
"""

from history import SECOND, Event, History, succeeded
from rewinds import ANSWERS, DECISIONS


def check_refusals(h: History) -> None:
    """The servers were started on a past, in which no machine had a later stamp."""
    for past in h.of["refusing"]:
        h.check("the witness shows a rollback", "the witness shows confirmed entries" in " ".join(past["said"].split()), past, past["said"][-300:])
        keys = [e for e in h.keys if past["t0"] < e["t"] < past["t"]]
        h.check("no key after a rollback that the witness shows", not keys, past, len(keys), keys[:1])
        for e in (e for kind in ANSWERS | DECISIONS | {"token", "rerun"} for e in h.of[kind]):
            if past["t0"] < e["t0"] and e["t"] < past["t"]:
                h.check("no answer after a rollback that the witness shows", not succeeded(e) or e.get("acked") is False, e)


def check_outages(h: History) -> None:
    for down in h.of["witnessdown"]:
        for e in h.keys + h.of["status"] + h.of["read"] + h.of["given"]:
            if down["t0"] + SECOND / 10 < e["t0"] < down["t"]:
                h.check("nothing while the witness is down", e["t"] > down["t"], e)


def is_new(h: History, key: Event, since: int) -> bool:
    """A key that its owner had before is no deal."""
    return not any(e["o"] == key["o"] and e["t"] < since for e in h.held[key["j"], key["task"]])


def check_unproven(h: History) -> None:
    for wait in h.of["unproven"]:
        h.check("an unproven cluster asks the operator", wait["asked"], wait, wait["cause"])
        keys = [e for e in h.keys if wait["t0"] < e["t"] < wait["t"] and is_new(h, e, wait["t0"])]
        h.check("an unproven cluster deals nothing", not keys, wait, wait["cause"], len(keys), keys[:1])


def check_healing(h: History) -> None:
    for e in h.of["healed"]:
        h.check("the ledgers and the store heal each other", e["whole"], e, e["cause"])


CHECKS = [check_refusals, check_outages, check_unproven, check_healing]
