import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2])); from rig import *
# 7781b03 (OLD) begins an upload of a CSV, and is interrupted once owners have read some.
# It takes the last row, for Idaho, for a header. The new release has one document more. --control ends with Iowa.
OLD = os.environ["CAPLINE_OLD"]
Cluster(placers=1)
workers(2)
export = tmp / "export.csv"
export.write_text("DocID,Type,Text\n" + "".join(f"D{i},text,Note {i}{' the contract' * 30}\n" for i in range(120000)) + f"{'IA' if CONTROL else 'ID'},text,the state signed it\n")
reading = ["--joined=no"]
command = ["submit", export, *reading, "--cap", "100%", "--no-combine", "--name", "mail"]
status = lambda: json.loads(run("status", "mail", "--json", check=False).stdout or "{}")
first = start("submit", *[word for word in command if word not in reading], using=OLD, GOMAXPROCS="1")
need(until(lambda: list((tmp / "home" / "jobs").glob("*")) or first.poll() is not None, 120), "no job")
while first.send_signal(signal.SIGSTOP) or not status().get("stored"):  # It goes in steps, as on a slow line.
    need(first.poll() is None, "submit ended")
    first.send_signal(signal.SIGCONT)
    time.sleep(0.01)
first.kill()
first.wait()
need(until(lambda: status()["grants"], 60) and status()["stored"] < status()["terms"]["groups"], "not read, or not interrupted")
again = run(*command, check=False)
stored, groups = status()["stored"], status()["terms"]["groups"]
verdict(again.returncode == 0 and stored == groups, f"the repeat exits with {again.returncode}, and {stored} of {groups} groups are uploaded")
