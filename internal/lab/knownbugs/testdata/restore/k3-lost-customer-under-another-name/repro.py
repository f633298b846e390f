import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2])); from rig import *
# After --register-lost, a lost customer "Smith LLP" is invited again as "Smith and partners", and has an empty record. The control spells it as before.
c = Cluster(placers=1)
fleet = workers(5)
run("backup", tmp / "backup", "--config", c.config)
login = lambda name: run("login", input=ask("invite", "--role", "customer", name)["invitations"][0]["token"])
documents, terms = notes(200), ("--cap", "50%", "--docs-per-group", 1, "--no-combine", "--wait=60s")
given = lambda job: {w.name: {row["id"] for row in csv.DictReader(io.StringIO(run("given", job, w.name).stdout))} for w in fleet}
login("Smith LLP")
run("submit", documents, "--name", "first", *terms)
first = given("first")
for ledger in c.ledgers:
    ledger.kill()
shutil.rmtree(c.blobs / "register")
run("restore", tmp / "backup", tmp / "restored", "--config", c.config, "--register-lost")
for n in (1, 2, 3):
    server("ledger", tmp / "restored" / f"ledger-{n}", n)
need(until(lambda: run("owners", "list", "--patience", "2s", check=False).returncode == 0, 60), "the restored cluster did not open")
token = ask("invite", "--role", "customer", "Smith LLP" if CONTROL else "Smith and partners")["invitations"][0]["token"]
env["CAPLINE_HOME"] = str(tmp / "colleague")  # The first profile has its own copy of the list, and refuses.
run("login", input=token)
again = run("submit", documents, "--name", "second", *terms, check=False)
second = given("second") if run("status", "second", check=False).returncode != 4 else {}
most = max(len(read | second.get(name, set())) for name, read in first.items())
verdict(most <= 100, f"the second submit, from a new profile, exited with {again.returncode}. One owner was given {most} of 200 documents, whose cap is 100")
