#!/usr/bin/env bash
# Prints the rate and the CPU time of a drain and of a repair of small replicas.
#
#   measure-small-repairs.sh DEDUPVOL
#
#   HOST_COUNT      default 16. A quarter of them is drained, and then one other is killed.
#   PATH_COUNT      the files, of which over a third differ (default 400,000)
#   SAVE_RATE       small saves a second beside both (default 0)
#   MEASURES_IDLE   if set, it also measures the idle nodes before and after the repair
#   PROFILE_PREFIX  if set, each node writes a CPU profile of the first 5 s of each phase to PROFILE_PREFIX-PHASE-NODE
#   PROFILE_SECONDS replaces those 5 s
#   BASE_PORT       default 11900
#   TMPDIR          holds the cluster
set -euo pipefail

dedupvol=$(realpath "$1") directory=$(mktemp -d) node_count=${HOST_COUNT:-16} base_port=${BASE_PORT:-11900}
unset DEDUPVOL_TOKEN_FILE
trap '"$dedupvol" cluster down --dir "$directory/cluster" >/dev/null && rm -rf "$directory"' EXIT

query_status() { "$dedupvol" status --json | jq "$@" || true; }
wait_until() { until [ "$(query_status "$1")" = true ]; do sleep 0.2; done; }
get_milliseconds() { date +%s%3N; }
get_cpu_milliseconds() {
  sed 's|.*|/proc/&/stat|' cluster/node-*/pid | xargs awk '{ sum += ($14 + $15) * 10 } END { print sum }'
}

# wait_until_settled excludes the compactions that follow the previous phase, for up to a minute.
wait_until_settled() {
  local before
  for _ in {1..30}; do
    before=$(get_cpu_milliseconds) && sleep 2
    (($(get_cpu_milliseconds) - before > 100 * node_count)) || return 0
  done
}

# start_phase NAME
start_phase() {
  phase=$1 start=$(get_milliseconds) start_cpu=$(get_cpu_milliseconds)
  [ -z "${PROFILE_PREFIX:-}" ] || for index in $(seq "$node_count"); do
    curl --silent --header "Authorization: Bearer $DEDUPVOL_TOKEN" --output "$PROFILE_PREFIX-$phase-$index" \
      "127.0.0.1:$((base_port + 2 * index - 2))/v1/debug/pprof/profile?seconds=${PROFILE_SECONDS:-5}" &
  done
  [ "${SAVE_RATE:-0}" = 0 ] ||
    "$dedupvol" bench --keep --heap 0 --bucket live --rate "$SAVE_RATE" --duration 10s fleet-new | grep -E '^  save' &
}

# end_phase BLOB_COUNT
end_phase() {
  local duration=$(($(get_milliseconds) - start)) cpu=$(($(get_cpu_milliseconds) - start_cpu))
  echo "$phase: $1 blobs in $duration ms, $((1000 * $1 / duration)) blobs/s, $((1000 * cpu / $1)) us of CPU each"
  wait
}

measure_idle() {
  local before
  [ -n "${MEASURES_IDLE:-}" ] || return 0
  sleep 25 && before=$(get_cpu_milliseconds) && sleep 10
  echo "idle $1: $(($(get_cpu_milliseconds) - before)) ms of CPU in 10 s"
}

cd "$directory"
"$dedupvol" cluster up --dir cluster --nodes "$node_count" --base-port "$base_port" -- --dead-timeout 5s >/dev/null
# shellcheck source=/dev/null
source cluster/env
DEDUPVOL_ENDPOINTS=$(cut -d, -f1-$((node_count / 2)) <<<"$DEDUPVOL_ENDPOINTS")
"$dedupvol" bench --keep --heap 0 --bucket old --count "${PATH_COUNT:-400000}" fleet-fill >/dev/null
wait_until '.healthy and .encoding_queued_count + .repair_queued_count + ([.nodes[].pending_blob_count] | add) == 0'
echo "index shards: $(query_status '[.shards[] | select(.kind == "index")] | length')"

last_kept=$((node_count - node_count / 4))
drained_blobs="[.nodes[] | select(.host[5:] | tonumber > $last_kept).blob_count] | add"
blob_count=$(query_status "$drained_blobs")
sleep 30 # Until then, the pacers yield to the saves of the fill.
wait_until_settled
start_phase drain
# shellcheck disable=SC2046
"$dedupvol" node drain $(seq --format node-%g $((last_kept + 1)) "$node_count") >/dev/null
for percent in 10 50 90 100; do
  wait_until "($drained_blobs) <= $((blob_count * (100 - percent) / 100))"
  echo "drain: $percent% after $(($(get_milliseconds) - start)) ms and $(($(get_cpu_milliseconds) - start_cpu)) ms of CPU"
done
end_phase "$blob_count"
measure_idle "before the repair"
wait_until_settled

blob_count=$(query_status ".nodes[] | select(.host == \"node-$last_kept\").blob_count")
kill -KILL "$(cat "cluster/node-$last_kept/pid")" && rm "cluster/node-$last_kept/pid"
wait_until 'any(.nodes[]; .liveness == "dead")'
start_phase repair
wait_until 'all(.problems[]; .code != "content_degraded") and .tolerated_host_failures == 2'
end_phase "$blob_count"
measure_idle "after the repair"
