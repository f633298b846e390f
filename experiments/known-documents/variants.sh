#!/bin/bash
# Counts misses and false matches on Go's own sources, with one part of the rule taken out at a time.
set -eu
here=$(cd "$(dirname "$0")" && pwd)
sent=$(cd "$here/../../internal/customer/sent" && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
variant() {
	sed "$3" "$sent/$2" >"$work/$2"
	printf '{"Replace":{"%s":"%s","%s":"%s"}}' "$sent/$2" "$work/$2" "$sent/false_test.go" "$here/false_matches.go.txt" >"$work/overlay.json"
	echo "$1"
	SOURCES=$(go env GOROOT)/src/ go test -C "$sent" -vet=off -overlay "$work/overlay.json" -run FalseMatches -v | grep '^  '
}
variant "as built" sketch.go ''
variant "runs alone, with no core" sketch.go 's/if p != s\[0\] ||/if true || p != s[0] ||/'
variant "no sample of boilerplate" sketch.go 's/ || k.touches(run)//'
variant "no run is left out" sketch.go 's/ || k.touches(run)//; s/if run.isAmong(common)/if run == 0/'
variant "every pattern counts" forms.go 's/isTelling := /isTelling := true || /'
