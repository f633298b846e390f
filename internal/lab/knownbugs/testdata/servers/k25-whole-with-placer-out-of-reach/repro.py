import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2])); from rig import *
# The only placer reaches the ledgers, and nothing answers at the address that volunteers and customers have for it.
# In the control it listens there.
folder = tmp / "cluster"
run("init", folder, "--blobs", tmp / "blobs", "--ledgers", ",".join(f"127.0.0.1:{PORT + n}" for n in (1, 2, 3)), "--placers", f"127.0.0.1:{PORT + 21}")
for n in (1, 2, 3):
    server("ledger", folder / f"ledger-{n}", n)
placer = Node("placer", folder / "placer-1", "placer", "--config", folder / "placer-1", "--metrics", f"127.0.0.1:{PORT + 61}",
              "--listen", f"127.0.0.1:{PORT + (21 if CONTROL else 31)}")
status = run("cluster", "status", "--config", folder / "ledger-1", "--wait", "30s", check=False)
login = run("login", "--patience", "10s", input=(folder / "operator.token").read_text(), check=False)
need(placer.alive(), "the placer did not start")
verdict(status.returncode != 0 or login.returncode == 0,
        f"cluster status exits with {status.returncode} ({status.stdout.splitlines()[-1]}), and login with {login.returncode}")
