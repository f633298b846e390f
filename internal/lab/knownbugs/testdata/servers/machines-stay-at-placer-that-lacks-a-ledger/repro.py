import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2])); from rig import *
# One of three placers does not reach ledger 2, which leads the first job's shard. Workers reach all placers.
# In the control the firewalls admit all.
import socket, threading


def placer_at(port, door):
    """The number of the placer whose connection comes from this port, or 0."""
    sockets = {f"socket:[{row[9]}]" for row in map(str.split, open("/proc/net/tcp")) if row[1].endswith(f":{port:04X}") and row[2].endswith(f":{door:04X}")}
    for n, node in enumerate(placers, 1):
        for fd in pathlib.Path(f"/proc/{node.process.pid}/fd").iterdir():
            try:
                if os.readlink(fd) in sockets:
                    return n
            except OSError:
                pass
    return 0


def pipe(source, sink):
    try:
        while data := source.recv(1 << 16):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def gateway(ledger, door):
    def admit(outer, port):
        try:
            source = route(placer_at(port, PORT + ledger), ledger)
            if not source:
                raise OSError
            inner = socket.create_connection(("127.0.0.1", PORT + 10 + ledger), source_address=(source, 0))
            for ends in ((outer, inner), (inner, outer)):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=pipe, args=ends, daemon=True).start()
        except OSError:
            outer.close()
    while True:
        outer, (_, port) = door.accept()
        threading.Thread(target=admit, args=(outer, port), daemon=True).start()


def put_behind_gateway(node, n):
    node.stop()
    threading.Thread(target=gateway, args=[n, socket.create_server(("127.0.0.1", PORT + n))], daemon=True).start()
    node.args += ("--listen", f"127.0.0.1:{PORT + 10 + n}")
    node.start()


route = lambda placer, ledger: "127.0.0.1" if CONTROL or (placer, ledger) != (lacking, 2) else None
cluster = Cluster(placers=3)
placers = cluster.placers
fleet = workers(5)
lacking = int(fleet[0].status()["placer"].rsplit(":", 1)[1]) - PORT - 20
for n, node in enumerate(cluster.ledgers, 1):
    put_behind_gateway(node, n)
time.sleep(20)
# The job needs all five owners.
done = run("submit", notes(200), "--cap", "100%", "--checks", 4, "--no-combine", "--wait=150s", check=False)
status = run("cluster", "status", check=False)
verdict(done.returncode == 0, f"submit --wait exits with {done.returncode}, and cluster status with {status.returncode}")
