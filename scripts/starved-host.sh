#!/usr/bin/env bash
# Measures how soon a node finds that its processor is starved, and the p99 of saves meanwhile. Eight nodes run on
# cores 0 to 7. After 10 s of load, busy loops join the core of the first, which has created the cluster.
#
#   starved-host.sh [LOOP_COUNT]    The default is 16. Requires bin/dedupvol, curl, jq and 10 idle cores.
set -euo pipefail

fleet=$(realpath "$(dirname "$0")/fleet.sh")
DATA_ROOT=$(mktemp -d) DEDUPVOL_SECRET=$(head -c 24 /dev/urandom | base64)
export DATA_ROOT DEDUPVOL_SECRET MACHINES=127.0.0.1 MACHINE_INDEX=0 NODE_CPUS='0 1 2 3 4 5 6 7'
trap '"$fleet" kill; rm -rf "$DATA_ROOT"' EXIT

"$fleet" start 0 8
taskset -c 8,9 "$fleet" phase load 30 fleet --rate 300 &
sleep 10
start=$EPOCHREALTIME
# Linux divides a core between sessions first, so each loop gets its own.
for _ in $(seq "${1:-16}"); do setsid --wait timeout 20 taskset -c 0 sh -c 'while :; do :; done' & done
wait
"$fleet" report load "$DATA_ROOT" | grep -E '^  save in each|elections'
if verdict_time=$(sed -n 's/^time=\(\S*\).*much slower than its peers.*/\1/p' "$DATA_ROOT/0.log" | grep -m1 .); then
  awk -v start="$start" -v end="$(date -d "$verdict_time" +%s.%N)" 'BEGIN { printf "verdict after %.1f s\n", end - start }'
else
  echo "no verdict"
fi
