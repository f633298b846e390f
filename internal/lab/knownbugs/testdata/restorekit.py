"""Steps of the scripts that restore a cluster, or bring it back from its stored logs."""
import shutil, time
from rig import need, run, server, tmp, until


def opens(seconds=60):
    return until(lambda: run("owners", "list", "--patience", "2s", check=False).returncode == 0, seconds)


def restore(c, source, name, *flags, patience=60):
    """Kills the ledgers, restores a backup or a store, and starts the new ones. Returns whether the cluster opened."""
    for ledger in c.ledgers:
        ledger.kill()
    run("restore", tmp / source, tmp / name, "--config", c.config, *flags)
    c.ledgers = [server("ledger", folder, n) for n, folder in enumerate(sorted((tmp / name).glob("ledger-*")), 1)]
    c.config = c.ledgers[0].folder
    return opens(patience)


def keep_logs(c):
    """Returns a function that kills the ledgers, and takes the store's logs back to now, with all that tells how far they came."""
    folders = ("logs", "marks", "clusters")
    for ledger in c.ledgers:
        ledger.freeze()
    time.sleep(0.3)
    for folder in folders:
        shutil.copytree(c.blobs / folder, tmp / "kept" / folder)
    for ledger in c.ledgers:
        ledger.thaw()

    def put_back():
        for ledger in c.ledgers:
            ledger.kill()
        for folder in folders:
            shutil.rmtree(c.blobs / folder)
            (tmp / "kept" / folder).rename(c.blobs / folder)
    return put_back


def start_again(c, emptied=()):
    """Stops the ledgers, and starts them all again, some with no data. The operator vouches for the store, as the status then asks."""
    for ledger in c.ledgers:
        ledger.kill()
    for ledger in emptied:
        shutil.rmtree(ledger.folder / "data")
    for ledger in c.ledgers:
        ledger.start()
    need(opens(90), "the cluster did not open")
    time.sleep(5)
    run("cluster", "vouch")


def grow_to_five(c, port):
    """Adds two ledgers at the ports after one, and keeps five replicas."""
    for n in (4, 5):
        run("cluster", "add", f"127.0.0.1:{port + n}", tmp / f"ledger-{n}", "--config", c.config)
        c.ledgers.append(server("ledger", tmp / f"ledger-{n}", n))
        need(c.whole(), "a ledger did not join")
    run("cluster", "replicas", 5, "--config", c.config)
    run("cluster", "status", "--wait", "2m", "--config", c.config)


def submit_past_the_stop(*args, **options):
    """After a restore that may have lost lists, a customer's first submit is stopped."""
    done = run("submit", *args, **{**options, "check": False})
    return run("submit", *args, **options) if "stopped only this once" in done.stderr else done
