import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2])); from rig import *
# A restore is rehearsed on the real store by mistake, and stays closed since the real cluster serves. The real placer's config
# names the rehearsal's addresses too, as after ledgers have moved, and the placer is restarted. In the control it does not name them.


def edit(folder: pathlib.Path, **fields: object) -> None:
    (folder / "config.json").write_text(json.dumps({**json.loads((folder / "config.json").read_text()), **fields}))


c = Cluster(placers=1)
real, trial = ([f"127.0.0.1:{PORT + first + n}" for n in (1, 2, 3)] for first in (0, 10))
edit(c.placers[0].folder, ledgers=real if CONTROL else real + trial)
run("backup", tmp / "backup", "--config", c.config)
run("restore", tmp / "backup", tmp / "trial", "--config", c.config, "--ledgers", ",".join(trial))
rehearsal = [server("ledger", tmp / "trial" / f"ledger-{n}", 10 + n) for n in (1, 2, 3)]
need(until(lambda: any("never open" in node.log() for node in rehearsal), 60), "the rehearsal was not refused")
for attempt in range(1, 13):  # The first ledger to answer is a matter of chance.
    c.placers[0].stop()
    c.placers[0].start()
    if (done := run("jobs", "--patience", "20s", check=False)).returncode:
        break
verdict(not done.returncode, f"after restart {attempt} of the placer, `jobs` exits with {done.returncode}. {' '.join(done.stderr.split())[-300:]}")
