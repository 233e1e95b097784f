#!/usr/bin/env bash
# Measures what paused hosts cost the clients of the other hosts. It builds a cluster with local-fleet.sh, in six
# zones, and pauses nodes with SIGSTOP while the generator calls only those that are never paused.
#
#   paused-hosts.sh noisy [MEDIAN_MS]   Two groups of a twelfth of the nodes lose half of their time, each for half of the
#                                       run, like VMs with noisy neighbors. The pauses are log-normal, with a median of 8 ms.
#   paused-hosts.sh zone                The last zone stops after a sixth of the run.
#   paused-hosts.sh none
#
# NODES (24), RATE (300 saves a second), DURATION (30 seconds), BASE_PORT (15000), BINARY (bin/dedupvol)
# DIRECTORY keeps the cluster, so that a later run skips the fill. Requires curl and jq.
set -euo pipefail

scripts=$(realpath "$(dirname "$0")")
readonly node_count=${NODES:-24} duration=${DURATION:-30} median_ms=${2:-8} kept_directory=${DIRECTORY:-}
readonly directory=${DIRECTORY:-$(mktemp -d)} group_size=$((node_count / 12))
export ZONE_SIZE=$((node_count / 6))
case ${1:-} in
  noisy) mapfile -t victims < <(seq 5 5 $((10 * group_size))) ;;
  zone) mapfile -t victims < <(seq $((node_count - ZONE_SIZE)) $((node_count - 1))) ;;
  none) victims=() ;;
  *) sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 2 ;;
esac

stop_cluster() {
  local path
  for path in "$directory"/*.paused; do [[ ! -e $path ]] || mv "$path" "${path%.paused}.pid"; done
  DATA_ROOT=$directory MACHINES=127.0.0.1 MACHINE_INDEX=0 "$scripts/fleet.sh" kill
  [[ $kept_directory ]] || rm -rf "$directory"
}
trap stop_cluster EXIT

# pause_repeatedly SEED SECONDS PID...
pause_repeatedly() {
  local pause_seconds run_seconds end=$((${EPOCHREALTIME/./} + $2 * 1000000))
  exec 3<> <(:) # A read from it sleeps without a child process.
  while read -r pause_seconds run_seconds && ((${EPOCHREALTIME/./} < end)); do
    kill -STOP "${@:3}" && { read -rt "$pause_seconds" -u 3 || true; }
    kill -CONT "${@:3}" && { read -rt "$run_seconds" -u 3 || true; }
  done < <(awk -v seed="$1" -v median="$median_ms" 'BEGIN {
    srand(seed); sigma = 1.1
    for (row = 0; row < 20000; row++) {
      normal = sqrt(-2 * log(1 - rand())) * cos(6.283185 * rand())
      printf "%.4f %.4f\n", median * exp(sigma * normal) / 1000, -median * exp(sigma ^ 2 / 2) * log(1 - rand()) / 1000
    }}')
}

"$scripts/local-fleet.sh" --preset full --nodes "$node_count" --shards $((4 * node_count)) --seconds 3 --rate "${RATE:-300}" \
  --binary "${BINARY:-$scripts/../bin/dedupvol}" --base-port "${BASE_PORT:-15000}" --directory "$directory" --keep-running >/dev/null
# shellcheck source=/dev/null
. "$directory/env"
pids=()
for number in "${victims[@]}"; do # fleet.sh gives the generator the nodes that have a *.pid file.
  pids+=("$(<"$directory/$number.pid")")
  mv "$directory/$number.pid" "$directory/$number.paused"
done

"$scripts/fleet.sh" phase load "$duration" fleet --rate "${RATE:-300}" &
generator_pid=$!
sleep 1
case $1 in
  noisy)
    pause_repeatedly 1 $((duration / 2)) "${pids[@]:0:group_size}"
    pause_repeatedly 2 $((duration / 2)) "${pids[@]:group_size}"
    ;;
  zone) sleep $((duration / 6)) && kill -STOP "${pids[@]}" ;;
esac
wait "$generator_pid" || true # The report repeats a failure.
"$scripts/fleet.sh" report load "$directory"
