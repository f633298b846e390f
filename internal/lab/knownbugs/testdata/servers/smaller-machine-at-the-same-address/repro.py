import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2])); from rig import *
from fill import *
# Ledgers of 1 GiB hold jobs that wait. One is replaced, as the manual says, by an empty machine at its address, which has 128 MiB.
# In the control that has 1 GiB too.
GROUPS, JOBS, LIMIT = 2000, 12, 1024 if CONTROL else 128
ledgers = small_cluster(3, 1024)
workers(2, "--cores", 4)
for n in range(JOBS):
    need((done := submit(f"job-{n}", GROUPS)).returncode == 0, done.stderr)
for n in range(JOBS):
    await_results(f"job-{n}", GROUPS - 1)
small = ledgers[2]
small.stop()
shutil.rmtree(small.folder / "data")
small.env["GOMEMLIMIT"] = f"{LIMIT}MiB"
small.start()
passed = until(lambda: small.alive() and mib(small) > LIMIT * 1.25, 40)
verdict(not passed, f"a ledger that was given {LIMIT} MiB uses {mib(small) if small.alive() else 0} MiB")
