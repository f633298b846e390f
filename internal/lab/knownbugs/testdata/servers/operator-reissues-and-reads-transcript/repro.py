import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2])); from rig import *
# Somebody who has only an operator's token asks for a customer's transcript. With --control it does not reissue that customer's token first.
cluster = Cluster()
workers(4)
token = ask("invite", "--role", "customer", "firm")["invitations"][0]["token"]
job = ask("submit", notes(20), "--docs-per-group", 1, "--cap", "100%", "--wait", CAPLINE_TOKEN=token, CAPLINE_HOME=str(tmp / "firm"))["id"]
token = (cluster.folder / "operator.token").read_text().strip() if CONTROL else ask("customers", "reissue", "firm")["token"]
audit = run("audit", job, "--save", tmp / "bundle", check=False, CAPLINE_TOKEN=token, CAPLINE_HOME=str(tmp / "empty"))
verdict(not (tmp / "bundle").exists(), f"audit --save exited with {audit.returncode} {audit.stderr.strip()[-150:]}")
