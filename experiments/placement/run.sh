#!/usr/bin/env bash
# Runs a command in a copy of the last commit, with one of the losing policies in variants/ patched in.
#
#   run.sh combines-last go run -C experiments/placement .
#   run.sh timeout-and-retry go run ./cmd/capline drill drills/pause-storm.json --out /tmp/pause-storm
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
git -C "$here/../.." archive HEAD | tar -x -C "$copy"
patch -s -p1 -d "$copy" <"$here/variants/$1.patch"
shift
cd "$copy"
"$@"
