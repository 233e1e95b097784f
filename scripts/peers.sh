#!/usr/bin/env bash
# Runs existing S3 stores on 127.0.0.1 as benchmark baselines.
#
#   peers.sh install               installs into ${PEERS_PREFIX:-$HOME/.cache/dedup-peers}
#   peers.sh start NAME DATA_DIR   creates bucket "bench" and prints shell assignments
#   peers.sh stop NAME DATA_DIR    stops the pids recorded in DATA_DIR and keeps the data
#
#   settings=$(./peers.sh start garage data/garage) && set -a && eval "$settings"
#
# Requires Linux, micromamba, curl >= 7.75, ps, ss and setsid. Use one DATA_DIR per NAME.
# NODES, from 4 to 24, replaces the 4 nodes, servers or drives below.
#
# Target: an acknowledged write is fsynced on two nodes, and reads see the latest write.
# The sync behavior below was observed with strace (PUTs of 1 KB, 100 KB and 5 MB, and a
# DELETE), not with power loss. Each NAME except minio returned no stale read in 60 overwrites.
#
# garage (2.2.0): 4 nodes, 2 replicas. Meets the target.
#   Before the response, two nodes fsync the block and its directory, and two nodes
#   fdatasync the LMDB metadata (DELETE too). About 50 disk flushes per 100 KB PUT.
#   Weaker: a write needs both replicas, and one node pair took part in every write to the
#   bucket; with one of that pair killed, 0 of 20 PUTs succeeded.
#   Benchmarks: Garage does not set TCP_NODELAY, and serial PUTs show 40 ms stalls, so use
#   concurrent requests. boto3 rejects the checksum of a multipart object on GET (the bytes
#   are correct) unless AWS_RESPONSE_CHECKSUM_VALIDATION=when_required.
#   Compression is off, which suits random data. For a corpus, set GARAGE_COMPRESSION_LEVEL=1.
#
# seaweedfs (4.18): 4 volume servers, 4 S3 gateways, 1 master, 1 filer; replication 001.
#   Does NOT meet the target. Both replicas are written before the response, but an S3 PUT
#   causes no fsync although the bucket has fsync=true. Only the filer's own HTTP API applies
#   that setting, and only to the data file of the first replica. Metadata has one copy (the
#   filer's LevelDB) and is not synced. This NAME measures page cache speed.
#
# seaweedfs-sync: as seaweedfs, with chattr +S on the volume and filer directories (tested on
#   ext4). The kernel then syncs both replicas, their indexes and the LevelDB log before the
#   response: 8.6 disk flushes per 100 KB PUT instead of 0.2.
#   Weaker: metadata still has one copy. Each write call is synced separately, which costs
#   more than a group commit would.
#
# minio (2025-01-20): 4 nodes, erasure coding with 2 data and 2 parity shards. UNTESTED:
#   inside a container MinIO rejects loopback node addresses, and start reports that error.
#   zones.sh runs distributed MinIO on separate machines.
#
# minio-single: 1 process, 4 drive directories, the same erasure coding, 1 endpoint. It has no
#   inter-node RPC or distributed locks, so it is not a 4-node baseline.
#   Before the response, shards are written with O_DIRECT and fdatasync, and xl.meta with
#   O_DSYNC or fdatasync. About 7 disk flushes per 100 KB PUT.
#   Weaker: no directory is fsynced after the rename that commits a PUT or a DELETE, so power
#   loss can revert an acknowledged operation.
set -euo pipefail

PEERS_PREFIX=$(realpath -m "${PEERS_PREFIX:-$HOME/.cache/dedup-peers}")
readonly PEERS_PREFIX
readonly HOST=127.0.0.1 BUCKET=bench REGION=us-east-1
readonly NAME_PATTERN='garage|minio|minio-single|seaweedfs|seaweedfs-sync'
mapfile -t SERVER_INDEXES < <(seq 0 $((${NODES:-4} - 1)))
readonly SERVER_INDEXES
readonly START_TIMEOUT_SECONDS=120 STOP_TIMEOUT_SECONDS=20
# Static test credentials in the format that Garage requires.
readonly ACCESS_KEY=GK0123456789abcdef01234567
readonly SECRET_KEY=0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef
declare -rA PACKAGES=(
  [garage]=garage=2.2.0
  [minio]=minio-server=2025.01.20.14.49.07
  [seaweedfs]=seaweedfs=4.18
)
# Node N serves S3 on base port + N. A peer uses ports up to base port + 99.
# PEERS_BASE_PORT overrides the base port.
declare -rA BASE_PORTS=([garage]=11100 [minio]=11200 [seaweedfs]=11300)

exit_with_error() {
  echo "peers.sh: $*" >&2
  exit 1
}

# wait_until COMMAND...: retries COMMAND until it succeeds or the timeout expires.
wait_until() {
  local deadline=$((SECONDS + START_TIMEOUT_SECONDS)) pid_file
  until "$@" >>logs/setup.log 2>&1; do
    for pid_file in pids/*.pid; do
      is_running "$pid_file" ||
        exit_with_error "process $(basename "$pid_file" .pid) exited; see $PWD/logs"
    done
    ((SECONDS < deadline)) ||
      exit_with_error "timeout after $START_TIMEOUT_SECONDS s in '$*'; see $PWD/logs"
    sleep 0.3
  done
}

# get_start_time PID: prints the start time of PID; prints nothing if PID has exited.
get_start_time() {
  local state start_time
  read -r state start_time < <(LC_ALL=C TZ=UTC ps -o stat=,lstart= -p "$1") || return 0
  [[ $state == Z* && $state != *l* ]] || echo "$start_time"
}

# is_running PID_FILE: compares the start time too, so a reused pid does not match.
is_running() {
  local pid start_time
  read -r pid start_time <"$1"
  [[ -n $start_time && $(get_start_time "$pid") == "$start_time" ]]
}

# start_process LABEL COMMAND...: runs COMMAND in the background and records its pid.
start_process() {
  local label=$1
  shift
  setsid "$@" >>"logs/$label.log" 2>&1 &
  echo "$! $(get_start_time "$!")" >"pids/$label.pid"
}

# signal_process SIGNAL PID_FILE
signal_process() {
  local pid
  read -r pid _ <"$2"
  if is_running "$2"; then kill "-$1" "$pid" || true; fi
}

stop_processes() {
  local deadline=$((SECONDS + STOP_TIMEOUT_SECONDS)) pid_file
  for pid_file in pids/*.pid; do signal_process TERM "$pid_file"; done
  for pid_file in pids/*.pid; do
    while is_running "$pid_file"; do
      ((SECONDS < deadline)) || signal_process KILL "$pid_file"
      sleep 0.1
    done
    rm "$pid_file"
  done
}

# send_s3_request METHOD SERVER_INDEX RESOURCE [CURL_OPTION...]
send_s3_request() {
  curl --silent --show-error --fail --max-time 10 --noproxy '*' --request "$1" \
    --aws-sigv4 "aws:amz:$REGION:s3" --user "$ACCESS_KEY:$SECRET_KEY" \
    --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' \
    "${@:4}" "http://$HOST:$((base_port + $2))/$3"
}

ensure_bucket() {
  send_s3_request HEAD 0 "$BUCKET" --head || send_s3_request PUT 0 "$BUCKET"
}

# run_garage SERVER_INDEX ARGUMENT...
run_garage() {
  RUST_LOG=warn garage --config "node$1/garage.toml" "${@:2}"
}

# A create that fails its quorum can still take effect, so each step checks first.
ensure_garage_bucket() {
  run_garage 0 key info "$ACCESS_KEY" ||
    run_garage 0 key import --yes -n "$BUCKET" "$ACCESS_KEY" "$SECRET_KEY" || return
  run_garage 0 bucket info "$BUCKET" || run_garage 0 bucket create "$BUCKET" || return
  run_garage 0 bucket allow --read --write --owner --key "$ACCESS_KEY" "$BUCKET"
}

# has_garage_layout SERVER_INDEX
has_garage_layout() {
  run_garage "$1" layout show | grep 'layout version: 1'
}

start_garage() {
  local index node_id node_ids=() compression_level=${GARAGE_COMPRESSION_LEVEL:-'"none"'}
  for index in "${SERVER_INDEXES[@]}"; do
    cat >"node$index/garage.toml" <<TOML
metadata_dir = "$PWD/node$index/metadata"
data_dir = "$PWD/node$index/data"
db_engine = "lmdb"
replication_factor = 2
consistency_mode = "consistent"
data_fsync = true
metadata_fsync = true
compression_level = $compression_level
block_size = "10MiB"
block_ram_buffer_max = "1GiB"
disable_scrub = true
rpc_bind_addr = "$HOST:$((base_port + 24 + index))"
rpc_public_addr = "$HOST:$((base_port + 24 + index))"
rpc_secret = "$SECRET_KEY"

[s3_api]
api_bind_addr = "$HOST:$((base_port + index))"
s3_region = "$REGION"
TOML
    RUST_LOG=warn start_process "node$index" garage --config "node$index/garage.toml" server
  done
  for index in "${SERVER_INDEXES[@]}"; do
    wait_until run_garage "$index" status
    for node_id in "${node_ids[@]}"; do
      wait_until run_garage "$index" node connect "$node_id"
    done
    node_ids+=("$(run_garage "$index" node id --quiet)")
  done
  [[ ! -e initialized ]] || return 0
  wait_until run_garage 0 layout assign --zone local --capacity 100G "${node_ids[@]%@*}"
  wait_until run_garage 0 layout apply --version 1
  for index in "${SERVER_INDEXES[@]}"; do wait_until has_garage_layout "$index"; done
  wait_until ensure_garage_bucket
  touch initialized
}

export_minio_settings() {
  export MINIO_ROOT_USER=$ACCESS_KEY MINIO_ROOT_PASSWORD=$SECRET_KEY MINIO_SITE_REGION=$REGION
  export MINIO_UPDATE=off MINIO_CALLHOME_ENABLE=off MINIO_BROWSER=off
  export MINIO_STORAGE_CLASS_STANDARD=EC:2 MINIO_SCANNER_SPEED=slowest
  export MINIO_CI_CD=on # Permits drives that are directories on the root file system.
}

ensure_minio_bucket() {
  if grep -q 'resolves to localhost in a containerized deployment' logs/node0.log; then
    return 0 # Permanent failure, which start_minio reports.
  fi
  ensure_bucket
}

start_minio() {
  local index drive_urls=()
  export_minio_settings
  for index in "${SERVER_INDEXES[@]}"; do
    drive_urls+=("http://$HOST:$((base_port + index))$PWD/node$index")
  done
  for index in "${SERVER_INDEXES[@]}"; do
    start_process "node$index" minio server --quiet --certs-dir certs \
      --address "$HOST:$((base_port + index))" "${drive_urls[@]}"
  done
  wait_until ensure_minio_bucket
  ensure_bucket >>logs/setup.log 2>&1 ||
    exit_with_error "distributed MinIO rejects $HOST inside a container; see NAME=minio-single"
}

start_minio_single() {
  export_minio_settings
  endpoint_indexes=(0)
  start_process server minio server --quiet --certs-dir certs \
    --address "$HOST:$base_port" "$PWD/node{0...${SERVER_INDEXES[-1]}}"
  wait_until ensure_bucket
}

# start_weed_process LABEL SUBCOMMAND PORT [OPTION...]
start_weed_process() {
  start_process "$1" weed -logtostderr "$2" -ip.bind="$HOST" -port="$3" \
    -port.grpc="$(($3 + 50))" "${@:4}"
}

# configure_seaweedfs_bucket MASTER_ADDRESS FILER_ADDRESS
configure_seaweedfs_bucket() {
  timeout 20 weed -logtostderr shell -master="$1" -filer="$2" \
    <<<"fs.configure -locationPrefix=/buckets/$BUCKET/ -replication=001 -fsync -apply" |
    grep -E '"fsync": +true'
}

start_seaweedfs() {
  local index master_port=$((base_port + 48)) filer_port=$((base_port + 49))
  local master_address=$HOST:$master_port.$((master_port + 50))
  local filer_address=$HOST:$filer_port.$((filer_port + 50))
  export AWS_EC2_METADATA_DISABLED=true
  mkdir -p master filer
  cat >s3.json <<JSON
{"identities": [{"name": "$BUCKET", "actions": ["Admin", "Read", "Write", "List", "Tagging"],
  "credentials": [{"accessKey": "$ACCESS_KEY", "secretKey": "$SECRET_KEY"}]}]}
JSON
  start_weed_process master master "$master_port" -ip="$HOST" -mdir=master -peers=none \
    -defaultReplication=001 -telemetry=false
  for index in "${SERVER_INDEXES[@]}"; do
    start_weed_process "node$index" volume "$((base_port + 24 + index))" -ip="$HOST" \
      -master="$master_address" -dir="node$index" -max=100 -index=memory \
      -hasSlowRead=false -preStopSeconds=0
  done
  start_weed_process filer filer "$filer_port" -ip="$HOST" -master="$master_address" \
    -defaultStoreDir=filer -localSocket=filer.sock
  wait_until configure_seaweedfs_bucket "$master_address" "$filer_address"
  for index in "${SERVER_INDEXES[@]}"; do
    start_weed_process "gateway$index" s3 "$((base_port + index))" -filer="$filer_address" \
      -config=s3.json -port.iceberg=0 -localSocket="gateway$index.sock"
  done
  wait_until ensure_bucket
}

start_seaweedfs_sync() {
  mkdir -p filer
  # New files inherit the attribute, so each write behaves as with O_SYNC.
  chattr +S filer "${SERVER_INDEXES[@]/#/node}"
  start_seaweedfs
}

install_peers() {
  local peer
  for peer in "${!PACKAGES[@]}"; do
    [[ -d $PEERS_PREFIX/$peer/bin ]] ||
      micromamba create --quiet -y -p "$PEERS_PREFIX/$peer" --override-channels \
        -c conda-forge "${PACKAGES[$peer]}"
  done
}

# start_cluster NAME: the working directory is DATA_DIR.
start_cluster() {
  local peer=${1%-*} index pid_file endpoints=
  local base_port=${PEERS_BASE_PORT:-${BASE_PORTS[$peer]}} endpoint_indexes=("${SERVER_INDEXES[@]}")
  [[ -d $PEERS_PREFIX/$peer/bin ]] ||
    exit_with_error "$peer is not installed in PEERS_PREFIX=$PEERS_PREFIX; run 'peers.sh install'"
  ((${#SERVER_INDEXES[@]} >= 4 && ${#SERVER_INDEXES[@]} <= 24)) || exit_with_error "NODES=$NODES is not from 4 to 24"
  for pid_file in pids/*.pid; do
    ! is_running "$pid_file" || exit_with_error "a cluster is already running in DATA_DIR=$PWD"
  done
  [[ -z $(ss -Hltn "sport >= $base_port and sport < $((base_port + 100))") ]] ||
    exit_with_error "a port in the range $base_port-$((base_port + 99)) is already in use"
  PATH=$PEERS_PREFIX/$peer/bin:$PATH
  mkdir -p logs pids "${SERVER_INDEXES[@]/#/node}"
  trap stop_processes EXIT
  "start_${1//-/_}"
  for index in "${endpoint_indexes[@]}"; do
    wait_until send_s3_request PUT "$index" "$BUCKET/readiness-probe" \
      --header 'Content-Type: application/octet-stream' --data-binary ready
    endpoints+=${endpoints:+,}http://$HOST:$((base_port + index))
  done
  wait_until send_s3_request DELETE 0 "$BUCKET/readiness-probe"
  trap - EXIT
  printf '%s\n' "S3_ENDPOINTS=$endpoints" "AWS_ACCESS_KEY_ID=$ACCESS_KEY" \
    "AWS_SECRET_ACCESS_KEY=$SECRET_KEY" "AWS_REGION=$REGION"
}

shopt -s nullglob
case "${1:-}:$#" in
  install:1) install_peers ;;
  start:3 | stop:3)
    [[ $2 =~ ^($NAME_PATTERN)$ ]] || exit_with_error "NAME=$2 does not match $NAME_PATTERN"
    [[ $1 == stop ]] || mkdir -p "$3"
    CDPATH='' cd "$3"
    if [[ $1 == start ]]; then start_cluster "$2"; else stop_processes; fi
    ;;
  *) exit_with_error "usage: peers.sh install | start NAME DATA_DIR | stop NAME DATA_DIR" ;;
esac
