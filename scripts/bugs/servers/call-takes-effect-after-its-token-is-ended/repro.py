import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
from s3kit import *
# A call waits three seconds for one slow answer of the store. Meanwhile its token is reissued or revoked, which is acknowledged. The call then takes effect.
# The calls are a delete, a submit and an invite. The invite is of customers, since one of owners no longer waits for the store.
# In the control each begins after its token has ended.
store = Store()
proxy = Proxy(store)
c = Cluster(placers=1, blobs=proxy.location)
fleet = workers(4)
token_of = lambda role, name: ask("invite", "--role", role, name)["invitations"][0]["token"]


def race(slow, call, token, end, has_happened):
    """Returns whether the call took effect only after its token had ended."""
    waiting, go_on = threading.Event(), threading.Event()
    if not CONTROL:
        proxy.rule = lambda r: not waiting.is_set() and slow(r) and (waiting.set(), go_on.wait(3), False)[-1]
        process = start(call[0], *call, "--patience", "5s", CAPLINE_TOKEN=token)
        need(waiting.wait(20), f"{call[0]} did not reach the store")
    new = end()
    before = has_happened(new)
    go_on.set()
    if CONTROL:
        process = start(call[0], *call, "--patience", "5s", CAPLINE_TOKEN=token)
    process.wait(60), time.sleep(2)
    return not before and has_happened(new)


reissue = lambda: ask("customers", "reissue", "firm")["token"]
names = lambda token: [job["name"] for job in ask("jobs", CAPLINE_TOKEN=token)["jobs"]]
late = {}

token = token_of("customer", "firm")
job = ask("submit", notes(3000), "--cap", "100%", "--cost", 3000, "--name", "part", CAPLINE_TOKEN=token)["id"]
until(lambda: ask("status", job, CAPLINE_TOKEN=token)["accepted"], 30)
run("cancel", job, CAPLINE_TOKEN=token)
need(until(lambda: ask("status", job, CAPLINE_TOKEN=token, check=False).get("archived"), 30), "the job was not archived")
late["delete"] = race(lambda r: r.query.get("prefix", "").startswith(f"p/jobs/{job}/packs"), ["delete", job, "--yes"], token, reissue, lambda new: "part" not in names(new))

token = reissue()
late["submit"] = race(lambda r: r.command == "PUT" and r.key.startswith("p/keys/"), ["submit", notes(100, 2), "--cap", "100%", "--name", "late"], token, reissue, lambda new: "late" in names(new))

token = token_of("operator", "leaver")
late["invite"] = race(lambda r: r.command == "PUT" and "/spellings/" in r.key, ["invite", "--role", "customer", *(f"friend-{i}" for i in range(150))], token, lambda: run("operators", "revoke", "leaver"),
                      lambda _: "friend-0" in run("customers", "list").stdout)
verdict(not any(late.values()), f"took effect after the end of its token was acknowledged: {late}")
