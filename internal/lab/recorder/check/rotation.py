"""A rotation of the secret, as docs/recovery.md has it.

It excuses nothing that the cluster had confirmed, so jobs, results and decisions meet the same checks across it as without.
"""

from history import History, succeeded
from rewinds import ANSWERS, DECISIONS


def check_stop(h: History) -> None:
    """The event lasts from the command's end until the first server is given the secret."""
    for stop in h.of["rotated"]:
        for e in (e for kind in ANSWERS | DECISIONS | {"key", "token", "rerun"} for e in h.of[kind]):
            if stop["t0"] < e["t0"] and e["t"] < stop["t"]:
                h.check("nothing is served under an earlier secret", not succeeded(e) or e.get("acked") is False, e)


def check_earlier(h: History) -> None:
    for e in h.of["earlier"]:
        h.check("no earlier token or config works", not e["works"], e, e["what"])


CHECKS = [check_stop, check_earlier]
