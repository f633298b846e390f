#!/bin/bash
# measure.sh CAPLINE: submits a.jsonl, the same again, and b.jsonl, to a cluster with no workers.
export CAPLINE_HOME=$(mktemp -d "$PWD/home.XXXX")
"$1" up >"$CAPLINE_HOME/up.log" 2>&1 &
up=$!
until "$1" jobs >/dev/null 2>&1; do sleep 1; done
for input in a a b; do
	python3 - "$1" "$input.jsonl" <<'END'
import os, subprocess, sys, time
began = time.time()
child = subprocess.Popen([sys.argv[1], "submit", sys.argv[2]], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
_, status, used = os.wait4(child.pid, 0)
print(f"{sys.argv[2]}: exit {status >> 8}, {time.time() - began:.1f} s, {used.ru_utime + used.ru_stime:.1f} s of processor, {used.ru_maxrss >> 10} MiB")
END
done
wc -c "$CAPLINE_HOME"/sent/lists/*
kill $up
wait $up
rm -rf "$CAPLINE_HOME"
