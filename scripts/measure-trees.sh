#!/usr/bin/env bash
# Prints the cost of put -r, get -r, cp -r and rm -r on a new local cluster. It also runs with earlier releases.
#
#   measure-trees.sh DEDUPVOL
#
#   TREE         the directory to save (default: src of the Go toolchain)
#   NODES        default 12
#   LOAD_CPUS    the cores of the clients, such as 24-31; start the script under taskset with the others
#   BASE_PORT    default 11800
#   TMPDIR       holds the cluster and the downloads
#   SERVE_FLAGS  further flags of the nodes
#   SAVES_ONLY   if set, only put -r is measured
#
# The nodes' CPU time is counted until they are idle again, so it includes third replicas, refs and releases.
set -euo pipefail

dedupvol=$(realpath "$1")
tree=${TREE:-$(go env GOROOT)/src}
directory=$(mktemp -d)
file_count=$(find "$tree/" ! -type d | wc -l)
ticks_per_second=$(getconf CLK_TCK)
unset DEDUPVOL_TOKEN_FILE
trap '"$dedupvol" cluster down --dir "$directory/cluster" >/dev/null && chmod -R u+w "$directory" && rm -rf "$directory"' EXIT

get_node_ticks() { awk '{ ticks += $14 + $15 } END { print ticks }' "${stat_files[@]}"; }

# is_converged QUERY succeeds if the jq expression QUERY holds for the status of a healthy cluster.
is_converged() { "$dedupvol" status --json | jq --exit-status ".healthy and $1" >/dev/null; }

# wait_until_idle sets idle_start_ticks to the CPU time at the start of the first two idle seconds without queued repairs.
wait_until_idle() {
  for _ in $(seq 60); do
    idle_start_ticks=$(get_node_ticks)
    sleep 2
    if (($(get_node_ticks) - idle_start_ticks <= max_idle_ticks)) && is_converged '.repair_queued_count == 0'; then
      return
    fi
  done
  echo "the nodes are still busy after 120 s" >&2
  exit 1
}

# run_clients COUNT ARGUMENT... runs COUNT commands at once. "{}" in an argument is the number of the command.
run_clients() {
  seq "$1" | ${LOAD_CPUS:+taskset --cpu-list "$LOAD_CPUS"} xargs --max-procs "$1" -I{} "$dedupvol" "${@:2}"
}

# measure_row LABEL COUNT ARGUMENT...
measure_row() {
  local start_ticks times TIMEFORMAT='%R %U %S'
  start_ticks=$(get_node_ticks)
  times=$({ time run_clients "${@:2}" 2>&3; } 3>&2 2>&1)
  wait_until_idle
  awk -v label="$1" -v files=$(($2 * file_count)) -v ticks=$((idle_start_ticks - start_ticks)) -v rate="$ticks_per_second" '{
    printf "%-24s %8.2f %9.0f %14.3f %16.3f\n", label, $1, files / $1, 1000 * ticks / rate / files, 1000 * ($2 + $3) / files
  }' <<<"$times"
}

cd "$directory"
# shellcheck disable=SC2086
"$dedupvol" cluster up --dir cluster --nodes "${NODES:-12}" --base-port "${BASE_PORT:-11800}" -- ${SERVE_FLAGS:-} >/dev/null
# shellcheck source=/dev/null
source cluster/env
mapfile -t stat_files < <(sed 's|.*|/proc/&/stat|' cluster/node-*/pid)
max_idle_ticks=$((${#stat_files[@]} * 2 * ticks_per_second / 25)) # 4% of a core for each node
for _ in $(seq 120); do
  is_converged '.tolerated_host_failures == .expected_tolerated_host_failures' && break
  sleep 1
done
wait_until_idle
tar --create --directory "$tree" . | wc -c >/dev/null # fills the page cache

printf '%s files\n%-24s %8s %9s %14s %16s\n' "$file_count" '' seconds files/s 'node ms/file' 'client ms/file'
measure_row 'put -r, new' 1 put -r -q "$tree" trees/first
measure_row '8 put -r, duplicates' 8 put -r -q "$tree" 'trees/duplicate-{}'
[[ -z ${SAVES_ONLY:-} ]] || exit 0
measure_row '4 get -r' 4 get -r -q 'trees/duplicate-{}' 'download-{}'
diff --recursive --no-dereference "$tree" download-1
measure_row '4 get -r, again' 4 get -r -q 'trees/duplicate-{}' 'download-{}'
measure_row '4 cp -r' 4 cp -r -q trees/first 'trees/copy-{}'
measure_row '8 rm -r' 8 rm -r -q 'trees/duplicate-{}'
[ -z "$("$dedupvol" ls -r trees/duplicate-)" ]
