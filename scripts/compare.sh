#!/usr/bin/env bash
# Runs the same workloads on dedupvol and on other S3 stores, alternately, and prints every run.
#
#   compare.sh ['WORKLOAD [BENCH_OPTION...]'...]
#   ROUNDS=5 SYSTEMS='native minio-single' compare.sh small-new 'mixed --rate 300'
#   SYSTEMS='s3-https s3-https@old/bin/dedupvol' compare.sh cron headline
#
# SYSTEMS    "native" and "s3" (dedupvol's two APIs) and the names of peers.sh. After an API,
#            "-https" selects TLS, and "@PATH" another server binary under the same load generator.
# NODES      the number of nodes of each system; the default is 4
# LOAD_CPUS  the cores of the load generator, such as 24-31; start the script under taskset with the others
# ROUNDS     runs per system, each on an empty store; round N uses seed N
# COSTS      a pattern for the workloads whose CPU time and writes are measured, which takes up to 20 s each
# DATA_ROOT  a directory on the disk to measure
# RESULTS    the file that receives one JSON line per run
# BASE_PORT  the first port of dedupvol
#
# For headline, the requests/s column holds the highest rate that passed.
# Requires curl, jq and openssl, and for other stores what peers.sh requires. Exits 1 if any request failed.
set -euo pipefail

repository=$(realpath "$(dirname "$0")/..")
readonly dedupvol=$repository/bin/dedupvol peers=$repository/scripts/peers.sh
readonly results=${RESULTS:-$repository/bin/compare.jsonl} base_port=${BASE_PORT:-11400}
read -ra systems <<<"${SYSTEMS:-native s3 garage seaweedfs-sync minio-single seaweedfs}"
(($#)) || set -- 'small-new --count 10000' 'small-duplicate --count 10000' large-new large-duplicate read
data_directory='' exit_status=0 server_pids=()

is_dedupvol() { [[ $system =~ ^(native|s3)(-https)?(@|$) ]]; }

# Starts the nodes. `cluster up` would serve neither TLS nor another binary.
start_dedupvol() {
  local server=$dedupvol scheme=http options=() curl_options=() urls=() number port url
  [[ $system != *@* ]] || server=${system#*@}
  if [[ ${system%%@*} == *-https ]]; then
    export DEDUPVOL_CA_FILE=$data_directory/certificate.pem
    openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=compare \
      -addext subjectAltName=IP:127.0.0.1 -keyout "$data_directory/key.pem" -out "$DEDUPVOL_CA_FILE" 2>/dev/null
    scheme=https curl_options=(--cacert "$DEDUPVOL_CA_FILE")
    options=(--tls-cert "$DEDUPVOL_CA_FILE" --tls-key "$data_directory/key.pem")
  fi
  local secret_file=$data_directory/secret first_peer=127.0.0.1:$((base_port + 1))
  openssl rand -hex 32 >"$secret_file"
  for number in $(seq "${NODES:-4}"); do
    port=$((base_port + 2 * (number - 1)))
    "$server" serve --data "$data_directory/node-$number" --host "node-$number" --secret-file "$secret_file" \
      --listen "127.0.0.1:$port" --peer-listen "127.0.0.1:$((port + 1))" --join "$first_peer" "${options[@]}" \
      &>"$data_directory/node-$number.log" &
    server_pids+=("$!") urls+=("$scheme://127.0.0.1:$port")
  done
  curl_options+=(--silent --fail --noproxy '*' --retry 60 --retry-delay 1 --retry-connrefused --output /dev/null)
  curl "${curl_options[@]}" "${urls[0]}/-/healthy" || exit_with_logs
  DEDUPVOL_TOKEN=$("$server" init --secret-file "$secret_file" --peer "$first_peer" 2>"$data_directory/init.log") ||
    exit_with_logs
  for url in "${urls[@]}"; do curl "${curl_options[@]}" "$url/-/ready" || exit_with_logs; done
  ((${#urls[@]} <= 4)) || sleep 20 # for the new voters and shards of a larger cluster
  export DEDUPVOL_TOKEN DEDUPVOL_ENDPOINTS="${urls[*]}" AWS_REGION=us-east-1
  export AWS_ACCESS_KEY_ID=${DEDUPVOL_TOKEN%%.*} AWS_SECRET_ACCESS_KEY=${DEDUPVOL_TOKEN#*.}
}

exit_with_logs() {
  echo "compare.sh: $system did not become ready" >&2
  tail -n 5 "$data_directory"/*.log >&2
  exit 1
}

# Starts $system and exports its endpoints and credentials.
start_system() {
  local settings
  data_directory=$(mktemp -d "${DATA_ROOT:-$repository/bin}/compare.XXXXXX")
  unset DEDUPVOL_CA_FILE
  if is_dedupvol; then
    start_dedupvol
    return
  fi
  "$peers" install >&2
  settings=$("$peers" start "$system" "$data_directory")
  set -a
  eval "${settings/S3_ENDPOINTS=/DEDUPVOL_ENDPOINTS=}"
  set +a
}

stop_system() {
  [[ -d $data_directory ]] || return 0
  if is_dedupvol; then
    kill "${server_pids[@]}" || true
    wait
    server_pids=()
  else
    "$peers" stop "$system" "$data_directory"
  fi
  rm -rf "$data_directory"
  sync -f "$(dirname "$data_directory")" # The next system must not pay for this one's writeback.
}

print_tables() {
  jq --slurp --raw-output '
    def round_number: if . < 10 then (. * 100 | round) / 100 elif . < 100 then (. * 10 | round) / 10 else round end;
    def join_runs(f): map(f // "-" | if type == "number" then round_number else . end) | join(" ");
    def join_costs(f): join_runs(.cost | values | f / .requests);
    def format_table: (transpose | map(map(length) | max)) as $widths
      | .[] | [to_entries[] | .value + " " * ($widths[.key] + 1 - (.value | length))] | join("| ");
    ([.[] | . as $run | .rows[] | . + ($run | {arguments, system})] | group_by([.arguments, .class, .system])
      | [["workload", "class", "system", "requests/s", "MB/s", "p50 ms", "p99 ms", "failures"]] + map([
          .[0].arguments, .[0].class, .[0].system, join_runs(.max_rate // .requests_per_second),
          join_runs(.megabytes_per_second), join_runs(.p50_ms), join_runs(.p99_ms), join_runs(.failures)])
      | format_table),
    "\nStart lag, and cost per request:",
    (map(select(.cost or .start_lag_p99_ms)) | group_by([.arguments, .system])
      | [["workload", "system", "lag p99 ms", "generator CPU ms", "server CPU ms", "write_bytes kB", "device kB"]] + map([
          .[0].arguments, .[0].system, join_runs(.start_lag_p99_ms),
          join_costs(.generator_cpu_seconds * 1000), join_costs(.server_cpu_seconds * 1000),
          join_costs(.write_bytes / 1000), join_costs(.device_bytes / 1000)])
      | format_table)' "$results"
}

unset DEDUPVOL_TOKEN_FILE
trap stop_system EXIT
: >"$results"
for round in $(seq "${ROUNDS:-3}"); do
  for system in "${systems[@]}"; do
    start_system
    options=(--json --keep --seed "$round")
    [[ $system == native* ]] || options+=(--s3)
    for arguments in "$@"; do
      echo "round $round: $system: $arguments" >&2
      read -ra words <<<"$arguments"
      [[ ! $arguments =~ ${COSTS:-.} ]] || words+=("${server_pids[@]/#/--server-pids=}")
      report=$(${LOAD_CPUS:+taskset --cpu-list "$LOAD_CPUS"} "$dedupvol" bench "${options[@]}" "${words[@]}") || exit_status=1
      [[ -n $report ]] || report='{"rows": [{"class": "ABORTED", "failures": 1}]}'
      jq --compact-output --arg system "$system" --arg arguments "$arguments" \
        '{$system, $arguments} + .' <<<"$report" >>"$results"
    done
    stop_system
  done
done
print_tables
exit "$exit_status"
