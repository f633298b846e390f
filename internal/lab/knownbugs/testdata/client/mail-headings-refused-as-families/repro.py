import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2])); from rig import *
# A mail export has no families, and a column of senders or recipients under a usual heading. --control calls it "From".
refused: list[str] = []
for heading in ["From"] if CONTROL else ["X-From", "X-To", "Copy To", "Copied To", "header_from", "envelope_from", "Fax To"]:
    path = tmp / "export.csv"
    path.write_text(f"id,text,{heading}\n" + "".join(f"D{1000 + i},the contract and draft number {i},user{i // 3}@example.com\n" for i in range(90)))
    if len(labels(run("try", path, check=False).stdout)) != 90:
        refused.append(heading)
verdict(not refused, f"refused as families: {refused}")
