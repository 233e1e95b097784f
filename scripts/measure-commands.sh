#!/usr/bin/env bash
# Times the file, search and backup commands for docs/command-timings.md, on new clusters in each of three runs.
#
#   [BASE_PORT=PORT] [COUNT=10000] measure-commands.sh DIRECTORY...
#
# Each DIRECTORY is saved, backed up and restored. COUNT is the number of images and of duplicate paths.
set -euo pipefail

repository=$(realpath "$(dirname "$0")/..")
readonly base_port=${BASE_PORT:-11800} count=${COUNT:-10000}
PATH=$repository/bin:$PATH
unset DEDUPVOL_TOKEN_FILE

# time_command LABEL ARGUMENT... prints LABEL and the seconds that dedupvol took.
time_command() {
  local TIMEFORMAT=$1$'\t%R'
  { time dedupvol "${@:2}" >/dev/null 2>&3; } 3>&2 2>&1
}

# shellcheck source=/dev/null
select_cluster() { source "$work_directory/$1/env"; }

measure_directory() {
  local name
  name=$(basename "$1")
  select_cluster source
  time_command "$name: put -r, new" put -q -r "$1" "$name/first"
  time_command "$name: put -r, duplicate" put -q -r "$1" "$name/second"
  time_command "$name: cp -r" cp -q -r "$name/first" "$name/third"
  time_command "$name: ls -r" ls -r "$name/first/"
  time_command "$name: get -r" get -q -r "$name/first" "$work_directory/downloaded/$name"
  time_command "$name: backup create" backup create -q --prefix "$name/" "$work_directory/backup-$name"
  time_command "$name: backup create, again" backup create -q --prefix "$name/" "$work_directory/backup-$name"
  time_command "$name: rm -r" rm -q -r "$name/first"
  select_cluster target
  time_command "$name: backup restore" backup restore -q "$work_directory/backup-$name"
  dedupvol get -q -r "$name/third" "$work_directory/restored/$name"
  diff -r --no-dereference "$1" "$work_directory/downloaded/$name" >&2
  diff -r --no-dereference "$1" "$work_directory/restored/$name" >&2
}

# send_requests reads lines of the form "URL_PATH BODY", and sends each as a PUT.
send_requests() {
  local url_path body
  while read -r url_path body; do
    printf 'next\nfail\nrequest = PUT\noutput = /dev/null\nuser = %s\nurl = %s\ndata = %s\n' \
      "${DEDUPVOL_TOKEN/./:}" "$AWS_ENDPOINT_URL$url_path" "$body"
    echo 'header = "Content-Type: application/vnd.oci.image.manifest.v1+json"'
  done | tail -n +2 | curl --no-progress-meter --parallel --fail-early --config -
}

measure_searches() {
  local digest config
  digest=sha256:$(printf '{}' | sha256sum | cut -d' ' -f1)
  config='{"mediaType":"application/vnd.oci.image.config.v1+json","size":2,"digest":"'$digest'"}'
  select_cluster source
  echo '/v1/files/shared/1 {}' | send_requests
  time_command 'find, 1 path' find --sha256 "$digest"
  seq -f '/v1/files/shared/%.0f {}' "$count" | send_requests
  time_command "find, $count paths" find --sha256 "$digest"
  (($(dedupvol find --sha256 "$digest" | wc -l) == count))
  curl --silent --show-error --fail --config - --request POST \
    "$AWS_ENDPOINT_URL/v2/app/blobs/uploads/?mount=$digest" <<<"user = ${DEDUPVOL_TOKEN/./:}"
  seq "$count" |
    sed 's|.*|/v2/app/manifests/v& {"schemaVersion":2,"config":'"$config"',"layers":[],"annotations":{"build":"&"}}|' |
    send_requests
  time_command "image ls, $count images" image ls app
  (($(dedupvol image ls --json app | wc -l) == count))
}

stop_clusters() {
  dedupvol cluster down --dir "$work_directory/source" >/dev/null
  dedupvol cluster down --dir "$work_directory/target" >/dev/null
  rm -rf "$work_directory"
}

measure_run() {
  local directory
  work_directory=$(mktemp -d "$repository/bin/commands.XXXXXX")
  trap stop_clusters EXIT
  dedupvol cluster up --dir "$work_directory/source" --base-port "$base_port" >/dev/null
  dedupvol cluster up --dir "$work_directory/target" --base-port $((base_port + 10)) >/dev/null
  for directory in "$@"; do measure_directory "$directory"; done
  measure_searches
}

for _ in 1 2 3; do (measure_run "$@"); done | sort -t $'\t' -k 1,1 -k 2,2n | paste - - - |
  awk -F '\t' '{ printf "%s: %s (%s-%s) s\n", $1, $4, $2, $6 }'
