#!/usr/bin/env bash
# Rehearses a run on many hosts on this one, with a network namespace for each host. It needs Linux and root.
#   rehearse.sh CAPLINE FILE FOLDER CUT_AT LOSE_AT [FLAGS OF CLUSTER SLICING]
# Run it where build/weed/weed is. At second CUT_AT every server is killed for 15 s, and at LOSE_AT zone a is cut off for good.
# FOLDER gets each host's logs and samples. The exit code is the drill's.
set -euo pipefail
if (($# < 5)); then
  sed -n '2,5s/^# //p' "$0" >&2
  exit 2
fi
# In namespaces of its own, the links and the processes all end with this script.
((BASHPID == 1)) || exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"

scripts=$(dirname "$0") file=$2 folder=$(realpath -m "$3") cut_at=$4 lose_at=$5 slices=2
"$scripts/plan.sh" "$1" 192.0.2. "rehearsal$(date +%s)" 1 2 6 6
. build/run/plan
hosts=$(seq "$coordinator" $((first_slice + slices - 1)))
servers=$(seq "$first_ledger" $((first_slice - 1)))
zone_a="$(seq "$first_ledger" $((first_ledger + ledgers / 3 - 1))) $(seq "$first_placer" $((first_placer + placers / 3 - 1)))"

mount -t tmpfs none /run
ip link add kept up type bridge
ip link add lost up type bridge
for n in $hosts; do
  ip netns add "host$n"
  ip link add "host$n" up master kept type veth peer name eth0 netns "host$n"
  printf 'link set lo up\nlink set eth0 up\naddress add %s/24 dev eth0\n' "$prefix$n" | ip -n "host$n" -batch -
done

on() { # HOSTS STEP ARGS...
  local n steps=()
  for n in $1; do
    mkdir -p "$folder/scratch/$n"
    TMPDIR=$folder/scratch/$n ip netns exec "host$n" "$scripts/host.sh" "$2" "$n" "$folder/data/$n" "$folder/host$n" "${@:3}" &
    steps+=($!)
  done
  wait "${steps[@]}"
}

on "$(seq "$first_store" "$witness")" store
on "$hosts" serve
until on "$coordinator" capline cluster slicing "${@:6}"; do sleep 1; done
on "$coordinator" drill "$file" "$slices"

on "$coordinator" await "$cut_at"
for n in $servers; do ip netns pids "host$n" | xargs kill -KILL || true; done # a sampler's child may just have ended
sleep 15
on "$servers" serve

on "$coordinator" await "$lose_at"
for n in $zone_a; do ip link set "host$n" master lost; done

on "$coordinator" await 1000000 | tee /dev/stderr | grep -q ' exit 0$'
