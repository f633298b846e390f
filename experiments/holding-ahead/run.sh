#!/bin/sh
# Usage: run.sh VARIANT DRILL OUT. Runs a drill with variants/VARIANT.patch applied, or with "product" none.
set -eu
here=$(cd "$(dirname "$0")" && pwd)
pace=$(cd "$here/../../internal/worker/agent" && pwd)/pace.go
build=$(mktemp -d)
trap 'rm -r "$build"' EXIT
cp "$pace" "$build/pace.go"
[ "$1" = product ] || patch -s "$build/pace.go" "$here/variants/$1.patch"
printf '{"Replace": {"%s": "%s"}}' "$pace" "$build/pace.go" >"$build/overlay.json"
go build -C "$here/../.." -overlay "$build/overlay.json" -o "$build/capline" ./cmd/capline
"$build/capline" drill "$2" --out "$3"
