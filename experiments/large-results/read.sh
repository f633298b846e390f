#!/bin/bash
# read.sh CAPLINE MODULE DOCUMENTS DIR runs a job of so many documents on a local cluster in the new folder DIR, and times reading its results.
set -eu
capline=$1 module=$2 documents=$3
mkdir "$4"
cd "$4"
export CAPLINE_HOME=$PWD/home
trap 'kill $(jobs -p); wait' EXIT
seq "$documents" | awk '{printf "{\"id\": \"DOC-%08d\", \"text\": \"document %d of %.9f\"}\n", $1, $1, rand()}' > input.jsonl
"$capline" up > up.log 2>&1 &
until "$capline" jobs > /dev/null 2>&1; do sleep 1; done
for owner in a b c d; do
	token=$("$capline" invite $owner)
	CAPLINE_HOME=$PWD/$owner "$capline" worker "$token" --cores 2 --normal-priority > $owner.log 2>&1 &
done
time "$capline" submit input.jsonl --function "$module" --cap 100% --no-combine --name job --wait 2> submit.log
for format in jsonl csv; do
	/usr/bin/time -f "$format: %e s, %U + %S CPU s, %M KiB" "$capline" results job --format $format | wc -c
done
cursor=$(/usr/bin/time -f "since start: %e s, %U + %S CPU s, %M KiB" "$capline" results job --since start --summary --json | grep -o '"cursor":"[^"]*' | cut -d'"' -f4)
record=$(cut -d- -f2 <<< "$cursor")
for back in 1 10; do
	/usr/bin/time -f "since $back records back: %e s, %U + %S CPU s, %M KiB" "$capline" results job --since "${cursor%%-*}-$((record - back))-0" --format jsonl | wc -l
done
