#!/usr/bin/env bash
# Prints the latency of 100 small saves a second on 8 nodes: alone, and beside one rm -r under another prefix.
#
#   measure-mass-delete.sh DEDUPVOL [BENCH]     BENCH is the binary of the clients (DEDUPVOL)
#
#   PATH_COUNT    the paths to delete (default 1,000,000)
#   SECONDS_EACH  the length of the second measurement (default 60). It ends rm -r if that takes longer.
#   ROUNDS        the pairs of measurements on one cluster (default 1). Each continues with the remaining paths.
#   LOAD_CPUS     the cores of the clients, such as 24-31; start the script under taskset with 8 others
#   BASE_PORT     default 11800
#   TMPDIR        holds the cluster
set -euo pipefail

dedupvol=$(realpath "$1") directory=$(mktemp -d) duration=${SECONDS_EACH:-60}
# shellcheck disable=SC2206
client=(${LOAD_CPUS:+taskset --cpu-list $LOAD_CPUS} "$(realpath "${2:-$1}")")
unset DEDUPVOL_TOKEN_FILE
trap '"$dedupvol" cluster down --dir "$directory/cluster" >/dev/null && rm -rf "$directory"' EXIT

# run_saves SECONDS
run_saves() { "${client[@]}" bench --keep --heap 0 --bucket live --rate 100 --duration "$1s" fleet-new | grep -E '^  save'; }
count_files() { "${client[@]}" status --json | jq .file_count; }

cd "$directory"
"$dedupvol" cluster up --dir cluster --nodes 8 --base-port "${BASE_PORT:-11800}" -- --reclaim-delay 10s >/dev/null
# shellcheck source=/dev/null
source cluster/env
"${client[@]}" bench --keep --heap 0 --bucket old --count "${PATH_COUNT:-1000000}" fill >/dev/null
for _ in $(seq 120); do
  "${client[@]}" status --json | jq --exit-status '.healthy and .encoding_queued_count + .repair_queued_count == 0' >/dev/null && break
  sleep 1
done
run_saves 10 >/dev/null
for _ in $(seq "${ROUNDS:-1}"); do
  echo "alone" && run_saves 10
  file_count=$(count_files)
  (TIMEFORMAT='rm -r ended after %R s' && time timeout "$duration" "${client[@]}" rm -r old/ >/dev/null) &
  echo "beside rm -r" && run_saves "$duration"
  wait
  echo "deleted about $((file_count + 100 * duration - $(count_files))) paths"
done
