#!/usr/bin/env bash
# Compares a local cluster of 4 nodes that holds many paths with an empty one. See docs/performance.md.
#
#   full-store.sh DEDUPVOL...
#
# Each program gets both clusters, and the last one generates all load. In the "evicted" runs, the table files of the
# full cluster are dropped from the page cache five times a second, so that only --metadata-cache holds them.
#
#   PATH_COUNT    paths of the fill (12000000)
#   FILL_SECONDS  ends a fill early (1800)
#   RUN_COUNT     runs of each case (3)
#   BASE_PORT     the first port (12400)
#   TMPDIR        holds the clusters
#
# Requires jq.
set -euo pipefail

root=$(mktemp -d)
readonly root programs=("$@") client=${!#}

stop_clusters() {
  for directory in "$root"/*/; do "$client" cluster down --dir "$directory" >/dev/null; done
  rm -rf "$root"
}
trap stop_clusters EXIT

# select_cluster NAME points the client at a cluster.
select_cluster() { . "$root/$1/env"; }

# fill_cluster NUMBER
fill_cluster() {
  select_cluster "$1-full"
  local start=$SECONDS
  timeout "${FILL_SECONDS:-1800}" "$client" bench --bucket fill --clients 64 --count "${PATH_COUNT:-12000000}" --keep \
    fill >/dev/null || echo "the fill of ${programs[$1]} ended with status $?"
  echo "${programs[$1]}: $("$client" status --json | jq .file_count) paths in $((SECONDS - start)) s," \
    "$(du -sm --exclude '*.log' "$root/$1-full"/node-1/data/metadata | cut -f1) MiB of tables on one node"
}

# evict_tables DIRECTORY runs until the file $root/evicting is removed.
evict_tables() {
  while [[ -e $root/evicting ]]; do
    find "$1" -name '*.sst' | xargs -P 2 -I {} dd if={} iflag=nocache count=0 2>/dev/null || true # compactions remove files
    sleep 0.2
  done
}

# measure_cluster NUMBER empty|full LABEL SEED
measure_cluster() {
  select_cluster "$1-$2"
  {
    "$client" bench --json --keep --seed "$4" --rate 500 --size 512KiB --duration 10s mixed
    "$client" bench --json --keep --seed "$4" --size 1KiB --clients 512 --count 100000 small-duplicate
  } | jq -sr --arg name "${programs[$1]##*/} $3" '[.. | objects | select(.class)] as $rows
    | def select_rows($class): $rows | map(select(.class == $class));
    [$name, (select_rows("save-new", "save-duplicate", "read") | first.p99_ms),
      (select_rows("save") | last.requests_per_second | round), ($rows | map(.failures) | add)] | @tsv'
}

port=${BASE_PORT:-12400}
for number in "${!programs[@]}"; do
  for name in empty full; do
    "${programs[number]}" cluster up --dir "$root/$number-$name" --base-port $((port += 10)) >/dev/null
  done
  fill_cluster "$number" &
done
wait
sleep "${SETTLE_SECONDS:-30}"

echo "program, case, p99 of new saves, of duplicates, of reads, saves/s, failures"
for seed in $(seq 2 $((${RUN_COUNT:-3} + 1))); do
  for number in "${!programs[@]}"; do
    measure_cluster "$number" empty empty "$seed"
    measure_cluster "$number" full full "$seed"
  done
done
for seed in $(seq 101 $((${RUN_COUNT:-3} + 100))); do
  for number in "${!programs[@]}"; do
    touch "$root/evicting"
    evict_tables "$root/$number-full" &
    measure_cluster "$number" full evicted "$seed"
    rm "$root/evicting"
    wait
  done
done
