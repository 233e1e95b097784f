#!/usr/bin/env bash
# Times small saves and reads alone, and then beside the large files of `fleet-artifacts`. As in the full-size run, four
# nodes share four cores. journal/small-beside-large.md has the results.
#
#   measure-interference.sh [SECONDS [ALONE_SECONDS]]      The default is 60 s beside the large files, after 20 s without them.
#
# DEDUPVOL and BENCH are the binaries of the nodes and of the load generator, DATA_ROOT is a directory on the disk to
# measure, and BASE_PORT the first port. CORES (32) is a multiple of 4, and the number of nodes. LARGE_RATE (30) and
# SMALL_RATE (200) are saves per second. Requires curl and jq.
set -euo pipefail

repository=$(realpath "$(dirname "$0")/..")
readonly fleet=$repository/scripts/fleet.sh seconds=${1:-60} alone_seconds=${2:-20} node_count=${CORES:-32}
DATA_ROOT=$(mktemp -d "${DATA_ROOT:-$repository/bin}/interference.XXXXXX") DEDUPVOL_SECRET=$(head -c 24 /dev/urandom | base64)
NODE_CPUS=$(for ((core = 0; core < node_count; core += 4)); do printf '%d-%d ' $core $((core + 3)); done)
export DATA_ROOT DEDUPVOL_SECRET NODE_CPUS MACHINES=127.0.0.1 MACHINE_INDEX=0 BASE_PORT=${BASE_PORT:-11500}
export DEDUPVOL=${DEDUPVOL:-$repository/bin/dedupvol}
export BENCH=${BENCH:-$DEDUPVOL}

# run_large_load SECONDS has a generator of its own, whose hashing delays no small request.
run_large_load() {
  DEDUPVOL_TOKEN=$(<"$DATA_ROOT/token") "$BENCH" bench fleet-artifacts --heap 0 --content-key artifacts --count 100 --keep \
    --endpoints "$(seq -s, -f 'http://127.0.0.1:%.0f' $((BASE_PORT + 1)) 2 $((BASE_PORT + 2 * node_count)))" \
    --rate "${LARGE_RATE:-30}" --duration "$1s"
}

# run_small_load NAME SECONDS
run_small_load() {
  "$fleet" phase "$1" "$2" fleet --rate "${SMALL_RATE:-200}"
  "$fleet" report "$1" "$DATA_ROOT"
}

trap '"$fleet" kill; rm -rf "$DATA_ROOT"' EXIT
"$fleet" start 0 "$node_count"
sleep 5 # for the new voters
if ((alone_seconds > 0)); then run_small_load alone "$alone_seconds"; fi
run_large_load "$seconds" >"$DATA_ROOT/large.txt" &
run_small_load beside "$seconds"
wait
cat "$DATA_ROOT/large.txt"
