"""Each plant spoils a sound record in one way, to show that a check can fail. It raises IndexError if the record has nothing to spoil."""

from collections.abc import Callable

from budgets import stated_limit
from data import COPIES, USERS, in_copies
from history import NEVER, SECOND, Event, History, succeeded
from losses import WRITTEN_AGAIN, lost_input
from readers import forbidden_readers, required
from rewinds import Rewind
from slices import cuts
from usage import reports

# A plant changes events in place, and returns any that it adds.
Plant = Callable[[History], list[Event] | None]
PLANTS: list[tuple[str, Plant]] = []


def breaks(promise: str) -> Callable[[Plant], Plant]:
    def register(plant: Plant) -> Plant:
        PLANTS.append((promise, plant))
        return plant

    return register


def just_after(t: float, e: Event, **changes: object) -> Event:
    return e | {"t0": t + 1, "t": t + 2} | changes


def keys_like(key: Event, groups: range) -> list[Event]:
    return [key | {"task": 2 * g, "g": [g]} for g in groups]


def first_rewind(h: History) -> Rewind:
    return Rewind(h, h.of["snapshot"][0], h.of["rewound"][0])


def head_starts(h: History) -> list[tuple[Rewind, Event]]:
    rewinds = [Rewind(h, *fork) for fork in zip(h.of["snapshot"], h.of["rewound"])]
    return [(rewind, e) for rewind in rewinds for e in rewind.during("headstart")]


@breaks("the cap")
def cap(h: History) -> list[Event]:
    return keys_like(h.keys[0], range(h.cap(h.keys[0]["j"]) + 1))


@breaks("the margin")
def margin(h: History) -> list[Event]:
    key, limit = [(e, limit) for e in h.keys if (limit := stated_limit(h, e["in"]))][0]
    return keys_like(key, range(10**6, 10**6 + limit + 1))


@breaks("the margin after a merge")
def merged_margin(h: History) -> list[Event]:
    """Neither enrollment passes the limit by itself."""
    lists = [e for e in h.of["given"] if not e["partial"] and h.surely(e["o"], e["t0"]) == h.maybe(e["o"], e["t"] + 3) != {e["o"]}]
    e, limit = [(e, limit) for e in lists if (limit := stated_limit(h, h.jobs[e["j"]]["in"]))][-1]
    names = sorted(h.surely(e["o"], e["t0"]))
    return [just_after(e["t"], h.keys[0], j=e["j"], o=names[g % len(names)], task=2 * g, g=[g]) for g in range(10**6, 10**6 + limit + 1)]


@breaks("a slice's share")
def past_share(h: History) -> list[Event]:
    known = cuts(h)
    key = [e for e in h.keys if e["in"] in known][0]
    return keys_like(key, range(known[key["in"]][0]["cap_groups"] + 1))


@breaks("shares sum to at most the cap, and never move")
def moved_share(h: History) -> None:
    [e["s"]["slices"] for e in h.of["status"] if e["j"] in cuts(h)][-1][0]["cap_groups"] += 1


@breaks("no key to an owner who is over a share")
def key_after_share(h: History) -> list[Event]:
    """Each of two enrollments reads a whole share before their merge."""
    known, merge = cuts(h), list(filter(succeeded, h.of["merge"]))[-1]
    key = [e for e in h.keys if e["in"] in known][0]
    size = known[key["in"]][0]["cap_groups"]
    keys = [k for i, name in enumerate(merge["names"]) for k in keys_like(key | {"o": name}, range(i * size, (i + 1) * size))]
    return [*keys, just_after(max(merge["t"], key["t"]) + 1, keys[0])]


@breaks("nothing is served under an earlier secret")
def key_after_rotation(h: History) -> list[Event]:
    return [just_after(h.of["rotated"][0]["t0"], h.keys[0])]


@breaks("no earlier token or config works")
def earlier_token(h: History) -> None:
    h.of["earlier"][0]["works"] = True


@breaks("usage has every archived job")
def unbilled(h: History) -> None:
    reports(h, "customer")[-1]["rows"] = []


@breaks("usage lasts")
def forgotten_bill(h: History) -> list[Event]:
    e = [e for e in reports(h, "customer") if e["rows"]][-1]
    return [just_after(e["t"], e, rows=e["rows"][1:])]


@breaks("usage counts only agreed work, once")
def billed_twice(h: History) -> None:
    for row in reports(h, "customer")[-1]["rows"]:
        row["groups"] *= 2


@breaks("an owner is credited only with what it sent")
def credited_twice(h: History) -> None:
    for row in reports(h, "owner")[-1]["rows"]:
        row["results"] *= 2


@breaks("owners' results are customers'")
def uncredited(h: History) -> None:
    reports(h, "owner")[-1]["rows"] = []


@breaks("the same bytes")
def other_bytes(h: History) -> list[Event]:
    read = [e for e in h.of["read"] if e["r"]][-1]
    return [just_after(read["t"], read, r=read["r"] | {min(read["r"]): "other"})]


@breaks("reads have what the status showed")
def lost_result(h: History) -> None:
    [e for e in h.of["read"] if e["r"]][-1]["r"].popitem()


@breaks("a ledger stays within its memory")
def swollen_ledger(h: History) -> None:
    h.of["memory"][-1]["mib"] += h.of["memory"][-1]["given"]


@breaks("each row comes once")
def repeated_row(h: History) -> None:
    rows = [e["rows"] for e in h.of["since"] if e["rows"]][-1]
    rows += rows[-3:]


@breaks("a cursor misses no row")
def skipped_rows(h: History) -> None:
    [e for e in h.of["since"] if e["rows"]][-1]["rows"] = []


@breaks("rows come in one order")
def other_order(h: History) -> list[Event]:
    e = [e for e in h.of["since"] if len(e["rows"] or ()) > 3][-1]
    return [just_after(e["t"], e, rows=e["rows"][::-1])]


@breaks("no row follows the end")
def late_row(h: History) -> list[Event]:
    e = [e for e in h.of["since"] if e["rows"] and e["news"]["ended"]][-1]
    return [just_after(e["t"], e, rows=e["rows"] + 3 * [-1])]


@breaks("shared data stays while a job has it")
def data_goes_early(h: History) -> None:
    blobs = h.of["end"][0]["blobs"]
    kept = tuple(j for j, _ in h.followed() if j not in h.delete_asked and not lost_input(h, j, NEVER))
    copy = [copy for copy, user in in_copies(blobs, USERS) if user.startswith(kept)][0]
    blobs.remove([key for key in blobs if key.startswith(COPIES + copy)][0])


@breaks("shared data goes with its last job")
def data_stays(h: History) -> None:
    h.of["end"][0]["blobs"].append(COPIES + "index/name/part")


@breaks("no job is cancelled unasked")
def jobs_end_with_no_restore(h: History) -> None:
    for e in h.of["restoring"] + h.of["restored"]:
        e["t"] = 0


@breaks("a quorum")
def quorum(h: History) -> None:
    for e in h.of["report"]:
        e["o"] = h.keys[0]["o"]


@breaks("no reader combines")
def reader_combines(h: History) -> list[Event]:
    key = [e for e in h.keys if e["task"] % 2][0]
    return [key | {"task": 2 * key["g"][0], "g": key["g"][:1]}]


@breaks("no key after a bar")
def key_after_bar(h: History) -> list[Event]:
    bar = [e for e in h.of["standing"] if e["to"] == "suspended" and "m" not in e and succeeded(e)][0]
    return [just_after(bar["t"], h.keys[0], o=bar["o"])]


@breaks("an overrun is shown")
def hidden_overrun(h: History) -> None:
    [e["s"] for e in h.of["status"] if e["s"]["largest_exposure"] > e["s"]["terms"]["cap_groups"] and not e["s"].get("exposure_incomplete")][-1]["overruns"] = []


@breaks("no key to an excluded owner")
def excluded_owner_reads(h: History) -> None:
    key = h.keys[0]
    h.jobs[key["j"]]["terms"]["readers"] = {"exclude": [h.number[key["o"]]]}


@breaks("no key without the tags")
def key_after_untagging(h: History) -> list[Event]:
    taken = [e for e in h.of["tags"] if succeeded(e) and not e["has"]][-1]
    return [just_after(taken["t"], [e for e in h.keys if taken["tag"] in required(h, e["j"])][0], o=taken["names"][0])]


@breaks("a change of tags lasts")
def lost_tags(h: History) -> None:
    """The last list may have come after a restore that took all tags."""
    for account in (a for e in h.of["owners"] for a in e["list"]):
        account.pop("tags", None)


@breaks("an old store's tags are void")
def old_tag_stays(h: History) -> list[Event]:
    last = h.of["owners"][-1]
    return [just_after(max(first_rewind(h).stop, last["t"]) + 30 * SECOND, last, list=[a | {"tags": ["planted"]} for a in last["list"]])]


@breaks("a job has the readers asked for")
def dropped_readers(h: History) -> None:
    del [e["s"]["terms"] for e in h.of["status"] if "readers" in e["s"]["terms"]][0]["readers"]


@breaks("a rerun admits no more")
def wider_rerun(h: History) -> None:
    [h.jobs[j]["terms"] for j, _ in h.followed() if h.earlier_runs(j) and "readers" in h.jobs[h.jobs[j]["in"]]["terms"]][0].pop("readers")


@breaks("a forbidden reader is shown")
def hidden_forbidden_reader(h: History) -> None:
    list(forbidden_readers(h)).pop()
    for e in h.of["status"]:
        e["s"]["overruns"] = [o for o in e["s"].get("overruns", ()) if not o.get("forbidden")]


@breaks("the audit shows a forbidden reader")
def lenient_audits(h: History) -> None:
    list(forbidden_readers(h)).pop()
    for e in h.of["audit"]:
        e["rc"] = 0


@breaks("forbidden readers are real")
def false_forbidden_reader(h: History) -> None:
    h.of["status"][0]["s"]["overruns"] = [{"owner": 0, "enrollments": [], "groups": [0], "forbidden": True}]


@breaks("forbidden readers are real")
def retired_tag_makes_a_finding(h: History) -> list[Event]:
    e, t = [e for e in h.of["status"] if e["s"]["state"] == "finished" and required(h, e["j"])][-1], h.of["end"][0]["t"]
    names, job = ["planted", "other"], {"j": "planted", "in": "planted", "completes": "planted"}
    tags = [{"k": "tags", "names": names, "tag": tag} for tag in required(h, e["j"])]
    finding = {"owner": -1, "enrollments": [-1, -2], "groups": [0], "forbidden": True}
    course = [
        *(h.of["invited"][0] | {"o": name, "e": -n} for n, name in enumerate(names, 1)), *(tag | {"has": True} for tag in tags),
        h.jobs[e["j"]] | job, e | job, *(tag | {"has": False} for tag in tags),
        {"k": "merging", "names": names}, e | job | {"s": e["s"] | {"overruns": [finding]}},
    ]
    return [just_after(t + 3 * i, step) for i, step in enumerate(course)]


@breaks("doubt is shown")
def hidden_doubt(h: History) -> None:
    """The check knows only results that were read before the status."""
    read = h.first("read", lambda e: h.ended.get(e["j"], NEVER) < e["t0"])
    job = [e["j"] for e in h.of["status"] if e["s"].get("dependent") and e["s"]["state"] == "finished" and read.get(e["j"], NEVER) < e["t0"]][-1]
    for e in h.statuses[job]:
        e["s"].pop("dependent", None)


@breaks("given has every key")
def empty_list(h: History) -> None:
    for e in h.of["given"]:
        e["g"] = []


@breaks("a merge lasts")
def lost_merges(h: History) -> None:
    for account in h.of["owners"][-1]["list"]:
        account.pop("merged_into", None)


@breaks("a deleted job is gone")
def deleted_job_returns(h: History) -> list[Event]:
    gone = [e for e in h.of["delete"] if succeeded(e) and h.statuses[e["j"]]][0]
    return [just_after(gone["t"], h.statuses[gone["j"]][-1])]


@breaks("nothing is left of a deleted job")
def pack_stays(h: History) -> None:
    gone = [e for e in h.of["delete"] if succeeded(e)][0]
    gone["left"][f"p/jobs/{gone['j']}/packs/planted"] = {"at": gone["t0"], "late": False}


@breaks("owners' numbers")
def number_given_twice(h: History) -> list[Event]:
    return [h.of["invited"][0] | {"o": "planted", "acked": False}]


@breaks("no owner's number is given twice")
def lost_owners_number_given_again(h: History) -> list[Event]:
    """Neither branch alone has both."""
    rewind, invited = first_rewind(h), h.of["invited"][0] | {"e": -1}
    return [just_after(rewind.rewound["t0"], invited, o="lost"), just_after(rewind.stop, invited, o="planted")]


@breaks("no machine's number is given twice")
def machines_number_given_again(h: History) -> list[Event]:
    return [just_after(h.of["restored"][0]["t"], h.of["enrolled"][0], serial=-1)]


@breaks("only a revoked machine stops")
def revoked_number_stops_another(h: History) -> list[Event]:
    t = max(h.restores[0], h.of["end"][0]["t"])
    return [just_after(t, {"k": "standing?", "o": "meant", "m": -1, "to": "revoked"}), just_after(t + 2, {"k": "stopped", "o": "planted", "m": -1, "err": ""})]


@breaks("only a ledger that stalled is called slow")
def slow_for_good(h: History) -> list[Event]:
    return [just_after(h.of["end"][0]["t"] + 120 * SECOND, {"k": "slow", "ledger": "1"})]


@breaks("only an old store is called old")
def latest_store_called_old(h: History) -> list[Event]:
    return [just_after(0, {"k": "error", "j": h.keys[0]["j"], "via": "submit", "code": "refused", "err": "restored on an old copy"})]


@breaks("an old store stops a customer once")
def stopped_twice(h: History) -> list[Event]:
    return [just_after(t, stop) for stop in latest_store_called_old(h) or [] for t in (0, 3)]


@breaks("the audit passes")
def readers_lost_without_a_restore(h: History) -> list[Event]:
    return [just_after(0, h.of["audit"][0], rc=7, report={"verdict": "partial", "readers_incomplete": True})]


@breaks("a wrong label needs independent liars")
def wrong_label_of_an_unread_result(h: History) -> None:
    e = h.of["since"][0]
    e["doubt"].append([e["j"], -1, "accepted", True])


@breaks("no hard error")
def invited_owner_is_unknown(h: History) -> list[Event]:
    return [just_after(h.of["end"][0]["t"], {"k": "readers", "code": "invalid", "err": f'no owner has the name or number "{h.of["invited"][0]["o"]}"'})]


@breaks("an invitation lasts")
def lost_invitation(h: History) -> None:
    h.of["owners"][-1]["list"].pop(0)


@breaks("counts of work last")
def lost_work(h: History) -> None:
    for account in h.of["owners"][-1]["list"]:
        account["results"] = 0


@breaks("tokens")
def ended_token_works(h: History) -> list[Event]:
    reissue = [e for e in h.of["reissue"] if succeeded(e)][0]
    return [just_after(reissue["t"], reissue, k="token", n=0)]


@breaks("a barred customer's job deals nothing")
def barred_job_deals(h: History) -> None:
    for i, e in enumerate(e for e in h.of["status"] if e.get("via") == "operator"):
        e["s"]["grants"] += i


@breaks("a revoked customer's job has ended")
def revoked_job_runs(h: History) -> None:
    [e["s"] for e in h.of["status"] if "revoked" in e["s"].get("reason", "")][-1]["state"] = "running"


@breaks("the limit's share of an upload")
def share(h: History) -> list[Event]:
    uploads = (e for j, some in h.followed() if h.jobs[j]["in"] == j for e in some)
    e = [e for e in uploads if e["s"]["stored"] < e["s"]["terms"]["groups"] and not e["s"].get("exposure_incomplete")][0]
    most = max(x["s"]["limit"] for x in h.statuses[e["j"]]) * e["s"]["stored"] // e["s"]["terms"]["groups"]
    return keys_like(just_after(e["t0"] - 3, h.keys[0], j=e["j"]), range(most + 1))


@breaks("a suspended placer serves nothing")
def suspended_placer_serves(h: History) -> None:
    del h.of["through"][0]["err"]


@breaks("a lost blob is written again")
def blob_stays_lost(h: History) -> None:
    e = [e for e in h.of["mended"] if any(key.startswith(WRITTEN_AGAIN) for key in e["lost"])][0]
    e["untouched"] = e["lost"]


def unmended(h: History, key: str, stored: list[str], recorded: list[str]) -> list[Event]:
    return [just_after(0, h.of["mended"][0], lost=[key], untouched=[key], undeleted=[], stored=stored, recorded=recorded)]


@breaks("a lost blob is written again")
def unrecorded_archive_stands_in(h: History) -> list[Event]:
    folder = "p/archives/" + h.keys[0]["j"]
    return unmended(h, folder + "/recorded", [folder + "/stray"], [folder + "/recorded"])


@breaks("a lost blob is written again")
def parts_leave_no_trace(h: History) -> list[Event]:
    return unmended(h, f"p/archives/{h.keys[0]['j']}/planted~uploading", [], [])


@breaks("a lost deletion is made again")
def blob_stays_undeleted(h: History) -> None:
    e = [e for e in h.of["mended"] if any(key.startswith(("p/keys/", "p/jobs/")) for key in e["undeleted"])][0]
    e["untouched"] = e["undeleted"]


@breaks("progress")
def silent_standstill(h: History) -> list[Event]:
    """A loss excuses a job only if its status names the store."""
    loss, j = [(e, j) for e in h.of["loss"] for j in h.jobs if any(key.startswith("p/jobs/" + j) for key in e["lost"])][0]
    return [just_after(loss["t"], {"k": "still", "j": j, "for": 200, "s": {"state": "running"}})]


@breaks("no hard error")
def older_segment_is_missing(h: History) -> list[Event]:
    """A rewind excuses a read only a segment that it took."""
    t, err = h.of["rewound"][0]["t"], "results are missing or cut short: put archives/results/planted back"
    return [{"k": "error", "j": h.keys[0]["j"], "t0": t - 1, "t": t + 1, "via": "labels", "code": "damaged", "err": err}]


@breaks("machines prove a rollback")
def no_verdict(h: History) -> None:
    h.of["verdict"][0]["proved"] = False


@breaks("a cheat who comes first gets no key")
def cheat_gets_key(h: History) -> list[Event]:
    rewind, wait = head_starts(h)[0]
    return [just_after(wait["t0"], h.keys[0], **rewind.rewound["cheats"][0])]


@breaks("a cheat who comes first gets no key")
def minute_ends_the_muster(h: History) -> list[Event]:
    rewound, wait = [(r.rewound, e) for r, e in head_starts(h) if e["t"] - e["t0"] > 61 * SECOND][0]
    tightest = min((e for e in h.keys if e["t"] < rewound["t0"]), key=lambda e: h.cap(e["j"]) / h.jobs[e["j"]]["terms"]["groups"])
    return [just_after(wait["t"] - 3, tightest, task=-2, **rewound["cheats"][0])]


@breaks("a shard with witnesses deals nothing")
def muster_ends_early(h: History) -> list[Event]:
    """The honest come at once, and each has had a key in the lost time."""
    rewind, wait = head_starts(h)[0]
    rewound, key = rewind.rewound, h.keys[0] | {"task": -2}
    wait.update(just_after(rewound["t"], wait))
    return [just_after(wait["t"], key), *(just_after(rewind.parted, key, **machine) for machine in rewound["honest"])]


@breaks("no key after the verdict")
def key_after_verdict(h: History) -> list[Event]:
    return [just_after(h.of["verdict"][0]["t"], h.keys[0])]


@breaks("every call fails after the verdict")
def answer_after_verdict(h: History) -> list[Event]:
    return [just_after(h.of["verdict"][0]["t"], h.of["status"][0])]


@breaks("no earlier upload goes on")
def upload_goes_on(h: History) -> list[Event]:
    return [just_after(first_rewind(h).stop, h.keys[0])]


@breaks("the cap through a rewind")
def cap_in_each_branch(h: History) -> list[Event]:
    """Neither branch alone passes the cap."""
    rewind, key = first_rewind(h), h.keys[0] | {"o": "planted"}
    most = h.cap(key["j"])
    lost, later = just_after(rewind.rewound["t0"] - SECOND, key), just_after(rewind.stop, key)
    invited = h.of["invited"][0] | {"o": "planted", "e": -1, "acked": False}
    return [invited, *keys_like(lost, range(most)), *keys_like(later, range(most, most + 1))]


@breaks("the witness shows a rollback")
def witness_says_nothing(h: History) -> None:
    h.of["refusing"][0]["said"] = "The cluster is whole."


@breaks("no key after a rollback that the witness shows")
def key_in_the_past(h: History) -> list[Event]:
    return [just_after(h.of["refusing"][0]["t0"], h.keys[0])]


@breaks("no answer after a rollback that the witness shows")
def answer_in_the_past(h: History) -> list[Event]:
    return [just_after(h.of["refusing"][0]["t0"], h.of["status"][0])]


@breaks("nothing while the witness is down")
def key_without_witness(h: History) -> list[Event]:
    return [just_after(h.of["witnessdown"][0]["t0"] + SECOND, h.keys[0])]


@breaks("an unproven cluster asks the operator")
def nobody_is_asked(h: History) -> None:
    h.of["unproven"][0]["asked"] = False


@breaks("an unproven cluster deals nothing")
def deal_before_vouch(h: History) -> list[Event]:
    return [just_after(h.of["unproven"][0]["t0"], h.keys[0], task=-2)]


@breaks("the ledgers and the store heal each other")
def never_healed(h: History) -> None:
    h.of["healed"][0]["whole"] = False
