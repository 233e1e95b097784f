#!/usr/bin/env bash
# Runs the same workloads on dedupvol and on other S3 stores, alternately, and prints every run.
#
#   compare.sh ['WORKLOAD [BENCH_OPTION...]'...]
#   ROUNDS=5 SYSTEMS='native minio-single' compare.sh small-new 'mixed --rate 300'
#
# SYSTEMS    "native" and "s3" (dedupvol's two APIs) and the names of peers.sh
# ROUNDS     runs per system, each on an empty store; round N uses seed N
# DATA_ROOT  a directory on the disk to measure
# RESULTS    the file that receives one JSON line per run
# BASE_PORT  the first port of dedupvol
#
# Requires jq, and for other stores what peers.sh requires. Exits 1 if any request failed.
set -euo pipefail

repository=$(realpath "$(dirname "$0")/..")
readonly dedupvol=$repository/bin/dedupvol peers=$repository/scripts/peers.sh
readonly results=${RESULTS:-$repository/bin/compare.jsonl}
read -ra systems <<<"${SYSTEMS:-native s3 garage seaweedfs-sync minio-single seaweedfs}"
(($#)) || set -- 'small-new --count 10000' 'small-duplicate --count 10000' large-new large-duplicate read
data_directory='' exit_status=0

is_dedupvol() { [[ $system == native || $system == s3 ]]; }

# Starts $system and exports its endpoints and credentials.
start_system() {
  local settings
  data_directory=$(mktemp -d "${DATA_ROOT:-$repository/bin}/compare.XXXXXX")
  if is_dedupvol; then
    "$dedupvol" cluster up --dir "$data_directory" --base-port "${BASE_PORT:-11400}" >/dev/null
    settings=$(<"$data_directory/env")
  else
    "$peers" install >&2
    settings=$("$peers" start "$system" "$data_directory")
  fi
  set -a
  eval "${settings/S3_ENDPOINTS=/DEDUPVOL_ENDPOINTS=}"
  set +a
}

stop_system() {
  [[ -d $data_directory ]] || return 0
  if is_dedupvol; then
    "$dedupvol" cluster down --dir "$data_directory" >/dev/null
  else
    "$peers" stop "$system" "$data_directory"
  fi
  rm -rf "$data_directory"
  sync -f "$(dirname "$data_directory")" # The next system must not pay for this one's writeback.
}

print_table() {
  jq --slurp --raw-output '
    def join_runs(f): map(f | if type == "number" then (if . < 100 then (. * 10 | round) / 10 else round end) else . end) | join(" ");
    [.[] | . as $run | .rows[] | . + ($run | {arguments, system})]
    | group_by([.arguments, .class, .system])
    | [["workload", "class", "system", "requests/s", "MB/s", "p99 ms", "failures"]] + map([
        .[0].arguments, .[0].class, .[0].system,
        join_runs(.requests_per_second), join_runs(.megabytes_per_second), join_runs(.p99_ms), join_runs(.failures)])
    | (transpose | map(map(length) | max)) as $widths
    | .[] | [to_entries[] | .value + " " * ($widths[.key] + 1 - (.value | length))] | join("| ")' "$results"
}

unset DEDUPVOL_TOKEN_FILE
trap stop_system EXIT
: >"$results"
for round in $(seq "${ROUNDS:-3}"); do
  for system in "${systems[@]}"; do
    start_system
    options=(--json --keep --seed "$round")
    [[ $system == native ]] || options+=(--s3)
    for arguments in "$@"; do
      echo "round $round: $system: $arguments" >&2
      read -ra words <<<"$arguments"
      report=$("$dedupvol" bench "${options[@]}" "${words[@]}") || exit_status=1
      [[ -n $report ]] || report='{"rows": [{"class": "ABORTED", "failures": 1}]}'
      jq --compact-output --arg system "$system" --arg arguments "$arguments" \
        '{$system, $arguments} + .' <<<"$report" >>"$results"
    done
    stop_system
  done
done
print_table
exit "$exit_status"
