#!/usr/bin/env bash
# Fills a new local cluster, and prints how long a restart takes until the status is healthy, and what the audits read.
#
#   measure-restart.sh DEDUPVOL...
#
#   PATH_COUNT      default 12000000, of which 70% are duplicates
#   WORKLOAD        default fill; 704c5f7 needs "--size 16 --clients 512 small-duplicate"
#   HOST_COUNT      default 4
#   RUN_COUNT       restarts with each program (default 3)
#   AUDIT_SECONDS   duration of the audits of the idle and of the changing cluster (default 60)
#   FRAGMENT_COUNT  if set, node 1 then gets this many synthetic fragments and is measured again; requires root
#   BLOB_TEST       with FRAGMENT_COUNT, the output of `go test -c ./internal/storage/blob` (default ./blob.test)
#   BASE_PORT       default 11900
#   TMPDIR          holds the cluster
#
# The first program serves the fill and the last sends it, so name them from the oldest to the newest.
set -euo pipefail

directory=$(mktemp -d)
client=$(realpath "${!#}")
unset DEDUPVOL_TOKEN_FILE
trap 'stop_cluster && { umount --quiet "$directory/disks" || true; } && rm -rf "$directory"' EXIT

# start_cluster PROGRAM [AUDIT_INTERVAL]
start_cluster() {
  "$1" cluster up --dir "$directory" --nodes "${HOST_COUNT:-4}" --disks 4 --base-port "${BASE_PORT:-11900}" \
    -- --audit-interval "${2:-24h}" >/dev/null
}

stop_cluster() { "$client" cluster down --dir "$directory" >/dev/null; }

stop_first_node() {
  kill "$(<"$directory/node-1/pid")"
  tail --pid "$(<"$directory/node-1/pid")" --sleep-interval 0.1 --follow /dev/null
}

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

count_disk_reads() { [[ -v device ]] && awk '{ print $1 }' "/sys/block/${device##*/}/stat" || echo 0; }

get_peak_mebibytes() { awk '/VmHWM/ { print int($2 / 1024) }' "/proc/$(<"$directory/node-1/pid")/status"; }

# measure_restarts PROGRAM STOP_FUNCTION. The CPU time is that of all nodes since their starts.
measure_restarts() {
  for _ in $(seq "${RUN_COUNT:-3}"); do
    "$2"
    [[ ! -v device ]] || { sync && echo 3 >/proc/sys/vm/drop_caches; }
    local start=$EPOCHREALTIME read_count
    read_count=$(count_disk_reads)
    start_cluster "$1"
    local ready=$EPOCHREALTIME
    wait_for_status .healthy
    echo "${1##*/} $2 $start $ready $EPOCHREALTIME $(get_node_seconds) $(($(count_disk_reads) - read_count))" |
      awk '{ printf "%s after %s: ready in %.1f s, healthy in %.1f s, %.1f CPU-s, %d disk reads\n",
        $1, $2, $4 - $3, $5 - $3, $6, $7 }'
    sleep 5
  done
}

# report_audits COMMAND... prints the audits that end while COMMAND runs.
report_audits() {
  local read_count
  read_count=$(count_disk_reads)
  truncate --size 0 "$directory"/node-*/log
  "$@"
  (cd "$directory" && grep --text 'msg="compared' node-*/log) || true
  echo "node 1: $(($(count_disk_reads) - read_count)) disk reads, peak RSS $(get_peak_mebibytes) MiB"
}

measure_audits() {
  stop_cluster
  start_cluster "$client" 10s
  wait_for_status .healthy
  report_audits sleep "${AUDIT_SECONDS:-60}"
  report_audits "$client" bench --rate 2000 --duration "${AUDIT_SECONDS:-60}s" --size 16 peak
}

# add_fragments moves the disks of node 1 to a loop device, which counts their reads.
add_fragments() {
  stop_cluster
  truncate --size 64G "$directory/disks.img"
  mkfs.ext4 -q -N 200000 -J size=64 "$directory/disks.img"
  mount --mkdir --options loop "$directory/disks.img" "$directory/disks"
  device=$(findmnt --noheadings --output SOURCE "$directory/disks")
  mv "$directory"/node-1/disk-* "$directory/disks"
  ln --symbolic "$directory"/disks/disk-* "$directory/node-1"
  "${BLOB_TEST:-./blob.test}" -test.run '^$' -test.bench FillNode -test.benchtime 1x \
    -cluster "$directory" -fragments "$FRAGMENT_COUNT"
}

start_cluster "$1"
# shellcheck source=/dev/null
source "$directory/env"
# shellcheck disable=SC2086
"$client" bench --keep --count "${PATH_COUNT:-12000000}" ${WORKLOAD:-fill}
wait_for_status '.healthy and .encoding_queued_count == 0 and ([.nodes[].pending_blob_count] | add) < 10000'
"$client" status

for program in "$@"; do
  measure_restarts "$program" stop_cluster
done
if [[ -v FRAGMENT_COUNT ]]; then
  add_fragments
  measure_restarts "$client" stop_cluster
  measure_restarts "$client" stop_first_node
  "$client" status
fi
measure_audits
