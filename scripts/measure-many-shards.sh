#!/usr/bin/env bash
# Prints the work that could grow with the shards, on a running cluster: the idle calls with a quota on all paths, and,
# under load, the time of ok-to-stop, of the audit after a start and of fsck, and the timeouts of the watermark.
#
#   local-fleet.sh --nodes 24 --shards 3000 --seconds 5 --directory DIR --keep-running
#   measure-many-shards.sh DIR [idle] [load]
#
#   SAVE_RATE        the saves a second of the load (default 100)
#   SETTLE_SECONDS   the wait before the idle minute, for the moves of leaders and the audits after a start (default 270)
set -euo pipefail

directory=$(realpath "$1") fleet=$(dirname "$0")/fleet.sh
# shellcheck source=/dev/null
source "$directory/env"
readonly idle_seconds=60

# print_counters prints the calls that each node has sent, and its CPU time.
print_counters() {
  local url
  for url in ${DEDUPVOL_ENDPOINTS//,/ }; do
    curl -fsS -H @<(echo "Authorization: Bearer $DEDUPVOL_TOKEN") "$url/-/metrics" |
      awk '/^dedupvol_work_peer_requests_total/ { calls += $2 } /^process_cpu_seconds_total/ { cpu = $2 } END { printf "%d %.2f\n", calls, cpu }'
  done
}

measure_idle() {
  local before
  sleep "${SETTLE_SECONDS:-270}"
  before=$(print_counters) && sleep $idle_seconds
  paste <(echo "$before") <(print_counters) | awk -v seconds=$idle_seconds '{ print ($3 - $1) / seconds, ($4 - $2) / seconds }' | sort -n |
    awk '{ calls[NR] = $1; cores += $2 } END {
      printf "idle: the busiest node sends %.0f calls/s and the median one %.0f; %.3f cores a node\n", calls[NR], calls[int(NR / 2)], cores / NR }'
}

# time_command LABEL COMMAND...
time_command() {
  local TIMEFORMAT="$1: %R s" status=0
  time "${@:2}" >/dev/null 2>&1 || status=$?
  ((status == 0)) || echo "  exit status $status"
}

count_log_lines() { cat "$directory"/*.log | grep -ac "$1" || true; }

measure_restart() {
  local arguments pid start audit_count
  pid=$(<"$directory/5.pid") audit_count=$(grep -ac 'compared the blobs' "$directory/5.log")
  mapfile -d '' arguments <"/proc/$pid/cmdline"
  kill -KILL "$pid" && sleep 2
  GOMAXPROCS=2 setsid "${arguments[@]}" </dev/null >>"$directory/5.log" 2>&1 &
  echo $! >"$directory/5.pid"
  start=$SECONDS
  until (($(grep -ac 'compared the blobs' "$directory/5.log") > audit_count)); do sleep 0.2; done
  echo "the audit ended $((SECONDS - start)) s after the start"
}

measure_load() {
  local timeout_count load
  timeout_count=$(count_log_lines 'raise the watermark')
  "$BENCH" bench --keep --heap 0 --seed $SRANDOM --retry-timeout 30s --duration 120s --rate "${SAVE_RATE:-100}" fleet &
  load=$!
  for number in 1 2 3 4 5; do sleep 8 && time_command ok-to-stop "$BENCH" node ok-to-stop "h0-$number"; done
  measure_restart
  time_command "fsck, which finds the writes in progress" "$BENCH" fsck
  wait $load || true
  echo "timeouts of the watermark: $(($(count_log_lines 'raise the watermark') - timeout_count))"
}

"$BENCH" quota set --all-paths "" 100TB >/dev/null
"$fleet" status
for step in "${@:2}"; do "measure_$step"; done
