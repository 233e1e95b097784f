#!/usr/bin/env bash
# Starts four nodes, saves one directory tree as four concurrent builds, each through its own node,
# reads one back, and prints logical against physical bytes. It removes everything when it ends.
#
#   [BASE_PORT=PORT] demo.sh [DIRECTORY]    the default is the Go toolchain's directory
set -euo pipefail

repository=$(realpath "$(dirname "$0")/..")
source_directory=${1:-$(go env GOROOT)}
work_directory=$(mktemp -d "$repository/bin/demo.XXXXXX")
PATH=$repository/bin:$PATH
unset DEDUPVOL_TOKEN_FILE DEDUPVOL_PREFER_ZONE
trap 'dedupvol cluster down --dir "$work_directory/cluster" >/dev/null && rm -rf "$work_directory"' EXIT

echo "Starting four nodes"
dedupvol cluster up --dir "$work_directory/cluster" --nodes 4 --base-port "${BASE_PORT:-11500}" >/dev/null
# shellcheck source=/dev/null
source "$work_directory/cluster/env"
IFS=, read -ra endpoints <<<"$DEDUPVOL_ENDPOINTS"

printf '\nSaving %s as four concurrent builds\n' "$source_directory"
pids=()
for index in "${!endpoints[@]}"; do
  dedupvol --endpoints "${endpoints[index]}" put -r "$source_directory" "builds/$((index + 1))" &
  pids+=($!)
done
for pid in "${pids[@]}"; do wait "$pid"; done

printf '\nReading builds/1 through node 4\n'
dedupvol --endpoints "${endpoints[3]}" get -r builds/1 "$work_directory/copy"
diff --recursive --brief --no-dereference "$source_directory/" "$work_directory/copy/"
echo "the copy is identical to the source"

printf '\nWaiting for the surplus copies of racing uploads to be removed\n'
deadline=$((SECONDS + 600))
until report=$(dedupvol fsck 2>&1); do
  ((SECONDS < deadline)) || { echo "$report" >&2 && exit 1; }
  sleep 2
done
echo "fsck finds nothing missing and nothing surplus"

printf '\nCluster status\n'
dedupvol status
