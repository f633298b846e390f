import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
# Emails as review platforms extract them, with no empty line under the headers.


def save(name, content):
    path = tmp / "in" / name
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content if isinstance(content, bytes) else content.encode())
    return path


def dat(rows, end="\r\n", between="\x14", quote="þ"):
    return "".join(between.join(quote + cell + quote for cell in row) + end for row in rows)


def through_cluster(path, *flags, may_refuse=True):
    """Returns the job and its rows. A refusal of the input settles the verdict."""
    Cluster(placers=1)
    workers(2)
    sent = run("submit", path, "--cap", "100%", "--no-combine", "--json", *flags, check=False)
    if sent.returncode == 2:
        verdict(may_refuse, "refused: " + json.loads(sent.stderr)["error"].replace(str(tmp), "")[:260])
    need(sent.returncode == 0, sent.stderr)
    job = json.loads(sent.stdout)
    return job, labels(run("results", job["id"], "--wait").stdout)


model = pathlib.Path(__file__).resolve().parents[4] / "internal/inference/testdata/classify.model"
bodies = ["Please pay the invoice by Friday.", "The contract is privileged, and counsel agrees.", "Lunch is at noon in the hall.", "Nothing more to add here."]
gap = "®®" if CONTROL else "®"
path = save("export.dat", dat([["DocID", "Text"], *([f"A{i}", f"From: Desk®To: Team®Subject: Update{gap}{body}"] for i, body in enumerate(bodies))]))
job, _ = through_cluster(path, "--model", model)
answers = [(row["label"], row["score"]) for row in csv.DictReader(io.StringIO(run("results", job["id"]).stdout))]
verdict(len(set(answers)) > 1, f"four different bodies got {answers}")
