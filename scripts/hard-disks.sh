#!/bin/bash
# Measures $NODES local nodes that each have one --disk: XFS on a loop device in memory, limited to
# 150 requests and 150 MB per second. docs/reference/configuration.md has the results.
#
# Usage: hard-disks.sh [DEDUPVOL...]
#
# Several binaries alternate in the read measurements. The script needs root, mkfs.xfs, the blkio
# controller of cgroup v1 and 24 GiB of memory. It drops the page cache of the blob files.
set -euo pipefail

binaries=("${@:-dedupvol}")
dedupvol=${binaries[0]}
node_count=${NODES:-3}
run_count=${RUNS:-3}
file_bytes=$((${FILE_MIB:-128} << 20))
base_port=${BASE_PORT:-7400}
work=$(mktemp -d)
cgroup=/sys/fs/cgroup/blkio$(awk -F: '$2 == "blkio" {print $3}' /proc/self/cgroup)/hard-disks-$$
devices=()

clean_up() {
  "$dedupvol" cluster down --dir "$work/disks" || true
  "$dedupvol" cluster down --dir "$work/plain" || true
  umount "$work"/disks/node-*/disk-1
  losetup --detach "${devices[@]}"
  umount --lazy "$work/images"
  rmdir "$cgroup"
  rm -rf "$work"
}

create_disks() {
  mkdir "$cgroup" "$work/images"
  mount -t tmpfs -o size=24g tmpfs "$work/images"
  for node in $(seq "$node_count"); do
    truncate --size 8G "$work/images/$node"
    device=$(losetup --find --show "$work/images/$node")
    devices+=("$device")
    mkfs.xfs -q "$device"
    blockdev --setra "${READAHEAD_SECTORS:-256}" "$device"
    mkdir -p "$work/disks/node-$node/disk-1"
    mount -o noatime "$device" "$work/disks/node-$node/disk-1"
    number=$(< "/sys/block/${device#/dev/}/dev")
    for direction in read write; do
      echo "$number 150" > "$cgroup/blkio.throttle.${direction}_iops_device"
      echo "$number 150000000" > "$cgroup/blkio.throttle.${direction}_bps_device"
    done
  done
}

# start_cluster BINARY NAME [FLAG...] starts a cluster within the limits, and selects it.
start_cluster() {
  (
    echo "$BASHPID" > "$cgroup/cgroup.procs"
    "$1" cluster up --dir "$work/$2" --nodes "$node_count" "${@:3}" \
      -- --content-cache 0 --epoch-interval 1s --reclaim-delay 0s
  ) > /dev/null
  source "$work/$2/env"
}

get_url() { echo "http://127.0.0.1:$((base_port + 2 * ($1 - 1)))/v1/files/$2"; }

send_request() { curl --silent --show-error --fail --header "Authorization: Bearer $DEDUPVOL_TOKEN" "$@"; }

# save_file NODE saves random bytes under their SHA-256.
save_file() {
  local file
  file=$(mktemp -p "$work/images")
  head --bytes "$file_bytes" /dev/urandom > "$file"
  send_request --upload-file "$file" "$(get_url "$1" "$(sha256sum < "$file" | cut -c1-64)")" > /dev/null
  rm "$file"
}

list_hashes() { find "$work/disks/node-$1/disk-1"/files-* -type f -printf '%f\n' | cut -c1-64 | sort; }

# sum_statistic FIELD adds up one field of /sys/block/*/stat over the disks.
sum_statistic() {
  for device in "${devices[@]}"; do cat "/sys/block/${device#/dev/}/stat"; done | awk "{sum += \$$1} END {print sum}"
}

# measure_reads LABEL ENDPOINT_COUNT HASH... reads all files at once from a cold cache, through that many nodes.
# The nodes verify each block against its hash, and abort a response that fails.
measure_reads() {
  local label=$1 endpoint_count=$2 pids=() requests sectors start
  shift 2
  find "$work"/disks/node-*/disk-1/files-* -type f -exec dd if={} iflag=nocache count=0 status=none \;
  requests=$(sum_statistic 1) sectors=$(sum_statistic 3) start=${EPOCHREALTIME/./}
  for hash; do
    send_request --output /dev/null "$(get_url $((${#pids[@]} % endpoint_count + 1)) "$hash")" &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do wait "$pid"; done
  local microseconds=$((${EPOCHREALTIME/./} - start))
  requests=$(($(sum_statistic 1) - requests)) sectors=$(($(sum_statistic 3) - sectors))
  echo "$label: $# reads, $(($# * file_bytes / microseconds)) MB/s;" \
    "the disks read $((100 * sectors * 512 / ($# * file_bytes)))% of that, $((sectors / 2 / requests)) KiB per request"
}

# measure_saves LABEL CLUSTER [FLAG...] uses a constant mean rate. The bursts of `mixed` would determine the p99.
measure_saves() {
  local read_sectors written_sectors
  read_sectors=$(sum_statistic 3) written_sectors=$(sum_statistic 7)
  echo "$1:"
  (source "$work/$2/env" && "$dedupvol" bench peak --size 16KiB --rate 150 --duration 10s --heap 0 "${@:3}")
  echo "meanwhile the disks read $((($(sum_statistic 3) - read_sectors) / 2048)) MiB" \
    "and wrote $((($(sum_statistic 7) - written_sectors) / 2048)) MiB"
}

trap clean_up EXIT
create_disks
start_cluster "$dedupvol" plain --base-port $((base_port + 2 * node_count))
start_cluster "$dedupvol" disks --base-port "$base_port" --disks 1
for _ in {1..4}; do
  for index in {1..9}; do save_file $((node_count == 3 ? index % 2 * 2 + 1 : index % node_count + 1)) & done
  wait
done
until "$dedupvol" fsck > /dev/null 2>&1; do sleep 1; done
mapfile -t all_hashes < <(for node in $(seq "$node_count"); do list_hashes "$node"; done | sort --unique)
mapfile -t first_disk_hashes < <(comm -23 <(list_hashes 1) <(list_hashes 2))

for _ in $(seq "$run_count"); do
  for binary in "${binaries[@]}"; do
    "$dedupvol" cluster down --dir "$work/disks"
    start_cluster "$binary" disks
    measure_reads "$binary, all disks" "$node_count" "${all_hashes[@]:0:8}"
    measure_reads "$binary, all disks" "$node_count" "${all_hashes[@]:8:24}"
    ((node_count == 3)) || continue
    kill "$(< "$work/disks/node-3/pid")"
    sleep 10 # The nodes assume that what they have just read is still cached.
    measure_reads "$binary, one disk" 2 "${first_disk_hashes[@]:0:8}"
  done
done

"$dedupvol" cluster down --dir "$work/disks"
start_cluster "$dedupvol" disks
sleep 30
for _ in $(seq "${SAVE_RUNS:-$run_count}"); do
  for cluster in plain disks; do
    sleep 5 # The previous run's files are being reclaimed.
    measure_saves "$cluster, no other load" $cluster
    # The cluster without disks shares the processors with the same reads.
    measure_reads "beside the saves" "$node_count" "${all_hashes[@]}" &
    measure_saves "$cluster, while reads saturate the disks" $cluster
    wait $!
    measure_saves "$cluster, beside large saves" $cluster --bulk-rate 100MB --duration 20s
  done
done
