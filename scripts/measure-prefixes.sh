#!/usr/bin/env bash
# Times du, the trash and a quota's overshoot on the cluster that the environment names.
# Usage: scripts/measure-prefixes.sh DEDUPVOL [PATH_COUNT]
set -euo pipefail
dedupvol=$1
path_count=${2:-200000}

time_command() {
  local TIMEFORMAT="%R s: $*"
  time "$dedupvol" "$@" | tail -n 1
}

get_first_child() { "$dedupvol" du "$1" | sed -n '2s/.*"\(.*\)"/\1/p'; }

"$dedupvol" bench --keep --bucket usage --count "$path_count" fill
sleep "${SETTLE_SECONDS:-60}" # for splits and the queues of the fill
"$dedupvol" status --json | grep -c '"kind": "namespace"' | sed 's/$/ namespace shards/'
root=$(get_first_child usage/)
pipeline=$(get_first_child "$root")
for _ in 1 2 3; do
  for prefix in usage/ "$root" "$pipeline"; do
    time_command du "$prefix"
  done
done

time_command protect set usage/ --trash 1h
time_command rm -r --dry-run "$pipeline"
time_command rm -r "$pipeline"
time_command trash ls "$pipeline"
time_command trash restore -r "$pipeline"
time_command du "$pipeline"

for run in 1 2 3; do
  "$dedupvol" quota set "quota-$run/" "$((200 + 50 * run))MiB"
  # The saves beyond the quota fail, and with them the benchmark.
  timeout 8 "$dedupvol" bench --keep --bucket "quota-$run" --count 100000 small-duplicate >/dev/null 2>&1 || true
done
"$dedupvol" quota ls
