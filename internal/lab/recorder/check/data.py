"""Data of over 4 MiB is stored once, until the last job that uses it is deleted, as docs/functions.md has it under "Data"."""

import math

from history import SECOND, History
from losses import lost_input

PART = 4 << 20
COPIES, USERS = "p/jobs/data/copies/", "p/jobs/data/users/"


def in_copies(keys: list[str], folder: str) -> list[list[str]]:
    """The copy that each key in a folder belongs to, and its name there."""
    return [key.removeprefix(folder).rsplit("/", 1) for key in keys if key.startswith(folder)]


def check_shared_data(h: History) -> None:
    for e in h.of["end"]:
        blobs, notes = [copy for copy, _ in in_copies(e["blobs"], COPIES)], in_copies(e["blobs"], USERS)
        for copy in set(blobs):
            h.check("shared data goes with its last job", any(used == copy for used, _ in notes), e, copy)
        for j, some in h.followed():
            size = h.jobs[j]["terms"]["function"].get("data", {}).get("bytes", 0)
            if size > PART and j not in h.delete_asked and not lost_input(h, j, e["t"]):
                whole = any(user.startswith(j) and blobs.count(copy) == 1 + math.ceil(size / PART) for copy, user in notes)
                h.check("shared data stays while a job has it", whole, e, j, some[0]["t"] / SECOND)


CHECKS = [check_shared_data]
