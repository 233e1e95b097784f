#!/usr/bin/env bash
# Takes the measurements of docs/performance.md. Each subcommand starts an empty local cluster.
#
#   scale.sh storm SECONDS [KILL_SECOND]   5,000 saves of one layer; kills its index leader
#   scale.sh idle [SHARD_COUNT]            start-up time, balance, and the cost of an idle node
#   scale.sh quiet SECONDS [SHARD_COUNT]   latencies at 12 saves a second, in two consecutive periods
#   scale.sh pull MIB [READ_COUNT]         5,000 reads of one file; the copies that nodes send to peers
#   scale.sh peak SECONDS [RATE]           the design peak, with an fsck of the backlog after each pause of 20 s
#   scale.sh paths COUNT [DELETED_PERCENT] COUNT paths against 200,000, then a mass delete
#
# With NODES=0, idle, quiet, peak and paths use the cluster of $DEDUPVOL_TOKEN instead, and measure the nodes
# in $DEDUPVOL_ENDPOINTS. This one always does:
#
#   scale.sh repair SECONDS                repair rate per host, after a node was stopped
#
# NODES      node processes (8)
# DATA_ROOT  a directory on the disk to measure
# BASE_PORT  the first port
# DEDUPVOL   the binary
# CORPUS     a directory of build outputs, from which quiet cuts its files
# SETTLE_SECONDS  the wait before idle measures (240), in which the runtime returns unused memory
#
# Requires curl, jq and ss.
set -euo pipefail

repository=$(realpath "$(dirname "$0")/..")
readonly dedupvol=${DEDUPVOL:-$repository/bin/dedupvol} node_count=${NODES:-8} base_port=${BASE_PORT:-15000}

# start_cluster [SERVE_FLAG...]
start_cluster() {
  ((node_count)) || return 0
  directory=$(mktemp -d "${DATA_ROOT:-$repository/bin}/scale.XXXXXX")
  trap stop_cluster EXIT
  local start=$SECONDS
  "$dedupvol" cluster up --dir "$directory" --nodes "$node_count" --base-port "$base_port" -- "$@" >/dev/null
  echo "$node_count nodes ready after $((SECONDS - start)) s"
  . "$directory/env"
  sleep 5 # The balancer spreads the leaders.
}

stop_cluster() {
  echo "most frequent warnings:"
  grep -ohE 'level=(WARN|ERROR) msg="[^"]*"|^(panic|fatal error):.*' "$directory"/node-*/log | sort | uniq -c | sort -rn | sed -n 1,5p || true
  "$dedupvol" cluster down --dir "$directory" >/dev/null
  rm -rf "$directory"
}

# call_api ROUTE [CURL_OPTION...]
call_api() { curl -fsS -H @<(echo "Authorization: Bearer $DEDUPVOL_TOKEN") "${DEDUPVOL_ENDPOINTS%%,*}$1" "${@:2}"; }

# summarize_values LABEL prints the distribution of the numbers on standard input.
summarize_values() {
  sort -g | awk -v label="$1" '{ values[NR] = $1; sum += $1 }
    END { printf "%s: min %.2f, median %.2f, max %.2f, sum %.1f\n", label, values[1], values[int((NR + 1) / 2)], values[NR], sum }'
}

# list_metric NAME prints the number and the value of each node.
list_metric() { curl -fsS "{$DEDUPVOL_ENDPOINTS}/-/metrics" | awk -v name="$1" '$1 == name { print ++number, $2 }'; }
list_cpu_seconds() { list_metric process_cpu_seconds_total; }
print_memory() { list_metric process_resident_memory_bytes | awk '{ print $2 / 2^20 }' | summarize_values 'RSS MiB'; }

# Prints each local node's process ID, the bytes sent on its open peer connections, and their count.
list_peer_traffic() {
  ss -tinpHO state established | awk -v first="$base_port" -v count="$(tr , '\n' <<<"$DEDUPVOL_ENDPOINTS" | wc -l)" '
    function is_peer_port(port) { return port > first && port < first + 2 * count && (port - first) % 2 }
    { split($3, source, ":"); split($4, destination, ":"); split($5, process, ",") }
    (is_peer_port(source[2]) || is_peer_port(destination[2])) && match($0, /bytes_sent:[0-9]+/) {
      bytes[process[2]] += substr($0, RSTART + 11, RLENGTH - 11); connections[process[2]]++
    }
    END { for (pid in bytes) printf "%s %.0f %d\n", pid, bytes[pid], connections[pid] }'
}

# subtract_counters EARLIER DIVISOR prints the scaled increase of each "KEY VALUE" line.
subtract_counters() { awk -v divisor="$2" 'NR == FNR { earlier[$1] = $2; next } { print ($2 - earlier[$1]) / divisor }' <(echo "$1") -; }

print_shards() {
  "$dedupvol" status --json | jq -c '{files: .file_count, contents: .content_count, problems: [.problems[].code],
    index_rows: ([.shards[] | select(.kind == "index").row_count] | add),
    shards: (.shards | group_by(.kind) | map({(.[0].kind): length}) | add), voters: ([.shards[].voters | length] | unique),
    replicas_per_node: ([.nodes[].replica_count] | [min, max]), leaders_per_node: ([.nodes[].leader_count] | [min, max])}'
}

print_backlog() { call_api /v1/fsck | jq -c --argjson second $SECONDS '{$second, links: .link_count} + (.problems | map_values(.count))'; }

# kill_index_leader BASELINE_SECONDS KILL_SECOND relies on the storm's baseline files, whose hashes
# begin with the same byte as the layer's.
kill_index_leader() {
  local sha256 host
  until sha256=$(call_api '/v1/files?prefix=bench/&limit=1' | grep -oE '[0-9a-f]{64}'); do sleep 0.01; done
  sleep "$1" "$2"
  host=$(call_api /v1/status | jq -r --arg sha256 "$sha256" '
    ([.shards[] | select(.kind == "index" and .start <= $sha256)] | last.leader) as $leader | .nodes[] | select(.id == $leader).host')
  kill -KILL "$(<"$directory/$host/pid")"
  echo "killed $host at second $2"
}

measure_storm() {
  start_cluster
  "$dedupvol" bench --duration "$1s" storm &
  local bench_pid=$!
  if (($# > 1)); then kill_index_leader $(($1 < 5 ? $1 : 5)) "$2"; fi
  wait $bench_pid
}

# create_shards COUNT ROWS needs --split-rows ROWS, and returns when no replica has moved for 20 s.
create_shards() {
  local previous current=
  for _ in $(seq 20); do # Thousands of splits at once would overload nodes that share their cores.
    "$dedupvol" bench --count $(($1 * $2 * 3 / 200)) --clients 4 --keep fill >/dev/null
    sleep $(($1 > 1000 ? 12 : 7))
  done
  until [[ $current == "${previous-none}" ]]; do
    sleep 20
    previous=$current current=$(call_api /v1/status | jq -c '[.shards[].voters]')
  done
  echo "shards balanced after $SECONDS s"
}

measure_idle() {
  local cpu traffic seconds=60
  start_cluster --split-rows 100
  if (($#)); then create_shards "$1" 100; fi
  sleep "${SETTLE_SECONDS:-240}"
  cpu=$(list_cpu_seconds) traffic=$(list_peer_traffic)
  sleep $seconds
  list_cpu_seconds | subtract_counters "$cpu" "${seconds}e-2" | summarize_values '% of a core'
  list_peer_traffic | subtract_counters "$traffic" $seconds | summarize_values 'bytes sent per second'
  list_peer_traffic | cut -d' ' -f3 | summarize_values 'peer connections'
  print_memory
  print_shards
}

measure_quiet() {
  local cpu
  start_cluster ${2:+--split-rows 1000}
  if (($# > 1)); then create_shards "$2" 1000; fi
  for seed in 1 2; do
    cpu=$(list_cpu_seconds)
    "$dedupvol" bench --rate 12 --size 512KiB --duration "$1s" --seed $seed ${CORPUS:+--corpus "$CORPUS"} --keep mixed
    list_cpu_seconds | subtract_counters "$cpu" "$1e-2" | summarize_values '% of a core'
  done
  print_memory
  print_shards
}

measure_pull() {
  local traffic size=$(($1 << 20)) start
  start_cluster
  traffic=$(list_peer_traffic)
  start=$SECONDS
  "$dedupvol" bench --size $size --clients "${2:-5000}" --keep pull
  if ((SECONDS - start >= 30)); then
    echo "peer connections close after 30 s and lose their counters; use a size below $1 MiB" >&2
    return 1
  fi
  list_peer_traffic | subtract_counters "$traffic" $size | summarize_values 'copies sent to peers'
}

measure_peak() {
  local cpu end_second
  start_cluster
  cpu=$(list_cpu_seconds) end_second=$((SECONDS + $1))
  "$dedupvol" bench --duration "$1s" --rate "${2:-5000}" peak &
  while ((SECONDS + 20 <= end_second)); do # An fsck under this load can take minutes.
    sleep 20
    print_backlog
  done
  wait $!
  list_cpu_seconds | subtract_counters "$cpu" "$1" | summarize_values cores
  print_memory
  print_shards
}

# time_list_pages PREFIX... prints the time of the first page under each prefix.
time_list_pages() {
  for prefix; do
    call_api "/v1/files?prefix=$prefix&limit=1000" -o /dev/null -w '%{time_total}e3\n'
  done | summarize_values 'list page ms'
}

# add_paths BUCKET COUNT PAUSE_SECONDS sets $pipelines to the 100 directories that it has filled.
add_paths() {
  local cpu root
  cpu=$(list_cpu_seconds)
  "$dedupvol" bench --bucket "$1" --count "$2" --keep fill
  sleep "$3"
  list_cpu_seconds | subtract_counters "$cpu" "$2e-6" | summarize_values 'CPU microseconds per path'
  print_shards
  print_memory
  ((!node_count)) || du -sm --exclude '*.log' "$directory"/node-*/data/*/ |
    awk -F'[\t/]' '{ sizes[$(NF - 1)] += $1 } END { for (name in sizes) print name, sizes[name], "MiB" }'
  root=$(call_api "/v1/files?prefix=$1/&limit=1" | grep -oE "$1/fill-[a-z0-9]+" | sed -n 1p)
  pipelines=("$root"/pipeline-{00..99}/)
  time_list_pages "${pipelines[@]}"
  for _ in 1 2 3; do "$dedupvol" bench --duration 5s --rate 1000 peak | grep -E 'save-(new|duplicate)'; done
}

measure_paths() {
  start_cluster
  add_paths baseline 200000 25 # Refs and blobs are confirmed within two epochs.
  add_paths bulk $(($1 - 200000)) 160 # Recorded results are pruned within 150 s.
  local start=$SECONDS
  printf '%s\n' "${pipelines[@]:0:${2:-90}}" | xargs -P 16 -n 1 "$dedupvol" rm -r --quiet --parallel 4
  echo "deleted ${2:-90}% in $((SECONDS - start)) s"
  for pause_seconds in 0 10 20 30 60 60; do
    sleep $pause_seconds
    time_list_pages bulk/{,,,,,,,,,} # The page starts before all deleted paths.
    print_shards
  done
}

# print_rates SECONDS FIELD DIVISOR UNIT INTERVAL prints the increase of a status counter per second and host.
print_rates() {
  while ((SECONDS < $1)); do
    "$dedupvol" status --json | jq -r "[now, .$2, ([.nodes[] | select(.liveness == \"alive\")] | length), (.shards | length), .repair_queued_count] | @tsv"
    sleep "$5"
  done | awk -v divisor="$3" -v unit="$4" 'NR == 1 { start = $1 }
    NR > 1 && $2 != value { printf "%.0f s: %.1f %s per host; %d hosts, %d shards, %d repairs queued\n", $1 - start, ($2 - value) / ($1 - time) / $3 / divisor, unit, $3, $4, $5 }
    { time = $1; value = $2 }'
}

measure_repair() { print_rates "$1" repair_copied_bytes 1e6 MB/s 1; }

case ${1:-} in
  storm | idle | quiet | pull | peak | paths | repair) "measure_$1" "${@:2}" ;;
  *) sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 2 ;;
esac
