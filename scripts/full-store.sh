#!/usr/bin/env bash
# Compares a local cluster of 4 nodes that holds many paths with an empty one. See docs/performance.md.
#
#   full-store.sh DEDUPVOL...
#
# Each program gets both clusters, and the last one generates all load. For the "evicted" runs, the full cluster
# restarts with small caches and a heap limit, and its table files are dropped from the page cache in a loop. The last
# lines compare each node's tables with its peak RSS in those runs.
#
#   PATH_COUNT    paths of the fill (12000000)
#   FILL_SECONDS  ends a fill early (1800)
#   RUN_COUNT     runs of each case (3)
#   LOAD_CPUS     the cores of the load generator, such as 24-31; start the script under taskset with the others
#   BASE_PORT     the first port (12400)
#   TMPDIR        holds the clusters
#
# Requires jq.
set -euo pipefail

root=$(mktemp -d)
readonly root programs=("$@") client=${!#}
read -ra bench <<<"${LOAD_CPUS:+taskset --cpu-list $LOAD_CPUS}"
bench+=("$client" bench --keep)

stop_clusters() {
  for directory in "$root"/*/; do "$client" cluster down --dir "$directory" >/dev/null; done
  rm -rf "$root"
}
trap stop_clusters EXIT

# select_cluster NAME points the client at a cluster.
select_cluster() { . "$root/$1/env"; }

# start_cluster NUMBER empty|full [SERVE_FLAG...]
start_cluster() {
  local port=$((${BASE_PORT:-12400} + 20 * $1))
  [[ $2 == empty ]] || ((port += 10))
  "${programs[$1]}" cluster up --dir "$root/$1-$2" --base-port "$port" -- "${@:3}" >/dev/null
}

# fill_cluster NUMBER
fill_cluster() {
  select_cluster "$1-full"
  local start=$SECONDS
  timeout "${FILL_SECONDS:-1800}" "${bench[@]}" --bucket fill --clients 64 --count "${PATH_COUNT:-12000000}" \
    fill >/dev/null || echo "the fill of ${programs[$1]} ended with status $?"
  echo "${programs[$1]}: $("$client" status --json | jq .file_count) paths in $((SECONDS - start)) s"
}

# print_memory NUMBER
print_memory() {
  for node in "$root/$1-full"/node-*; do
    echo "${programs[$1]##*/} ${node##*/}: $(du -sm --exclude '*.log' "$node/data/metadata" | cut -f1) MiB of tables," \
      "peak RSS $(awk '/VmHWM/ { print int($2 / 1024) }' "/proc/$(<"$node/pid")/status") MiB"
  done
}

# evict_tables DIRECTORY runs until the file $root/evicting is removed.
evict_tables() {
  [[ -z ${LOAD_CPUS:-} ]] || taskset --pid --cpu-list "$LOAD_CPUS" "$BASHPID" >/dev/null
  while [[ -e $root/evicting ]]; do
    find "$1" -name '*.sst' | xargs -P 2 -I {} dd if={} iflag=nocache count=0 2>/dev/null || true # compactions remove files
    sleep 0.2
  done
}

# measure_cluster NUMBER empty|full LABEL SEED
measure_cluster() {
  select_cluster "$1-$2"
  {
    "${bench[@]}" --json --seed "$4" --rate 500 --size 512KiB --duration 10s mixed
    "${bench[@]}" --json --seed "$4" --size 1KiB --clients 512 --count 100000 small-duplicate
  } | jq -sr --arg name "${programs[$1]##*/} $3" '[.. | objects | select(.class)] as $rows
    | def select_rows($class): $rows | map(select(.class == $class));
    [$name, (select_rows("save-new", "save-duplicate", "read") | first.p99_ms),
      (select_rows("save") | last.requests_per_second | round), ($rows | map(.failures) | add)] | @tsv'
}

for number in "${!programs[@]}"; do
  start_cluster "$number" empty
  start_cluster "$number" full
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
for number in "${!programs[@]}"; do
  print_memory "$number"
  "$client" cluster down --dir "$root/$number-full" >/dev/null
  GOMEMLIMIT=340MiB start_cluster "$number" full --metadata-cache 160MiB --content-cache 16MiB
done
sleep "${SETTLE_SECONDS:-30}"
for seed in $(seq 101 $((${RUN_COUNT:-3} + 100))); do
  for number in "${!programs[@]}"; do
    measure_cluster "$number" empty empty "$seed"
    touch "$root/evicting"
    evict_tables "$root/$number-full" &
    measure_cluster "$number" full evicted "$seed"
    rm "$root/evicting"
    wait
  done
done
for number in "${!programs[@]}"; do print_memory "$number"; done
