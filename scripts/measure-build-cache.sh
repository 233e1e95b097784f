#!/usr/bin/env bash
# Measures the Remote Execution API of dedupvol beside bazel-remote. Requires bin/dedupvol, Go and micromamba.
#
#   measure-build-cache.sh builds           Bazel's seconds and bytes for actions that copy this project's Go archives
#   measure-build-cache.sh load ARGUMENTS...   each is the flags and the workload of test/cacheload, such as '-batch 100 find'
#   measure-build-cache.sh install          only installs the tools and compiles the archives
#
# NODES (4), ROUNDS (3), SYSTEMS ('dedupvol bazel-remote') and BASE_PORT are optional. DATA_ROOT is on the disk to measure.
# SERVER_CPUS and CLIENT_CPUS are lists for taskset. All nodes together get the CPUs that bazel-remote gets.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/client-tests.sh
source scripts/cache-clients/bazel.sh

all_cpus=$(taskset --cpu-list --pid $$ | awk '{ print $NF }')
readonly base_port=${BASE_PORT:-12900} server_cpus=${SERVER_CPUS:-$all_cpus} client_cpus=${CLIENT_CPUS:-$all_cpus}
readonly proxy_address=127.0.0.1:$((base_port - 1))

start_server() {
  if [[ $system == dedupvol ]]; then
    taskset --cpu-list "$server_cpus" dedupvol cluster up --dir "$data_directory" --nodes "${NODES:-4}" --base-port "$base_port" >/dev/null
    # shellcheck source=/dev/null
    source "$data_directory/env"
    DEDUPVOL_TOKEN=$(dedupvol token create --grants read,write cache)
    IFS=, read -ra urls <<<"$DEDUPVOL_ENDPOINTS"
  else
    taskset --cpu-list "$server_cpus" bazel-remote --dir "$data_directory" --max_size 50 --access_log_level none \
      --grpc_address "127.0.0.1:$base_port" --http_address "127.0.0.1:$((base_port + 1))" &>"$directory/server.log" &
    server_pid=$! urls=("http://127.0.0.1:$base_port")
    export DEDUPVOL_TOKEN=unused
    wait_until curl --silent --fail --noproxy '*' --output /dev/null "http://127.0.0.1:$((base_port + 1))/status"
  fi
}

stop_server() {
  if [[ -e $data_directory/env ]]; then
    dedupvol cluster down --dir "$data_directory" >/dev/null
  elif [[ -e $data_directory ]]; then
    kill "$server_pid" && wait "$server_pid" || true
  fi
  rm -rf "$data_directory"
}

# sum_cpu_ticks prints the CPU time of the server's processes, in hundredths of a second.
sum_cpu_ticks() {
  local pid pids=("${server_pid:-}")
  [[ $system != dedupvol ]] || mapfile -t pids < <(cat "$data_directory"/node-*/pid)
  for pid in "${pids[@]}"; do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum }'
}

# measure_build LABEL EXPECTED_SUMMARY ARGUMENT... prints the seconds, the server's CPU seconds, and the MB up and down.
measure_build() {
  local proxy_pid start end old_ticks
  bazel clean &>/dev/null
  cacheload proxy "$proxy_address" "${urls[0]}" >../bytes &
  proxy_pid=$!
  old_ticks=$(sum_cpu_ticks) start=$EPOCHREALTIME
  build_with_bazel "$2" "--remote_header=authorization=Bearer $DEDUPVOL_TOKEN" "${@:3}" :copies >/dev/null || { cat ../build.log && exit 1; }
  end=$EPOCHREALTIME
  kill "$proxy_pid" && wait "$proxy_pid"
  awk -v label="$system $1" -v start="$start" -v end="$end" -v ticks=$(($(sum_cpu_ticks) - old_ticks)) \
    '{ printf "%s: %.2f s, %.1f CPU s, %.2f MB up, %.2f MB down\n", label, end - start, ticks / 100, $1 / 1e6, $2 / 1e6 }' ../bytes
}

measure_builds() {
  measure_build cold "${#archives[@]} local"
  measure_build warm "${#archives[@]} remote cache hit" --remote_download_outputs=all
  for index in "${!archives[@]}"; do cmp "inputs/$index" "bazel-bin/inputs/$index.out"; done
  measure_build minimal "${#archives[@]} remote cache hit" --remote_download_outputs=minimal
  measure_build identical "${#archives[@]} local" --define salt=1
}

measure_load() {
  local arguments
  for arguments in "$@"; do
    echo "$system $arguments"
    # shellcheck disable=SC2086
    cacheload $arguments "${urls[@]}"
  done
}

GOBIN=$cache_directory/cache-clients/go go install github.com/buchgr/bazel-remote/v2@v2.6.4
PATH=$cache_directory/cache-clients/go:$PATH
go build -o bin/cacheload ./test/cacheload
if [[ $1 != load ]]; then
  install_bazel >/dev/null
  mapfile -t archives < <(GOFLAGS=-trimpath go list -export -deps -f '{{with .Export}}{{.}}{{end}}' ./cmd/dedupvol)
fi
[[ $1 != install ]] || exit 0

unset "${!DEDUPVOL_@}"
taskset --cpu-list --pid "$client_cpus" $$ >/dev/null
directory=$(mktemp -d) data_directory=$(mktemp -d -u -p "${DATA_ROOT:-$PWD/bin}")
trap 'stop_server; [[ ! -e MODULE.bazel ]] || bazel shutdown; chmod -R u+w "$directory"; rm -rf "$directory"' EXIT
cd "$directory"
if [[ $1 == builds ]]; then
  create_bazel_workspace
  echo "build --remote_cache=grpc://$proxy_address --remote_instance_name=cache --remote_cache_compression" >>.bazelrc
  mkdir inputs
  for index in "${!archives[@]}"; do cp "${archives[index]}" "inputs/$index"; done
  echo "${#archives[@]} actions, $(du --summarize --apparent-size --block-size=MB inputs | cut -f1)"
  system=bazel-remote # This round only lets the JVM compile its code.
  start_server
  measure_builds >/dev/null
  stop_server
fi
for _ in $(seq "${ROUNDS:-3}"); do
  for system in ${SYSTEMS:-dedupvol bazel-remote}; do
    start_server
    "measure_$1" "${@:2}"
    stop_server
  done
done
