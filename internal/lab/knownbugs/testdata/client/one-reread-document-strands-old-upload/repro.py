import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2])); from rig import *
# 7781b03 (OLD) begins an upload of a UTF-8 CSV under --encoding windows-1252, and is interrupted once owners have read some.
# One of its 120,000 texts has an "é", which the new release reads rightly. --control has no "é".
OLD = os.environ["CAPLINE_OLD"]
Cluster(placers=1)
workers(2)
export = tmp / "export.csv"
export.write_text("DocID,Text\n" + "".join(f"D{i},Note {i}{' é' if i == 77 and not CONTROL else ''}{' the contract' * 30}\n" for i in range(120000)))
reading = ["--encoding", "windows-1252"]
command = ["submit", export, *reading, "--cap", "100%", "--no-combine", "--name", "mail"]
status = lambda: json.loads(run("status", "mail", "--json", check=False).stdout or "{}")
first = start("submit", *command, using=OLD, GOMAXPROCS="1")
need(until(lambda: list((tmp / "home" / "jobs").glob("*")) or first.poll() is not None, 120), "no job")
while first.send_signal(signal.SIGSTOP) or not status().get("stored"):  # It goes in steps, as on a slow line.
    need(first.poll() is None, "submit ended")
    first.send_signal(signal.SIGCONT)
    time.sleep(0.01)
first.kill()
first.wait()
need(until(lambda: status()["grants"], 60) and status()["stored"] < status()["terms"]["groups"], "not read, or not interrupted")
again = run(*command, check=False)
if again.returncode == 0:
    verdict(status()["stored"] == status()["terms"]["groups"], "the same command carried on")
print(again.stderr.split("capline: ")[-1].strip())
run("cancel", "mail", check=False)
codes = {"same command": again.returncode}
for name, args in {"after cancel": command, "--only-new": command + ["--only-new"], "finish": ["finish", "mail", export, *reading]}.items():
    done = run(*args, check=False)
    codes[name] = done.returncode
    print(name, done.returncode, " ".join(done.stderr.split("capline: ")[-1].split())[:300])
verdict(0 in codes.values(), f"{status()['stored']} of {status()['terms']['groups']} groups are uploaded, and nothing completes the job: {codes}")
