import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
# FamilyID ties the first ten messages to their attachments, and is empty for the other forty. AttachmentIDs ties all fifty. In the control both do.
# The attachments follow all the messages, so the numbering starts again, and the flag answers the question that this raises.
WHOLE = ("--function", pathlib.Path(__file__).resolve().parents[2] / "label.wasm")
lines = ["DocID,FamilyID,AttachmentIDs,Text"]
family = lambda i: f"F{i}" if CONTROL or i < 10 else ""
lines += [f"MSG-{i},{family(i)},ATT-{i},see the attached contract {i}" for i in range(50)] + [f"ATT-{i},{family(i)},,invoice and payment {i}" for i in range(50)]
(tmp / "export.csv").write_text("\n".join(lines) + "\n")
done = run("try", tmp / "export.csv", *WHOLE, "--with", "family", "--joined-families", "shared", check=CONTROL)
families = {row["id"]: row["family"] for row in csv.DictReader(io.StringIO(done.stdout))}
apart = 0 if done.returncode == 2 else sum(not families[f"MSG-{i}"] or families[f"MSG-{i}"] != families[f"ATT-{i}"] for i in range(50))
verdict(not apart, f"exit code {done.returncode}; {apart} of 50 messages are parted from their attachments: {done.stderr.splitlines()[0]}")
