#!/usr/bin/env bash
# Prints the bytes on disk per distinct byte, after the mixed workload and after a random 90% of its
# paths are deleted. The default REQUEST_COUNT stores about 10 GB of distinct content.
#
#   [BASE_PORT=PORT] measure-space.sh [REQUEST_COUNT]    requires jq
#   CORPUS=DIR measure-space.sh                          saves the files of DIR instead
set -euo pipefail

repository=$(realpath "$(dirname "$0")/..")
directory=$(mktemp -d "$repository/bin/space.XXXXXX")
PATH=$repository/bin:$PATH
unset DEDUPVOL_TOKEN_FILE
trap 'dedupvol cluster down --dir "$directory" >/dev/null && rm -rf "$directory"' EXIT

measure_disk_bytes() { { du --summarize --block-size=1 "$@" "$directory" 2>/dev/null || true; } | cut -f1; }

# print_ratio LABEL: waits for convergence and for the end of compaction.
print_ratio() {
  local deadline=$((SECONDS + 600)) previous_bytes=0 disk_bytes
  until dedupvol fsck >/dev/null 2>&1; do
    ((SECONDS < deadline)) || dedupvol fsck
    sleep 2
  done
  while disk_bytes=$(measure_disk_bytes) && ((disk_bytes != previous_bytes)); do
    previous_bytes=$disk_bytes
    sleep 4
  done
  dedupvol status --json | jq --raw-output --arg name "$1" --argjson disk "$disk_bytes" \
    --argjson data "$(measure_disk_bytes --exclude='*.log')" \
    '"\($name): \(.file_count) files, \(.distinct_bytes) distinct, \(.physical_bytes) physical, \($disk) on disk, " +
     "ratio \($disk / .distinct_bytes), without write-ahead logs \($data / .distinct_bytes)"'
}

dedupvol cluster up --dir "$directory" --base-port "${BASE_PORT:-11600}" -- --reclaim-delay 0s >/dev/null
# shellcheck source=/dev/null
source "$directory/env"
if [[ -n ${CORPUS:-} ]]; then
  dedupvol put -r "$CORPUS" bench >/dev/null
else
  dedupvol bench --keep --count "${1:-480000}" mixed-capacity >/dev/null
fi
print_ratio saved
dedupvol ls -r --json bench/ | jq --raw-output .path | awk 'rand() < 0.9' | xargs --max-procs "$(nproc)" --max-args 1 dedupvol rm >/dev/null
print_ratio '90% deleted'
