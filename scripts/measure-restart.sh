#!/usr/bin/env bash
# Fills a new local cluster, and prints how long a restart of all its nodes takes until the status is healthy.
#
#   measure-restart.sh DEDUPVOL...
#
#   PATH_COUNT   default 12000000, of which 70% are duplicates
#   WORKLOAD     default fill; 704c5f7 needs "--size 16 --clients 512 small-duplicate"
#   HOST_COUNT   default 4
#   RUN_COUNT    restarts with each program (default 3)
#   BASE_PORT    default 11900
#   TMPDIR       holds the cluster
#
# The first program serves the fill and the last sends it, so name them from the oldest to the newest.
set -euo pipefail

directory=$(mktemp -d)
client=$(realpath "${!#}")
unset DEDUPVOL_TOKEN_FILE
trap '"$client" cluster down --dir "$directory" >/dev/null && rm -rf "$directory"' EXIT

start_cluster() { "$1" cluster up --dir "$directory" --nodes "${HOST_COUNT:-4}" --base-port "${BASE_PORT:-11900}" >/dev/null; }

# wait_for_status QUERY returns once the jq expression QUERY holds for the status.
wait_for_status() {
  local deadline=$((SECONDS + 1800))
  until "$client" status --json 2>/dev/null | jq --exit-status "$1" >/dev/null; do
    ((SECONDS < deadline)) || { echo "the status does not satisfy $1 after 1,800 s" >&2 && exit 1; }
    sleep 0.25
  done
}

get_node_seconds() {
  sed 's|.*|/proc/&/stat|' "$directory"/node-*/pid | xargs cat |
    awk -v rate="$(getconf CLK_TCK)" '{ ticks += $14 + $15 } END { print ticks / rate }'
}

start_cluster "$1"
# shellcheck source=/dev/null
source "$directory/env"
# shellcheck disable=SC2086
"$client" bench --keep --count "${PATH_COUNT:-12000000}" ${WORKLOAD:-fill}
wait_for_status '.healthy and .encoding_queued_count == 0 and ([.nodes[].pending_blob_count] | add) < 10000'
"$client" status

printf '%-24s %8s %10s %10s\n' program ready/s healthy/s CPU/s
for program in "$@"; do
  for _ in $(seq "${RUN_COUNT:-3}"); do
    "$client" cluster down --dir "$directory" >/dev/null
    start=$EPOCHREALTIME
    start_cluster "$program"
    ready=$EPOCHREALTIME
    wait_for_status .healthy
    echo "$start $ready $EPOCHREALTIME $(get_node_seconds)" |
      awk -v name="${program##*/}" '{ printf "%-24s %8.1f %10.1f %10.1f\n", name, $2 - $1, $3 - $1, $4 }'
  done
done
