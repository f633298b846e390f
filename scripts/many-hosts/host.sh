#!/usr/bin/env bash
# One host's part in a run on many hosts. Run it in a copy of the folder where plan.sh was run.
#   host.sh store   INDEX DATA OUT               starts SeaweedFS, on the store's hosts
#   host.sh serve   INDEX DATA OUT               starts the host's ledger, placer or slice, and samples it
#   host.sh drill   INDEX DATA OUT FILE SLICES   starts the drill, on the coordinator
#   host.sh capline INDEX DATA OUT ARGS...       runs a command as the operator
# Servers keep their data in DATA, and all logs go to OUT. The store takes any caller, so the network must be private.
set -u
if (($# < 4)); then
  sed -n '2,7s/^# //p' "$0" >&2
  exit 2
fi
step=$1 me=$2 data=$3 out=$4
shift 4
here=$PWD
. "$here/build/run/plan" || exit
export AWS_ACCESS_KEY_ID=drill AWS_SECRET_ACCESS_KEY=drill-only-key AWS_REGION=us-east-1 CAPLINE_DRILL_SECRET=$secret
scratch=${TMPDIR:-/var/tmp}/capline-many-hosts
capline=$scratch/$run/capline weed=$here/build/weed/weed name=$prefix$me master=$prefix$first_store:5333 filer=$prefix$first_store:5888
mkdir -p "$scratch/$run" "$data" "$out"
[[ -x $capline ]] || { zstd -qd "$here/build/run/capline.zst" -o "$capline" && chmod +x "$capline"; } || exit

within() { ((me >= $1 && me < $1 + $2)); }
unpack() { tar xf "$here/build/run/cluster.tar" -C "$data" "$run/$1"; }
as_operator() { CAPLINE_TOKEN=$(tar xOf "$here/build/run/cluster.tar" "$run/operator.token") "$capline" "$@"; }

detach() {
  local log=$1
  shift
  "$@" >>"$out/$log.log" 2>&1 &
}

# Once in 5 s: the time, the host's busy and total ticks, our processes' ticks and resident pages, and the counters at a port.
sample() {
  flock -n 9 || return # a server that is started again has its sampler already
  while sleep 5; do
    {
      echo "@ $(date +%s.%N) $(awk '/^cpu /{print $2+$3+$4+$7+$8+$9, $2+$3+$4+$5+$6+$7+$8+$9}' /proc/stat)" \
        "$(cat /proc/[0-9]*/stat 2>/dev/null | awk '$2=="(capline)"||$2=="(weed)"{t+=$14+$15; r+=$24} END{print t+0, r+0}')"
      [[ -n ${1:-} ]] && curl -sm 2 --noproxy '*' "127.0.0.1:$1/metrics" | grep '^capline_' | grep -v '_bucket{'
    } | gzip >>"$out/samples.gz"
  done
} 9>"$scratch/sampler" >/dev/null 2>&1

case $step in
store)
  mkdir -p "$scratch"/weed/{master,volume,filer} && cd "$scratch/weed/filer" || exit
  if ((me == first_store)); then
    detach master "$weed" master -ip "$name" -ip.bind 0.0.0.0 -port 5333 -mdir ../master -volumeSizeLimitMB 1024 -peers none
    sleep 3
    detach filer "$weed" filer -ip "$name" -ip.bind 0.0.0.0 -port 5888 -master "$master"
    sleep 4
    detach s3 "$weed" s3 -ip.bind 0.0.0.0 -port 5334 -port.iceberg 0 -filer "$filer"
    sleep 4
    echo "s3.bucket.create -name capline" | timeout 20 "$weed" shell -master "$master" -filer "$filer"
  elif within "$first_store" "$stores"; then
    sleep 4
    detach volume "$weed" volume -ip "$name" -ip.bind 0.0.0.0 -port 5080 -dir ../volume -max 24 -master "$master"
    sleep 5
    detach s3 "$weed" s3 -ip.bind 0.0.0.0 -port 5334 -port.iceberg 0 -filer "$filer"
  fi
  ;;
serve)
  if within "$first_ledger" "$ledgers"; then
    folder=ledger-$((me - first_ledger + 1))
    [[ -d $data/$run ]] || { unpack $folder && sync; }
    detach ledger "$capline" ledger --config "$data/$run/$folder"
    sample 8400 &
  elif within "$first_placer" "$placers"; then
    folder=placer-$((me - first_placer + 1))
    unpack $folder
    # The first gateway is left to the ledgers.
    sed -i "s/$prefix$first_store:5334/$prefix$((first_store + 1 + me % (stores - 1))):5334/" "$data/$run/$folder/config.json"
    detach placer "$capline" placer --config "$data/$run/$folder"
    sample 8443 &
  elif ((me >= first_slice)); then
    detach slice "$capline" drill slice --join "$prefix$coordinator:7700" --patience 120s
    if within "$first_slice" 60; then # which is enough to tell how busy slices are
      sample &
    fi
  else
    sample &
  fi
  ;;
drill)
  {
    as_operator drill "$1" --out "$scratch/out" --attach --listen 0.0.0.0:7700 --slices "$2" --patience 120s "${@:3}"
    echo "exit $?"
    cp "$scratch/out/summary.json" "$out"
  } 2>&1 | while IFS= read -r line; do echo "$(date +%s) $line"; done >"$out/drill.log" 2>&1 &
  ;;
capline)
  as_operator "$@"
  ;;
*)
  echo "host.sh: the step is $step, but must be store, serve, drill or capline" >&2
  exit 2
  ;;
esac
