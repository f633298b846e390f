"""A real cluster with real workers, and a bucket, on this machine."""

import json
import os
import random
import shutil
import subprocess
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

PROGRAM = os.environ.get("CAPLINE", "capline")
CHECKOUT = Path(__file__).resolve().parents[2]
EMBEDDER, CLASSIFIER = (CHECKOUT / f"internal/inference/testdata/{task}.model" for task in ["embed", "classify"])
OWNERS = ["Acme Corp", "ann", "bob", "cat", "dan"]


def documents(seed, count, first=0):
    """Columns of documents that no other seed has."""
    words = "contract invoice payment attorney privileged meeting lunch report budget agreement schedule".split()
    ids = list(range(first, first + count))
    return {"id": ids, "text": [" ".join(f"{r.choice(words)} {r.getrandbits(40):x}" for r in [random.Random(f"{seed}{n}")] * 6) for n in ids]}


class Cluster:
    def __init__(self, folder):
        self.folder, self.home, self.processes = folder, folder / "home", []
        self.config = folder / "first/servers/ledger-1"

    def found(self):
        self.up(self.folder / "first")
        for owner in self.run("invite", *OWNERS, "--tag", "nda")["invitations"]:
            self.start("worker", owner["token"], "--cores", "1", "--normal-priority", "--dir", self.folder / owner["name"])
        for worker in self.processes[1:]:
            assert worker.stdout.readline(), "a worker did not start"

    def run(self, *arguments):
        return json.loads(subprocess.run([PROGRAM, *arguments, "--json", "--home", self.home], check=True, stdout=subprocess.PIPE).stdout)

    def start(self, *arguments):
        self.processes.append(subprocess.Popen([PROGRAM, *arguments, "--json", "--home", self.home], stdout=subprocess.PIPE))
        return self.processes[-1]

    def up(self, folder):
        self.servers = self.start("up", "--dir", folder, "--placers", "1")
        assert self.servers.stdout.readline(), "the cluster did not start"

    def stop_servers(self):
        self.servers.terminate()
        self.servers.wait()

    def restore(self, backup):
        restored = self.folder / "second/servers"
        self.run("restore", backup, restored, "--config", self.config)
        (restored / "placer-1").mkdir(exist_ok=True)
        for name in ["placer-1/config.json", "operator.token", "customer.token"]:
            shutil.copy(self.config.parent / name, restored / name)
        self.up(restored.parent)

    def close(self):
        for process in reversed(self.processes):
            process.terminate()
        for process in self.processes:
            process.communicate()


@contextmanager
def bucket(key, content):
    """Serves one object, and yields the environment that leads to it. The Go tests read a real store."""

    class Handler(BaseHTTPRequestHandler):
        def do_HEAD(self):
            self.send_response(200 if self.path == "/" + key and "Credential=reader/" in self.headers["Authorization"] else 403)
            for name, value in {"Content-Length": len(content), "ETag": '"1"', "Last-Modified": self.date_time_string()}.items():
                self.send_header(name, value)
            self.end_headers()

        def do_GET(self):
            self.do_HEAD()
            self.wfile.write(content)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield {"AWS_ENDPOINT_URL_S3": f"http://127.0.0.1:{server.server_port}", "AWS_REGION": "here", "AWS_ACCESS_KEY_ID": "reader", "AWS_SECRET_ACCESS_KEY": "x"}
        finally:
            server.shutdown()
