#!/usr/bin/env bash
# Founds a cluster for host.sh, in build/run:
#   plan.sh CAPLINE PREFIX RUN FIRST STORES LEDGERS PLACERS [FLAGS OF INIT]
# Hosts are named PREFIX and a number. From host FIRST on come the coordinator, the stores, the witness, the ledgers, the placers and then slices.
# The first third of the ledgers and the first third of the placers are zone a, the second thirds zone b, and the last zone c.
set -euo pipefail
if (($# < 7)) || (($5 < 2)); then
  echo "usage: plan.sh CAPLINE PREFIX RUN FIRST STORES LEDGERS PLACERS [FLAGS OF INIT], with at least 2 stores" >&2
  exit 2
fi
binary=$(realpath "$1") prefix=$2 run=$3 coordinator=$4 stores=$5 ledgers=$6 placers=$7
first_store=$((coordinator + 1))
witness=$((first_store + stores))
first_ledger=$((witness + 1))
first_placer=$((first_ledger + ledgers))
first_slice=$((first_placer + placers))
secret=$(od -An -N16 -tx1 /dev/urandom | tr -d ' \n')

addresses() { # FIRST COUNT PORT
  local zones=(a b c) n
  for ((n = 0; n < $2; n++)); do
    echo "${zones[n * 3 / $2]}=$prefix$(($1 + n)):$3"
  done | paste -sd,
}

mkdir -p build/run
cd build/run
"$binary" init "$run" --ledgers "$(addresses $first_ledger "$ledgers" 7400)" --placers "$(addresses $first_placer "$placers" 7443)" \
  --blobs "s3://capline/$run?endpoint=http://$prefix$first_store:5334" --witness "s3://witness/$run?endpoint=http://$prefix$witness:5334" "${@:8}" >/dev/null
tar cf cluster.tar "$run"
rm -r "$run"
zstd -qf -9 -T0 "$binary" -o capline.zst
declare -p prefix run secret coordinator stores witness ledgers placers first_{store,ledger,placer,slice} | sed 's/^declare -- //' >plan
