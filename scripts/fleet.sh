#!/usr/bin/env bash
# Runs one machine's share of a large cluster: its nodes, and the phases of a load. Run each command on all machines
# at once. docs/internals/benchmarking.md has the commands of a full-size run.
#
#   fleet.sh start FIRST COUNT [SERVE_FLAG...]     starts COUNT nodes from number FIRST on, and waits until they are ready
#   fleet.sh phase NAME SECONDS WORKLOAD [FLAG...] runs dedupvol bench, and writes NAME.json and NAME.log-counts
#   fleet.sh status                                prints a summary of the cluster
#   fleet.sh kill                                  kills the nodes, and keeps their data
#   fleet.sh report NAME DIRECTORY...              merges a phase from the machines' output directories
#
# MACHINES          the addresses of all machines, separated by commas
# MACHINE_INDEX     this machine's index in them. Machine 0 creates the cluster.
# DEDUPVOL_SECRET   the cluster secret
# DATA_ROOT         a directory on the disk to measure
# OUTPUT_DIRECTORY  the directory of the results (DATA_ROOT)
# LEDGER            a file that records the acknowledged requests of all phases, for the workload fleet-verify (none)
# DEDUPVOL          the binary of the nodes
# BENCH             the binary of the load generator (DEDUPVOL)
# BASE_PORT         the port of the round trip probes (12000). Each node takes two of the following ones.
# LISTEN_HOST       the address on which this machine listens for the others (its own in MACHINES)
# ZONE_SIZE         the number of hosts in a zone; the default is one zone. Each node is a host.
# NODE_CPUS         CPU lists for taskset, separated by spaces, which the nodes take in turn
# NODE_GOMAXPROCS   the GOMAXPROCS of a node (2)
#
# Requires curl and jq.
set -euo pipefail
shopt -s nullglob

repository=$(realpath "$(dirname "$0")/..")
readonly dedupvol=${DEDUPVOL:-$repository/bin/dedupvol} base_port=${BASE_PORT:-12000}
readonly bench=${BENCH:-$dedupvol}

read_settings() {
  IFS=, read -ra machines <<<"${MACHINES:?}"
  readonly machines machine_index=${MACHINE_INDEX:?} data=${DATA_ROOT:?} output=${OUTPUT_DIRECTORY:-$DATA_ROOT}
  readonly own_address=${machines[machine_index]}
  readonly listen_host=${LISTEN_HOST:-$own_address}
  mkdir -p "$data" "$output"
}

join_words() { local IFS=,; echo "$*"; }
get_url() { echo "http://127.0.0.1:$((base_port + 1 + 2 * $1))"; }
get_peer_port() { echo $((base_port + 2 + 2 * $1)); }

# list_running_nodes prints the number and the process ID of each node. The ID in a file may have been reused.
list_running_nodes() {
  local path
  for path in "$data"/*.pid; do
    if grep -qsFzx "${path%.pid}" "/proc/$(<"$path")/cmdline"; then echo "$(basename "$path" .pid) $(<"$path")"; fi
  done
}

start_nodes() {
  local first=$1 count=$2 number seeds=("${machines[@]:0:3}") cpu_lists urls=() start=$EPOCHREALTIME
  read -ra cpu_lists <<<"${NODE_CPUS:-$(taskset -pc $$ | sed 's/.* //')}"
  for ((number = first; number < first + count; number++)); do
    GOMAXPROCS=${NODE_GOMAXPROCS:-2} setsid taskset -c "${cpu_lists[number % ${#cpu_lists[@]}]}" "$dedupvol" serve \
      --data "$data/$number" --host "h$machine_index-$number" \
      --zone "z$(((machine_index * count + number - first) / ${ZONE_SIZE:-1000000}))" \
      --listen "127.0.0.1:$((base_port + 1 + 2 * number))" \
      --peer-listen "$listen_host:$(get_peer_port $number)" --advertise "$own_address:$(get_peer_port $number)" \
      --join "$(join_words "${seeds[@]/%/:$(get_peer_port 0)}")" --access-log "$data/$number.access" "${@:3}" \
      </dev/null >>"$data/$number.log" 2>&1 &
    echo $! >"$data/$number.pid"
    urls+=("$(get_url $number)/-/ready")
  done
  if [[ $machine_index == 0 && ! -s $data/token ]]; then
    retry_command "$dedupvol" init --peer "$own_address:$(get_peer_port 0)" >/dev/null
  fi
  for url in "${urls[@]}"; do retry_command curl -fsS --max-time 5 -o /dev/null "$url"; done
  awk -v start="$start" -v end="$EPOCHREALTIME" -v count="$count" \
    'BEGIN { printf "%d nodes were ready after %.1f s\n", count, end - start }'
  [[ -s $data/token ]] ||
    (umask 077 && retry_command "$dedupvol" token recover --peer "$own_address:$(get_peer_port "$first")" >"$data/token" &&
      sync "$data/token")
}

# retry_command repeats its arguments for up to 150 s, and prints the errors of the last attempt only.
retry_command() {
  local deadline=$((SECONDS + 150))
  until "$@" 2>/dev/null; do
    if ((SECONDS >= deadline)); then "$@" && return || return; fi
    sleep 0.2
  done
}

kill_nodes() {
  local pid pids
  pids=$(list_running_nodes | cut -d' ' -f2)
  for pid in $pids; do kill -KILL "$pid"; done
  for pid in $pids; do # A process holds its ports until its last thread has ended.
    while grep -qs 'State:.[RSD]' "/proc/$pid"/task/*/status /dev/null; do sleep 0.05; done
  done
  rm -f "$data"/*.pid
}

connect_client() {
  local number urls=()
  for number in $(list_running_nodes | cut -d' ' -f1); do urls+=("$(get_url "$number")"); done
  DEDUPVOL_TOKEN=$(<"$data/token") DEDUPVOL_ENDPOINTS=$(join_words "${urls[@]}")
  export DEDUPVOL_TOKEN DEDUPVOL_ENDPOINTS
}

# agree_on_start NAME prints a time that machine 0 has saved in the cluster, once all machines have arrived.
agree_on_start() {
  if ((${#machines[@]} == 1)); then echo $((EPOCHSECONDS + 1)) && return; fi
  "$bench" put --quiet - "arrived/$1/$machine_index" </dev/null >&2
  if ((machine_index == 0)); then
    retry_command check_arrivals "$1" && "$bench" rm -r --quiet "arrived/$1/" >&2
    echo $((EPOCHSECONDS + 6)) | "$bench" put --quiet - "start/$1" >&2
  fi
  retry_command read_start_time "$1"
}

check_arrivals() {
  local count
  count=$("$bench" ls "arrived/$1/" | wc -l)
  ((count >= ${#machines[@]})) || { echo "$count of ${#machines[@]} machines have arrived at phase $1" >&2 && return 1; }
}

# read_start_time NAME fails for the time of an earlier phase with that name.
read_start_time() {
  local start_time
  start_time=$("$bench" get --quiet "start/$1" -) || return
  ((start_time >= EPOCHSECONDS)) || { echo "the start time $start_time of phase $1 has passed" >&2 && return 1; }
  echo "$start_time"
}

count_log_messages() { cat "$data"/*.log | { grep -aoE 'msg="[^"]*"|msg=\S+|^(panic|fatal error):.*' || true; } | sort | uniq -c; }

# sum_counts reads the output of uniq -c, in which a count may be negative.
sum_counts() { awk '{ count = $1; $1 = ""; sums[$0] += count } END { for (key in sums) if (sums[key]) print sums[key] key }' | sort -rn; }

run_phase() {
  local name=$1 seconds=$2 workload=$3 start_time earlier_counts status=0 pids
  connect_client
  mapfile -t pids < <(list_running_nodes | cut -d' ' -f2)
  start_time=$(agree_on_start "$name")
  earlier_counts=$(count_log_messages | sed -E 's/^ */-/')
  truncate --size 0 "$data"/*.access
  "$bench" bench --retry-timeout 30s --json --keep --heap 128MiB --seed $SRANDOM --content-key fleet \
    --start-time "$start_time" --duration "${seconds}s" --warmup "$((seconds / 5))s" \
    --server-pids "$(join_words "${pids[@]}")" --access-logs "$(join_words "$data"/*.access)" \
    --ledger "${LEDGER:-}" --floor-directory "$data" --floor-listen "$listen_host:$base_port" \
    --floor-peers "$(join_words "${machines[@]/%/:$base_port}")" "${@:4}" "$workload" >"$output/$name.json" || status=$?
  { echo "$earlier_counts" && count_log_messages; } | sum_counts >"$output/$name.log-counts"
  return $status
}

print_status() {
  connect_client
  { "$dedupvol" status --json || true; } | jq -c 'def spread: sort | [first, .[length / 2 | floor], last];
    {healthy, files: .file_count, nodes: (.nodes | group_by(.liveness) | map({(.[0].liveness): length}) | add),
    shards: (.shards | group_by(.kind) | map({(.[0].kind): length}) | add),
    replicas_per_node: ([.nodes[].replica_count // 0] | spread), leaders_per_node: ([.nodes[].leader_count // 0] | spread),
    problems: ([.problems[].code] | unique)}'
}

print_report() {
  local name=$1 directories=("${@:2}") status=0
  "$bench" bench --merge "${directories[@]/%//$name.json}" || status=$?
  echo "  log lines: $(cat "${directories[@]/%//$name.log-counts}" | sum_counts | sed -n 's/msg=//; 1,8p' | paste -sd, | sed 's/,/, /g')"
  return $status
}

case ${1:-}/$# in
  start/[3-9] | start/??) read_settings && start_nodes "${@:2}" ;;
  phase/[4-9] | phase/??) read_settings && run_phase "${@:2}" ;;
  status/1) read_settings && print_status ;;
  kill/1) read_settings && kill_nodes ;;
  report/[3-9] | report/??*) print_report "${@:2}" ;;
  *) sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 2 ;;
esac
