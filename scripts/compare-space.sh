#!/usr/bin/env bash
# Saves the files of CORPUS as three builds through S3, and prints each store's disk bytes per logical byte.
#
#   [BASE_PORT=PORT] compare-space.sh CORPUS [SYSTEM...]
#
# A SYSTEM is dedupvol-N, for N nodes, or a name of peers.sh. Files named *.log, such as write-ahead logs,
# have a bounded size and are not counted. Requires curl, jq and what peers.sh requires.
set -euo pipefail

repository=$(realpath "$(dirname "$0")/..")
readonly peers=$repository/scripts/peers.sh corpus=${1:?usage: compare-space.sh CORPUS [SYSTEM...]} build_count=3
shift
(($#)) || set -- dedupvol-4 dedupvol-8 dedupvol-24 garage seaweedfs minio-single
PATH=$repository/bin:$PATH
unset DEDUPVOL_TOKEN_FILE
export GARAGE_COMPRESSION_LEVEL=1

start_system() {
  local settings
  if [[ $system == dedupvol-* ]]; then
    dedupvol cluster up --dir "$directory" --nodes "${system#*-}" --base-port "${BASE_PORT:-11700}" >/dev/null
    # shellcheck source=/dev/null
    source "$directory/env"
    return
  fi
  "$peers" install >&2
  settings=$("$peers" start "$system" "$directory")
  eval "$settings"
  AWS_ENDPOINT_URL=${S3_ENDPOINTS%%,*}
}

stop_system() {
  if [[ $system == dedupvol-* ]]; then
    dedupvol cluster down --dir "$directory" >/dev/null
  else
    "$peers" stop "$system" "$directory"
  fi
  rm -rf "$directory"
}

# send_request BUILD_NUMBER FILE [CURL_OPTION...]
send_request() {
  local key
  key=$(jq --null-input --raw-output --arg path "$1/$2" '$path | split("/") | map(@uri) | join("/")')
  curl --silent --show-error --fail --noproxy '*' --config - --aws-sigv4 "aws:amz:$AWS_REGION:s3" \
    --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "${@:3}" "$AWS_ENDPOINT_URL/bench/$key" \
    <<<"user = $AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY"
}

wait_for_convergence() {
  local deadline=$((SECONDS + 600))
  until dedupvol fsck >/dev/null 2>&1; do
    ((SECONDS < deadline)) || dedupvol fsck
    sleep 5
  done
}

measure_system() {
  local build_number file logical_bytes=0 disk_bytes
  directory=$(mktemp -d "$repository/bin/space.XXXXXX")
  trap stop_system EXIT
  start_system
  for build_number in $(seq "$build_count"); do
    for file in "${files[@]}"; do
      send_request "$build_number" "$file" --upload-file "$corpus/$file" --output /dev/null
      logical_bytes=$((logical_bytes + $(stat --format %s "$corpus/$file")))
    done
  done
  [[ $system != dedupvol-* ]] || wait_for_convergence
  for file in "${files[@]}"; do
    send_request "$build_count" "$file" | cmp - "$corpus/$file"
  done
  disk_bytes=$(du --summarize --block-size=1 --exclude='*.log' "$directory" | cut -f1)
  echo "$system: $disk_bytes on disk, $logical_bytes logical, ratio $(jq --null-input "$disk_bytes / $logical_bytes")"
}

mapfile -t files < <(find "$corpus" -type f -printf '%P\n')
for system in "$@"; do (measure_system); done
