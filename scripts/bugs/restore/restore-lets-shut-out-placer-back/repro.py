import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "internal/lab/knownbugs/testdata")); from rig import *
# A placer is shut out as the manual says. A later restore with the copy of the config that the manual has the operator keep
# lets it back in, and turns the rightful placer away. The control restores with a ledger's present config.
c = Cluster(placers=2)
good, stolen = c.placers
shutil.copy(c.config / "config.json", tmp / "safe.json")  # "one copy to a safe place"


def admitted(placer: Node) -> bool:
    """Starts it again, and tells whether it got a certificate."""
    placer.kill()
    before = placer.log().count("msg=started")
    placer.start()
    until(lambda: not placer.alive() or placer.log().count("msg=started") > before, 30)
    return placer.log().count("msg=started") > before


# docs/operator.md, Changing the cluster, "shut a placer out"
stolen.kill()
run("placers", "revoke", "placer-2")
need(admitted(good) and not admitted(stolen), "the placer was not shut out")
need(until(lambda: run("backup", tmp / "backup", "--config", c.config, check=False).returncode == 0, 60), "no backup")

for ledger in c.ledgers:
    ledger.kill()
run("restore", tmp / "backup", tmp / "restored", "--config", c.config if CONTROL else tmp / "safe.json")
for n in (1, 2, 3):
    server("ledger", tmp / "restored" / f"ledger-{n}", n)
seen = admitted(good), admitted(stolen)
verdict(seen == (True, False), f"after the restore the rightful placer gets a certificate: {seen[0]}; the one that was shut out does: {seen[1]}")
