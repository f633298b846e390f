#!/usr/bin/env bash
# Runs a command in a copy of the commit that last changed one of the losing policies in variants/, with that policy patched in.
#
#   run.sh combines-last go run -C experiments/placement .
#   run.sh timeout-and-retry go run ./cmd/capline drill drills/pause-storm.json --out /tmp/pause-storm
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
commit=$(git -C "$here" log -1 --format=%H 84cb0bb -- "variants/$1.patch")
git -C "$here/../.." archive "$commit" | tar -x -C "$copy"
patch -s -p1 -d "$copy" <"$here/variants/$1.patch"
shift
cd "$copy"
"$@"
