#!/usr/bin/env bash
# Times small saves and reads alone, and then beside the large files of `fleet-artifacts`. As in the full-size run, four
# nodes share four cores. journal/small-beside-large.md has the results.
#
#   measure-interference.sh [SECONDS]      The default is 60 s beside the large files, after 20 s without them.
#
# DEDUPVOL and BENCH are the binaries of the nodes and of the load generator, DATA_ROOT is a directory on the disk to
# measure, and BASE_PORT the first port. CORES (32) is a multiple of 4, and the number of nodes. LARGE_RATE (30) and
# SMALL_RATE (200) are saves per second. Requires curl and jq.
set -euo pipefail

repository=$(realpath "$(dirname "$0")/..")
readonly fleet=$repository/scripts/fleet.sh seconds=${1:-60} alone_seconds=20 node_count=${CORES:-32}
DATA_ROOT=$(mktemp -d "${DATA_ROOT:-$repository/bin}/interference.XXXXXX") DEDUPVOL_SECRET=$(head -c 24 /dev/urandom | base64)
NODE_CPUS=$(for ((core = 0; core < node_count; core += 4)); do printf '%d-%d ' $core $((core + 3)); done)
export DATA_ROOT DEDUPVOL_SECRET NODE_CPUS MACHINES=127.0.0.1 MACHINE_INDEX=0 BASE_PORT=${BASE_PORT:-11500}
export DEDUPVOL=${DEDUPVOL:-$repository/bin/dedupvol}
export BENCH=${BENCH:-$DEDUPVOL} DEDUPVOL_TRIAL=$DATA_ROOT/trial

# run_large_load SECONDS BENCH_FLAG... has a generator of its own, whose hashing delays no small request.
run_large_load() {
  DEDUPVOL_TOKEN=$(<"$DATA_ROOT/token") "$BENCH" bench fleet-artifacts --heap 0 --content-key artifacts --count 100 --keep \
    --endpoints "$(seq -s, -f 'http://127.0.0.1:%.0f' $((BASE_PORT + 1)) 2 $((BASE_PORT + 2 * node_count)))" \
    --rate "${LARGE_RATE:-30}" --duration "$1s" "${@:2}"
}

# run_small_load NAME SECONDS
run_small_load() {
  "$fleet" phase "$1" "$2" fleet --rate "${SMALL_RATE:-200}" --request-log "$DATA_ROOT/$1.requests"
  "$fleet" report "$1" "$DATA_ROOT"
}

# alternate_trials selects each of TRIALS for 3 s in turn.
alternate_trials() {
  local end=$((SECONDS + seconds)) trial
  while ((SECONDS < end)); do
    for trial in $(tr ' ' '\n' <<<"$TRIALS" | shuf); do
      echo "$trial" >"$DEDUPVOL_TRIAL.new" && mv "$DEDUPVOL_TRIAL.new" "$DEDUPVOL_TRIAL"
      echo "$EPOCHREALTIME trial $trial" >>"$DATA_ROOT/trials"
      sleep 3
    done
  done
}

# print_trials CLASS FILE prints the p50 and p99 of each trial in each third of the run.
print_trials() {
  echo "$1, p50/p99 in ms:"
  sort -n "$DATA_ROOT/trials" "$DATA_ROOT/$2.requests" | awk -v class="$1" -v seconds="$seconds" '
    $2 == "trial" { trial = $3; since = $1; if (!start) start = $1 }
    trial && $2 == class && $1 > since + 0.2 && $1 < start + seconds { print trial, int(3 * ($1 - start) / seconds), $3 }' |
    sort -k1,1 -k2,2n -k3,3g | awk '
    function flush() { if (count) printf " %.1f/%.0f", times[int(count / 2) + 1], times[int(count * 0.99) + 1]; count = 0 }
    $1 $2 != group { flush(); group = $1 $2; if ($1 != trial) printf "%s  %s", trial ? "\n" : "", $1; trial = $1 }
    { times[++count] = $3 } END { flush(); print "" }'
}

trap '"$fleet" kill; rm -rf "$DATA_ROOT"' EXIT
"$fleet" start 0 "$node_count"
sleep 10 # for the new voters
run_small_load alone $alone_seconds
run_large_load "$seconds" --request-log "$DATA_ROOT/large.requests" >"$DATA_ROOT/large.txt" &
if [[ ${TRIALS:-} ]]; then alternate_trials & fi
run_small_load beside "$seconds"
wait
cat "$DATA_ROOT/large.txt"
if [[ ${TRIALS:-} ]]; then
  print_trials save-new beside
  print_trials read beside
  print_trials read-huge large
fi
