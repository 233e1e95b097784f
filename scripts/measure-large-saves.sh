#!/usr/bin/env bash
# Measures large saves on one system, through each of its APIs. journal/inline-coding.md has the results.
#
#   measure-large-saves.sh SYSTEM CASE...
#   measure-large-saves.sh bin/dedupvol 'native large-new --size 47MB' 's3 large-duplicate' 'registry 47000000 40'
#
# SYSTEM is a dedupvol binary or a name of peers.sh, and runs as NODES (12) nodes. A CASE is "native" or "s3" and the
# arguments of `dedupvol bench`, or "registry BYTES COUNT [CLIENTS]", which pushes new layers as Docker does. Each prints MB/s,
# and for the servers the CPU time and the disk writes. Those omit conversions that start after the saves.
# "multipart BYTES COUNT [CLIENTS]" uploads through S3 as `aws s3 cp` does, in parts of 8 MiB, ten at a time.
# "chunked BYTES COUNT [CLIENTS]" pushes layers to the registry in chunks of 8 MiB. "end" is the mean time of an upload's last request.
# "repeated CASE" times a second upload of the files of such a CASE, after the parts of the first have been reclaimed.
# "cold-hash BYTES" evicts a file from the page cache, and prints the time of a save by its hash and the bytes that the nodes read.
# "window BYTES COUNT BENCH_ARGUMENT..." saves files beside that load, and prints how long each had only two replicas.
# "compressible DIRECTORY CASE" cuts the content of CASE from the files under DIRECTORY.
# "profile FILE SECONDS CASE" also writes the merged CPU profile of the nodes in the first SECONDS of CASE, which needs go.
#
# BENCH is the load generator's binary, DATA_ROOT a directory on the disk to measure, and BASE_PORT the first port.
# "repeated" needs RECLAIM_DELAY=0s.
# Requires curl, jq and openssl.
set -euo pipefail

scripts=$(realpath "$(dirname "$0")")
readonly system=$1 bench=${BENCH:-$scripts/../bin/dedupvol} base_port=${BASE_PORT:-11400} node_count=${NODES:-12}
directory=$(mktemp -d "${DATA_ROOT:-$scripts/../bin}/large-saves.XXXXXX")
server_pids=() urls=()

stop_system() {
  if [[ -f $system ]]; then
    { kill -KILL "${server_pids[@]}" && wait; } 2>/dev/null
  else
    "$scripts/peers.sh" stop "$system" "$directory"
  fi
  rm -rf "$directory"
}

start_dedupvol() {
  local first_peer=127.0.0.1:$((base_port + 1)) number port url
  local wait_options=(--silent --fail --noproxy '*' --retry 60 --retry-delay 1 --retry-connrefused --output /dev/null)
  openssl rand -hex 32 >"$directory/secret"
  for number in $(seq "$node_count"); do
    port=$((base_port + 2 * (number - 1)))
    "$system" serve --data "$directory/node-$number" --host "node-$number" --secret-file "$directory/secret" \
      --listen "127.0.0.1:$port" --peer-listen "127.0.0.1:$((port + 1))" --join "$first_peer" \
      ${RECLAIM_DELAY:+--reclaim-delay "$RECLAIM_DELAY" --epoch-interval 1s} &>"$directory/node-$number.log" &
    server_pids+=("$!") urls+=("http://127.0.0.1:$port")
  done
  curl "${wait_options[@]}" "${urls[0]}/-/healthy"
  DEDUPVOL_TOKEN=$("$system" init --secret-file "$directory/secret" --peer "$first_peer" 2>"$directory/init.log")
  for url in "${urls[@]}"; do curl "${wait_options[@]}" "$url/-/ready"; done
  export DEDUPVOL_TOKEN DEDUPVOL_ENDPOINTS="${urls[*]}" AWS_REGION=us-east-1
  export AWS_ACCESS_KEY_ID=${DEDUPVOL_TOKEN%%.*} AWS_SECRET_ACCESS_KEY=${DEDUPVOL_TOKEN#*.}
  sleep 5 # for the new voters
}

start_peer() {
  local settings
  settings=$(NODES=$node_count "$scripts/peers.sh" start "$system" "$directory")
  set -a
  eval "${settings/S3_ENDPOINTS=/DEDUPVOL_ENDPOINTS=}"
  set +a
  IFS=', ' read -ra urls <<<"$DEDUPVOL_ENDPOINTS"
  mapfile -t server_pids < <(cut -d' ' -f1 "$directory"/pids/*.pid)
}

run_bench() {
  local options=(--json --keep --heap 0)
  [[ $1 == native ]] || options+=(--s3)
  [[ -z ${corpus:-} ]] || options+=(--corpus "$corpus")
  [[ $* == *duplicate* ]] || options+=("${server_pids[@]/#/--server-pids=}")
  "$bench" bench "${options[@]}" "${@:2}" | jq --raw-output '
    def round_number: (. * 100 | round) / 100;
    (.rows | max_by(.count)) as $row | ($row.megabytes_per_second * $row.seconds) as $megabytes
    | "\($row.megabytes_per_second | round) MB/s, p50 \($row.p50_ms | round) ms" + ((.cost | values |
      ", \(.server_cpu_seconds * 1000 / $megabytes | round_number) ms/MB, \(.write_bytes / 1e6 / $megabytes | round_number) written") // "")'
}

# push_layer URL FILE sends the pieces FILE.* if they exist.
push_layer() {
  local options=(--silent --show-error --fail --noproxy '*' --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" --output /dev/null) location chunk
  local chunks=("$2".*)
  [[ -f ${chunks[0]} ]] || chunks=("$2")
  location=$(curl "${options[@]}" --request POST --write-out '%header{location}' "$1/v2/bench/blobs/uploads/")
  for chunk in "${chunks[@]}"; do
    location=$(curl "${options[@]}" --request PATCH --header 'Transfer-Encoding: chunked' --header Expect: --upload-file "$chunk" \
      --write-out '%header{location}' "$1$location")
  done
  curl "${options[@]}" --request PUT --url-query "digest=sha256:${2##*/}" --write-out '%{time_total}\n' "$1$location"
}

# upload_parts URL FILE
upload_parts() {
  local options=(--silent --show-error --fail --noproxy '*' --aws-sigv4 "aws:amz:$AWS_REGION:s3"
    --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" --header 'X-Amz-Content-Sha256: UNSIGNED-PAYLOAD')
  local url=$1/bench/${2##*/} upload_id part number=0 transfers=() parts
  upload_id=$(curl "${options[@]}" --request POST "$url?uploads=" | sed -nE 's|.*<UploadId>(.*)</UploadId>.*|\1|p')
  for part in "$2".*; do transfers+=(--upload-file "$part" "$url?partNumber=$((++number))&uploadId=$upload_id"); done
  parts=$(curl "${options[@]}" --no-progress-meter --parallel --parallel-immediate --parallel-max 10 --write-out '%{urlnum} %header{etag}\n' \
    "${transfers[@]}" | sort -n | awk '{printf "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", $1 + 1, $2}')
  curl "${options[@]}" --header 'Content-Type: application/xml' --data "<CompleteMultipartUpload>$parts</CompleteMultipartUpload>" \
    --write-out '\n%{time_total}\n' "$url?uploadId=$upload_id" | grep --after-context 9 '<CompleteMultipartUploadResult' | tail -n 1
}

# Prints the CPU ticks and the written bytes of the servers.
read_costs() {
  local paths=("${server_pids[@]/#//proc/}")
  awk '/^write_bytes/ {bytes += $2} NF > 15 {ticks += $14 + $15} END {printf "%d %.0f\n", ticks, bytes}' \
    "${paths[@]/%//stat}" "${paths[@]/%//io}"
}

# write_new_file PATH BYTES CORPUS renames the file to its SHA-256. With a CORPUS, its random start shifts all parts and blocks.
write_new_file() {
  if [[ $3 ]]; then
    { head -c $((16 + RANDOM)) /dev/urandom && tar --create --directory "$3" . 2>/dev/null; } | head -c "$2" >"$1"
  else
    head -c "$2" /dev/urandom >"$1"
  fi
  [[ $(stat --format %s "$1") == "$2" ]] || { echo "the corpus $3 has fewer than $2 bytes" >&2 && return 1; }
  mv "$1" "${1%/*}/$(openssl dgst -sha256 -r "$1" | cut -c -64)"
}

# time_uploads FUNCTION BYTES COUNT [CLIENTS] calls FUNCTION with a URL and a new file, whose name is its SHA-256.
# FUNCTION prints the seconds of its last request. With piece_size, the file is also split.
time_uploads() {
  local files index=0 file before start last_seconds pause
  files=$(mktemp -d "$directory/files.XXXXXX")
  export -f write_new_file push_layer upload_parts
  seq "$3" | xargs -P 16 -I {} bash -ec 'write_new_file "$@"' write "$files/{}" "$2" "${corpus:-}"
  local paths=("$files"/*)
  [[ -z ${piece_size:-} ]] || printf '%s\n' "${paths[@]}" | xargs -P 16 -I {} split --bytes "$piece_size" --suffix-length 4 {} {}.
  sync -f "$files"
  for pause in 0 ${repeat_pause:-}; do
    sleep "$pause"
    before=$(read_costs) start=$EPOCHREALTIME
    last_seconds=$(for file in "${paths[@]}"; do echo "${urls[(pause + index++) % ${#urls[@]}]} $file"; done |
      xargs -P "${4:-8}" -L 1 bash -o pipefail -ec '"$@"' upload "$1" | awk '{sum += $1} END {print sum / NR}')
  done
  echo "$before $(read_costs) $start $EPOCHREALTIME $last_seconds" | awk -v megabytes=$(($2 * $3 / 1000000)) '{
    printf "%d MB/s, %.2f ms/MB, %.2f written, end %.2f s\n",
      megabytes / ($6 - $5), ($3 - $1) * 10 / megabytes, ($4 - $2) / 1e6 / megabytes, $7}'
  rm -r "$files"
}

# Prints the bytes that the servers have read from files and sockets, cached or not.
count_read_bytes() {
  local paths=("${server_pids[@]/#//proc/}")
  awk '/^rchar/ {bytes += $2} END {printf "%.0f\n", bytes}' "${paths[@]/%//io}"
}

# time_cold_saves BYTES saves by hash through five nodes that have not seen the file.
time_cold_saves() {
  local options=(--silent --show-error --fail --noproxy '*' --oauth2-bearer "$DEDUPVOL_TOKEN" --request PUT) hash before url times=()
  hash=$(head -c "$1" /dev/urandom | curl "${options[@]}" --upload-file - "${urls[0]}/v1/files/cold/original" | jq -r .sha256)
  find "$directory"/node-*/blobs -type f -exec dd if={} iflag=nocache count=0 status=none \; 2>/dev/null || true # Uploads vanish.
  before=$(count_read_bytes)
  for url in "${urls[@]:1:5}"; do
    times+=("$(curl "${options[@]}" --header 'X-Checksum-Deploy: true' --header "X-Checksum-Sha256: $hash" --output /dev/null \
      --write-out '%{time_total}' "$url/v1/files/cold/$SRANDOM")")
  done
  echo "$(printf '%s\n' "${times[@]}" | awk '{printf "%.1f ", $1 * 1000}')ms, $((($(count_read_bytes) - before) / 5000)) kB read for each"
}

# time_third_replica URL BYTES: prints the milliseconds from the acknowledgement until more than two hosts are listed.
time_third_replica() {
  local options=(--silent --fail --noproxy '*' --oauth2-bearer "$DEDUPVOL_TOKEN") hash start
  hash=$(head -c "$2" /dev/urandom | curl "${options[@]}" --request PUT --data-binary @- "$1/v1/files/window/$SRANDOM" | jq -r .sha256)
  start=${EPOCHREALTIME/./}
  until [[ $(curl "${options[@]}" "$1/v1/storage/$hash") =~ replicas\([3-9]|rs\( ]]; do sleep 0.01; done
  echo $(((${EPOCHREALTIME/./} - start) / 1000))
}

# measure_window BYTES COUNT BENCH_ARGUMENT...
measure_window() {
  local load_pid index
  "$bench" bench --keep --heap 0 "${@:3}" >/dev/null &
  load_pid=$!
  sleep 2
  export -f time_third_replica
  for index in $(seq "$2"); do echo "${urls[index % ${#urls[@]}]} $1"; done | xargs -P 8 -L 1 bash -ec 'time_third_replica "$@"' probe |
    sort -n | awk '{times[NR] = $1} END {printf "%d files, p50 %d ms, p99 %d ms, max %d ms\n", NR, times[int(NR / 2)], times[int(NR * 0.99)], times[NR]}'
  kill -KILL "$load_pid" # This fails if the load has ended too early.
  wait "$load_pid" 2>/dev/null || true
}

# profile_case FILE SECONDS CASE...
profile_case() {
  curl --fail --no-progress-meter --noproxy '*' --parallel --parallel-immediate --oauth2-bearer "$DEDUPVOL_TOKEN" \
    --output "$directory/#1.pprof" \
    "http://127.0.0.1:[$base_port-${urls[-1]##*:}:2]/v1/debug/pprof/profile?seconds=$2" &
  local profiler_pid=$!
  run_case "${@:3}"
  wait "$profiler_pid"
  go tool pprof -proto -output "$1" "$directory"/*.pprof 2>/dev/null
}

run_case() {
  case $1 in
  registry) time_uploads push_layer "${@:2}" ;;
  chunked) piece_size=8M time_uploads push_layer "${@:2}" ;;
  multipart) piece_size=8M time_uploads upload_parts "${@:2}" ;;
  repeated) repeat_pause=11 run_case "${@:2}" ;;
  cold-hash) time_cold_saves "$2" ;;
  window) measure_window "${@:2}" ;;
  compressible) corpus=$2 run_case "${@:3}" ;;
  profile) profile_case "${@:2}" ;;
  *) run_bench "$@" ;;
  esac
}

trap stop_system EXIT
if [[ -f $system ]]; then start_dedupvol; else start_peer; fi
for arguments in "${@:2}"; do
  read -ra words <<<"$arguments"
  printf '%s: ' "$arguments"
  run_case "${words[@]}"
done
