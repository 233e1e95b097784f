#!/usr/bin/env bash
# Measures small saves and reads on separate hosts in three zones, while large files are encoded and while
# a host is destroyed and rebuilt. See docs/performance.md.
#
#   zones.sh host INDEX START_TIME ADDRESSES SYSTEM...   on the host at INDEX of ADDRESSES, as root
#   zones.sh client START_TIME ADDRESSES SYSTEM...       on one further machine
#   zones.sh report DIRECTORY...                         on the output directories of all machines
#
# ADDRESSES are separated by commas, and host INDEX is in zone INDEX mod 3. Each SYSTEM is the path of a
# dedupvol or minio binary, and gets one round on empty disks. Those named minio* or released* get no
# encoding phase. The machines follow one schedule from the Unix time START_TIME, so their clocks must
# agree within a second.
#
# DEDUPVOL_SECRET   the same on all machines (required)
# CLIENT_ADDRESS    the client's address (required on hosts)
# DATA_ROOT         a directory on the disk to measure (required on hosts)
# OUTPUT_DIRECTORY  gets a subdirectory for each round (.)
# DEDUPVOL          the binary that generates the load
# RATE              saves per second of each of the two load generators (23)
# FILES_PER_HOST    the number of 32 MiB files that each host uploads (4)
# ENCODING_SECONDS, REBUILD_SECONDS   the time allowed for these phases of the current build (65, 50)
#
# Requires ip, jq and vmstat.
set -euo pipefail

repository=$(realpath "$(dirname "$0")/..")
readonly dedupvol=${DEDUPVOL:-$repository/bin/dedupvol} client_port=7400 peer_port=7401
readonly setup_seconds=20 baseline_seconds=25 upload_seconds=15 outage_seconds=10 verification_seconds=12
export AWS_EC2_METADATA_DISABLED=true

sleep_until() { sleep "$(awk -v end="$1" -v now="$EPOCHREALTIME" 'BEGIN { print (end > now ? end - now : 0) }')"; }

is_minio() { [[ $(basename "$system") == minio* ]]; }

# plan_round START_TIME sets the time of each event.
plan_round() {
  local conversion_seconds=$upload_seconds rebuild_seconds
  case $(basename "$system") in
    minio*) rebuild_seconds=40 ;;
    released*) rebuild_seconds=15 ;;
    *) conversion_seconds=${ENCODING_SECONDS:-65} rebuild_seconds=${REBUILD_SECONDS:-50} ;;
  esac
  load_time=$(($1 + setup_seconds))
  upload_time=$((load_time + baseline_seconds))
  destruction_time=$((upload_time + conversion_seconds))
  replacement_time=$((destruction_time + outage_seconds))
  load_end_time=$((replacement_time + rebuild_seconds))
  end_time=$((load_end_time + verification_seconds))
}

# list_addresses FORMAT [EXCLUDED_INDEX] prints the formatted addresses, separated by commas.
list_addresses() {
  local index
  for index in "${!addresses[@]}"; do
    # shellcheck disable=SC2059
    [[ $index == "${2:-}" ]] || printf "$1\n" "${addresses[index]}"
  done | paste -sd,
}

start_server() {
  data_directory=$(mktemp -d "$DATA_ROOT/zones.XXXXXX")
  if is_minio; then
    local drive_urls
    IFS=, read -ra drive_urls <<<"$(list_addresses "http://%s:$client_port$DATA_ROOT/zones-drive")"
    mv -T "$data_directory" "$DATA_ROOT/zones-drive" # All hosts must know the path.
    data_directory=$DATA_ROOT/zones-drive
    MINIO_ROOT_USER=bench MINIO_ROOT_PASSWORD=$DEDUPVOL_SECRET MINIO_CI_CD=on \
      MINIO_UPDATE=off MINIO_CALLHOME_ENABLE=off MINIO_BROWSER=off \
      "$system" server --quiet --certs-dir certs --address ":$client_port" "${drive_urls[@]}" >>server.log 2>&1 &
  else
    "$system" serve --data "$data_directory" --host "host-$host_index" --zone "zone-$((host_index % 3))" \
      --listen "0.0.0.0:$client_port" --advertise-url "http://${addresses[host_index]}:$client_port" \
      --peer-listen "0.0.0.0:$peer_port" --advertise "${addresses[host_index]}:$peer_port" \
      --join "$(list_addresses "%s:$peer_port")" --allow-plain-http --dead-timeout "${outage_seconds}s" \
      >>server.log 2>&1 &
  fi
  server_pid=$!
}

# destroy_server LIST_FILE writes the modification time, size and inode of each large blob to LIST_FILE.
destroy_server() {
  kill -KILL "$server_pid" || echo "the server had exited" >&2
  wait "$server_pid" 2>/dev/null || true
  find "$data_directory" \( -path '*/files-*' -o -path '*/large/*' \) -size +2M -printf '%T@ %s %i\n' | sort -u >"$1"
  rm -rf "$data_directory"
}

# change_blackhole_routes add|del makes this host silent to the others, without a reset of any connection.
change_blackhole_routes() {
  local address
  for address in "${addresses[@]}" "$CLIENT_ADDRESS"; do
    ip route "$1" blackhole "$(getent ahostsv4 "$address" | awk 'NR == 1 { print $1 }')"
  done
}

export_credentials() {
  export AWS_ACCESS_KEY_ID=bench AWS_SECRET_ACCESS_KEY=$DEDUPVOL_SECRET DEDUPVOL_TOKEN DEDUPVOL_ENDPOINTS
  DEDUPVOL_ENDPOINTS=$(list_addresses "http://%s:$client_port")
  is_minio && return
  DEDUPVOL_TOKEN=$("$system" token recover --peer "${addresses[0]}:$peer_port")
  AWS_ACCESS_KEY_ID=${DEDUPVOL_TOKEN%.*} AWS_SECRET_ACCESS_KEY=${DEDUPVOL_TOKEN#*.}
}

# Prints the index of the host to destroy: that of the namespace leader, which every request needs.
select_destroyed_host() {
  is_minio && echo 0 && return
  "$system" status --json | tee status.json | jq -r '
    first(.shards[] | select(.kind == "namespace").leader) as $leader |
    .nodes[] | select(.id == $leader).host | ltrimstr("host-")' || true # The status may list a problem.
}

run_host_round() {
  local destroyed_index
  start_server
  vmstat -n -t 1 $((end_time - EPOCHSECONDS)) >vmstat.log &
  if ((host_index == 0)) && ! is_minio; then
    sleep 1
    "$system" init --peer "${addresses[0]}:$peer_port" >/dev/null
  fi
  sleep_until $((load_time - 5))
  export_credentials
  sleep_until $((load_time - 3))
  destroyed_index=$(select_destroyed_host)
  sleep_until $upload_time
  "$dedupvol" --endpoints "http://${addresses[host_index]}:$client_port" bench --s3 --bucket large --heap 0 \
    --clients 2 --count "${FILES_PER_HOST:-4}" --keep large-new >upload.log 2>&1 &
  if [[ $host_index == "$destroyed_index" ]]; then
    sleep_until $destruction_time
    trap 'change_blackhole_routes del' EXIT
    change_blackhole_routes add
    destroy_server destroyed-blobs
    sleep_until $replacement_time
    change_blackhole_routes del
    trap - EXIT
    start_server
  fi
  sleep_until $((end_time - 2))
  destroy_server final-blobs
}

# generate_load NAME ENDPOINTS [BENCH_FLAG...] checks every answer, and then reads all of its files back.
generate_load() {
  local exit_code=0
  timeout $((end_time - 2 - EPOCHSECONDS)) "$dedupvol" --endpoints "$2" bench "${@:3}" --bucket "$1" --heap 256MiB \
    --seed $RANDOM --rate "${RATE:-23}" --duration $((load_end_time - EPOCHSECONDS))s --keep \
    --request-log "$1.requests" peak >"$1.log" 2>&1 || exit_code=$?
  echo "exit code $exit_code" >>"$1.log"
}

run_client_round() {
  local surviving_endpoints
  echo "$load_time $upload_time $destruction_time $replacement_time $load_end_time" >schedule
  sleep_until $((load_time - 5))
  export_credentials
  "$dedupvol" bench --s3 --bucket large --heap 0 --count 1 small-new >/dev/null # This creates the bucket.
  sleep_until $((load_time - 3))
  surviving_endpoints=$(list_addresses "http://%s:$client_port" "$(select_destroyed_host)")
  # The S3 client never retries, so it gets the endpoints that an ideal load balancer would use.
  generate_load s3-first "$surviving_endpoints" --s3 &
  if is_minio; then
    generate_load s3-second "$surviving_endpoints" --s3 &
  else
    generate_load native "$DEDUPVOL_ENDPOINTS" &
    sleep_until $((destruction_time - 2))
    echo "$surviving_endpoints; the leader is host $(select_destroyed_host)" >leader.log
  fi
  wait
}

# run_rounds FUNCTION START_TIME ADDRESSES SYSTEM...
run_rounds() {
  local number=0 round_directory
  end_time=$2
  IFS=, read -ra addresses <<<"$3"
  for system in "${@:4}"; do
    system=$(realpath "$system")
    round_directory=${OUTPUT_DIRECTORY:-.}/$((++number))-$(basename "$system")
    mkdir -p "$round_directory"
    sleep_until "$end_time"
    plan_round "$end_time"
    (cd "$round_directory" && "$1") &
    wait $! || echo "round $number failed" >&2
  done
}

# read_outputs PATTERN prints the files of the current round from all machines.
read_outputs() { find "${output_directories[@]}" -path "*/$round/$1" -exec cat {} +; }

# summarize_phase NAME START_TIME END_TIME CLIENT_PREFIX... selects requests by their scheduled start.
summarize_phase() {
  local client class
  (($2 < $3)) || return 0
  for client in "${@:4}"; do
    printf '  %-14s %-6s' "$1" "${client:-all}"
    for class in save-new save-duplicate read; do
      read_outputs "$client*.requests" |
        awk -v start="$2" -v end="$3" -v class=$class '$1 >= start && $1 < end && $2 == class { print $3, $4 }' |
        sort -g | awk '{ values[NR] = $1; failure_count += $2 != "ok" }
          END { printf " | %5d %3d %5.0f %5.0f %5.0f", NR, failure_count,
            values[int((NR + 1) / 2)], values[int((NR * 99 + 99) / 100)], values[NR] }'
    done
    echo
  done
}

# find_write_interval START_TIME END_TIME MAX_SIZE prints the first and last write time of blobs, and their count.
find_write_interval() {
  read_outputs '*-blobs' | sort -g | awk -v start="$1" -v end="$2" -v max_size="$3" '
    $1 >= start && $1 < end && $2 < max_size { last = $1; if (!count++) first = $1 }
    END { printf "%.0f %.0f %d\n", (count ? first - 0.5 : start), (count ? last + 0.5 : start), count }'
}

report_round() {
  local first_time last_time blob_count lost_count clients=(s3)
  read -r load_time upload_time destruction_time replacement_time load_end_time < <(read_outputs schedule)
  echo "$round: count, failures, and p50, p99 and maximum in ms of new saves | duplicates | reads"
  summarize_phase before "$load_time" "$upload_time" ''
  if [[ $round != *-minio* ]]; then
    clients+=(native)
    read -r first_time last_time blob_count < <(find_write_interval "$upload_time" "$destruction_time" 3e7)
    echo "  $blob_count fragments were written in $((last_time - first_time)) s"
    summarize_phase encoding "$first_time" "$last_time" ''
  fi
  summarize_phase outage $((destruction_time - 1)) "$replacement_time" "${clients[@]}"
  read -r _ last_time blob_count < <(find_write_interval "$destruction_time" "$load_end_time" 1e9)
  # Beside fragments, a whole replica awaits its deletion and is not rebuilt.
  lost_count=$(read_outputs destroyed-blobs | awk '$2 < 3e7 { count++ } END { print (count ? count : NR) }')
  ((blob_count >= lost_count)) || last_time=$load_end_time
  echo "  $blob_count of $lost_count large blobs were rebuilt in $((last_time - replacement_time)) s"
  summarize_phase rebuild "$replacement_time" "$last_time" ''
  summarize_phase outage+rebuild $((destruction_time - 1)) "$last_time" "${clients[@]}"
  summarize_phase after "$last_time" "$load_end_time" ''
  { read_outputs 's3-*.log' && read_outputs native.log && read_outputs upload.log; } | grep -E '^(dedupvol|exit code)' |
    cut -c 1-150
}

print_report() {
  output_directories=("$@")
  for round in $(find "$@" -name schedule -printf '%h\n' | xargs -n 1 basename | sort -n); do
    report_round
  done
}

case ${1:-} in
  host) host_index=$2 && run_rounds run_host_round "${@:3}" ;;
  client) run_rounds run_client_round "${@:2}" ;;
  report) print_report "${@:2}" ;;
  *) sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 2 ;;
esac
