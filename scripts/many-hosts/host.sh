#!/usr/bin/env bash
# One host's part in a run on many hosts. Run it in a copy of the folder where plan.sh was run.
#   host.sh store   INDEX DISK LOGS               starts SeaweedFS, on the store's hosts and the witness's
#   host.sh serve   INDEX DISK LOGS               starts the host's ledger, placer or slice, and samples it
#   host.sh drill   INDEX DISK LOGS FILE SLICES   starts the drill, on the coordinator
#   host.sh await   INDEX DISK LOGS SECOND        waits there for that second of the drill's clock, or for its end, and prints its last line
#   host.sh capline INDEX DISK LOGS ARGS...       runs a command as the operator
#   host.sh glance  INDEX DISK LOGS               prints a line on the host's processors, memory, disks and connections
#   host.sh profile INDEX DISK LOGS NAME          saves 10 s of a server's processor profile, and its heap's
#   host.sh pack    INDEX DISK LOGS TO KIB        fills the folder TO with as much of LOGS as fits in KIB, the samples first
# Servers keep their data in DISK, and all logs go to LOGS. The store takes any caller, so the network must be private.
set -u
if (($# < 4)); then
  sed -n '2,11s/^# //p' "$0" >&2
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
token() { tar xOf "$here/build/run/cluster.tar" "$run/operator.token"; }

detach() {
  local log=$1
  shift
  "$@" >>"$out/$log.log" 2>&1 &
  echo "/proc/$!/stat" >>"$scratch/processes"
}

port=
within "$first_ledger" "$ledgers" && port=8400
within "$first_placer" "$placers" && port=8443
ask() { curl -fsm "$1" --noproxy '*' "127.0.0.1:$port/$2"; }
ticks() { awk '/^cpu /{print $2+$3+$4+$7+$8+$9, $2+$3+$4+$5+$6+$7+$8+$9}' /proc/stat; }
ours() { xargs cat <"$scratch/processes" 2>/dev/null | awk '{t+=$14+$15; r+=$24} END{print t+0, r+0, NR}'; }

# Once in 5 s: the time, the host's busy and total ticks, our processes' ticks, resident pages and number, the ticks that were stolen, and the server's counters.
# With a ledger gone, the directory's leader waits 1.5 s for it before it gives those.
sample() {
  flock -n 9 || return # a server that is started again has its sampler already
  while sleep 5; do
    {
      echo "@ $(date +%s.%N) $(ticks) $(ours) $(awk '/^cpu /{print $9}' /proc/stat)"
      [[ -n $port ]] && ask 4 metrics | grep '^capline_' | grep -v '_bucket{'
    } | gzip >>"$out/samples.gz"
  done
} 9>"$scratch/sampler" >/dev/null 2>&1

# Adds a file to the folder TO, unless that would then pass KIB.
offer() { # TO KIB NAME
  cat >"$1/$3"
  (($(cat "$1"/* | wc -c) <= $2 * 1024)) || { rm "$1/$3" && false; }
}

# Keeps the first 20 lines of each kind, and then ever fewer, each with its count so far. A kind is a line's words that have no digit.
thin() { awk '{kind=$0; gsub(/[^ ]*[0-9][^ ]*/, "", kind); kind=substr(kind, 1, 80)} ++n[kind]>=due[kind] {due[kind]=n[kind]*1.05; print n[kind], substr($0, 1, 400)}' "$1"; }

volume() { detach volume "$weed" volume -ip "$name" -ip.bind 0.0.0.0 -port 5080 -dir ../volume -max 24 -master "$master"; }
gateway() { detach s3 "$weed" s3 -ip.bind 0.0.0.0 -port 5334 -port.iceberg 0 -filer "$filer"; }
head_of_store() { # BUCKET
  detach master "$weed" master -ip "$name" -ip.bind 0.0.0.0 -port 5333 -mdir ../master -volumeSizeLimitMB 1024 -peers none
  sleep 3
  detach filer "$weed" filer -ip "$name" -ip.bind 0.0.0.0 -port 5888 -master "$master"
  sleep 4
  gateway
  sleep 4
  echo "s3.bucket.create -name $1" | timeout 20 "$weed" shell -master "$master" -filer "$filer"
}

case $step in
store)
  mkdir -p "$scratch"/weed/{master,volume,filer} && cd "$scratch/weed/filer" || exit
  if ((me == first_store)); then
    head_of_store capline
  elif ((me == witness)); then
    master=$name:5333 filer=$name:5888
    head_of_store witness
    volume
  elif within "$first_store" "$stores"; then
    sleep 4
    volume
    sleep 5
    gateway
  fi
  ;;
serve)
  if within "$first_ledger" "$ledgers"; then
    folder=ledger-$((me - first_ledger + 1))
    [[ -d $data/$run ]] || { unpack $folder && sync -f "$data"; }
    detach ledger "$capline" ledger --config "$data/$run/$folder"
  elif within "$first_placer" "$placers"; then
    folder=placer-$((me - first_placer + 1))
    # The first gateway is left to the ledgers.
    gateway=$prefix$((first_store + 1 + me % (stores - 1))):5334
    [[ -d $data/$run ]] || { unpack $folder && sed -i "s/$prefix$first_store:5334/$gateway/" "$data/$run/$folder/config.json" && sync -f "$data"; }
    detach placer "$capline" placer --config "$data/$run/$folder"
  elif ((me >= first_slice)); then
    detach slice "$capline" drill slice --join "$prefix$coordinator:7700"
  fi
  sample &
  ;;
drill)
  {
    CAPLINE_TOKEN=$(token) "$capline" drill "$1" --out "$scratch/out" --attach --listen 0.0.0.0:7700 --slices "$2" --patience 5m "${@:3}" &
    echo "/proc/$!/stat" >>"$scratch/processes"
    wait $!
    echo "exit $?"
    gzip <"$scratch/out/summary.json" >"$out/summary.json.gz"
  } 2>&1 | while IFS= read -r line; do echo "$(date +%s) $line"; done >"$out/drill.log" 2>&1 &
  ;;
await)
  # A line of the log starts with the Unix time, and then the drill's clock once that runs.
  reached() { awk -v want="$1" -v now="$(date +%s)" '$2 == "exit" || $2 ~ /^[0-9.]+s$/ && now - $1 + $2 >= want {found = 1} END {exit !found}' "$out/drill.log"; }
  until reached "$1"; do sleep 0.5; done
  tail -1 "$out/drill.log"
  ;;
capline)
  CAPLINE_TOKEN=$(token) "$capline" "$@"
  ;;
glance)
  echo "$(ticks) $(ours) $(sleep 2 && ticks) $(ours)" \
    "$(df -m --output=avail "$data" "$scratch" | tail -2 | xargs) $(awk '/^TCP:/{print $3}' /proc/net/sockstat)" |
    awk '{printf "%d%% busy, %d up: %.1f cores %d MiB, %d conns, disks %d+%d MiB free\n", 100*($6-$1)/($7-$2), $10, ($8-$3)/200, $9/256, $13, $11, $12}'
  ;;
profile)
  ask 30 "debug/pprof/profile?seconds=10" >"$out/$1-cpu.prof" && ask 30 debug/pprof/heap >"$out/$1-heap.prof"
  ;;
pack)
  mkdir -p "$1" || exit
  shopt -s nullglob
  for file in "$out"/*.gz; do offer "$1" "$2" "${file##*/}" <"$file" || echo "no room for $file"; done
  for file in "$out"/*.log; do thin "$file" | zstd -12 | offer "$1" "$2" "${file##*/}.thin.zst" || echo "no room for any of $file"; done
  for file in "$out"/*.prof; do offer "$1" "$2" "${file##*/}" <"$file" || echo "no room for $file"; done
  for file in "$out"/*.log; do zstd -9 -T0 <"$file" | offer "$1" "$2" "${file##*/}.zst" || echo "thinned $file"; done
  ;;
*)
  echo "host.sh: the step is $step, but must be store, serve, drill, await, capline, glance, profile or pack" >&2
  exit 2
  ;;
esac
