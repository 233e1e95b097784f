#!/usr/bin/env bash
# Reproduces the costs of a large cluster on one machine: many nodes, many shards, and the load of busy projects.
# Prints the latencies, and the CPU time, messages, log entries and disk writes of a request.
#
#   local-fleet.sh [OPTION...] [WORKLOAD [BENCH_FLAG...]]      The default workload is fleet.
#
# --preset NAME     small: 12 nodes and about 500 shards, for counts and CPU time on 4 cores (the default)
#                   full:  small with shards so full that none merges, and a limit at which none splits
#                   large: 100 nodes and about 650 shards, for 32 cores
#                   hot:   24 nodes, each pinned to one of the first 24 cores, which shows a busy host
#                   fill:  a new cluster of 84 nodes, three on each of the first 28 cores, under fleet-fill
# --nodes COUNT, --shards COUNT, --rate SAVES_PER_SECOND, --seconds SECONDS   override the preset
# --binary FILE     the binary of the nodes (bin/dedupvol), which may be of an earlier release
# --bench FILE      the binary of the load generator (bin/dedupvol)
# --base-port PORT  the first port (15000). Each node takes two more.
# --directory DIR   keeps the cluster in DIR. A later run with DIR skips the fill, and may have another binary.
# --serve-flags 'FLAG...'   further flags of the nodes
# --profile FILE    writes the merged CPU profile of all nodes, which needs go
# --keep-running    leaves the nodes up. DIR/env has the variables of the client and of fleet.sh.
#
# Requires curl and jq. Everything runs on the cores that this script may use, so start it with taskset to limit them.
set -euo pipefail

repository=$(realpath "$(dirname "$0")/..")
readonly fleet=$repository/scripts/fleet.sh

declare -A options=([preset]=small [binary]=$repository/bin/dedupvol [bench]=$repository/bin/dedupvol [base-port]=15000)
while [[ ${1:-} == -* ]]; do
  case $1 in
    --preset | --nodes | --shards | --rate | --seconds | --binary | --bench | --base-port | --directory | --serve-flags | --profile)
      options[${1#--}]=${2?$1 needs a value} && shift 2 ;;
    --keep-running) options[keep-running]=1 && shift ;;
    *) sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 2 ;;
  esac
done
# Nodes, shards, saves per second, and --split-rows of the fill and of the load. The load's keeps the shards from
# merging, and lets few of them split.
case ${options[preset]} in
  small) defaults=(12 500 60 400 640) ;;
  full) defaults=(12 500 60 4000 1000000) ;;
  large) defaults=(100 650 500 1500 2400) ;;
  hot) defaults=(24 500 1000 4000 1000000) && export NODE_CPUS=${NODE_CPUS:-$(echo {0..23})} ;;
  fill) defaults=(84 0 0 0 1000000) && export NODE_CPUS=${NODE_CPUS:-$(echo {0..27})} ;;
  *) echo "unknown preset ${options[preset]}; expected small, full, large, hot or fill" >&2 && exit 2 ;;
esac
readonly node_count=${options[nodes]:-${defaults[0]}} shard_count=${options[shards]:-${defaults[1]}}
readonly rate=${options[rate]:-${defaults[2]}} seconds=${options[seconds]:-30}
readonly fill_split_rows=${defaults[3]} run_split_rows=${defaults[4]}
read -ra serve_flags <<<"${options[serve-flags]:-}"

directory=$(realpath -m "${options[directory]:-$(mktemp -d "${TMPDIR:-/tmp}/fleet.XXXXXX")}")
mkdir -p "$directory"
[[ -s $directory/secret ]] || (umask 077 && head -c 24 /dev/urandom | base64 >"$directory/secret")
DEDUPVOL=$(realpath "${options[binary]}") BENCH=$(realpath "${options[bench]}") DEDUPVOL_SECRET=$(<"$directory/secret")
export DEDUPVOL BENCH DEDUPVOL_SECRET MACHINES=127.0.0.1 MACHINE_INDEX=0 DATA_ROOT=$directory BASE_PORT=${options[base-port]}

stop_cluster() {
  if [[ ${options[keep-running]:-} ]]; then echo "the nodes are up; stop them with: . $directory/env && $fleet kill" && return; fi
  "$fleet" kill
  [[ ${options[directory]:-} ]] || rm -rf "$directory"
}
trap stop_cluster EXIT

# start_cluster SPLIT_ROWS
start_cluster() {
  "$fleet" kill
  "$fleet" start 0 "$node_count" --split-rows "$1" "${serve_flags[@]}"
  DEDUPVOL_TOKEN=$(<"$directory/token")
  DEDUPVOL_ENDPOINTS=$(seq -s, -f 'http://127.0.0.1:%.0f' $((BASE_PORT + 1)) 2 $((BASE_PORT + 2 * node_count)))
  export DEDUPVOL_TOKEN DEDUPVOL_ENDPOINTS
  (umask 077 && declare -p DEDUPVOL{,_SECRET,_TOKEN,_ENDPOINTS} BENCH MACHINES MACHINE_INDEX DATA_ROOT BASE_PORT >"$directory/env")
}

# wait_until_quiet PATTERN SECONDS TIMEOUT returns once the logs have gained hardly any matching lines in SECONDS.
wait_until_quiet() {
  local counts=() deadline=$((SECONDS + $3))
  until ((${#counts[@]} > $2 && counts[-1] - counts[-1 - $2] <= shard_count / 200 || SECONDS > deadline)); do
    sleep 1
    counts+=("$(cat "$directory"/*.log | grep -cE "$1" || true)")
  done
}

# write_profile FILE profiles the measured part of a phase that starts now.
write_profile() {
  sleep $((1 + seconds / 5))
  curl -fsS --no-progress-meter --parallel --parallel-immediate --parallel-max 300 -o "$directory/#1.pprof" \
    -H @<(echo "Authorization: Bearer $DEDUPVOL_TOKEN") \
    "http://127.0.0.1:[$((BASE_PORT + 1))-$((BASE_PORT + 2 * node_count - 1)):2]/v1/debug/pprof/profile?seconds=$((seconds * 3 / 4))"
  go tool pprof -proto -output "$1" "$directory"/*.pprof
}

if ((shard_count > 0)) && [[ ! -e $directory/filled ]]; then
  start_cluster "$fill_split_rows"
  "$BENCH" bench --keep --heap 0 --content-key fleet --duration 10m --clients $((node_count / 3 + 1)) \
    --count $((shard_count * fill_split_rows / 5)) fleet-fill
  wait_until_quiet 'msg=split' 11 240
  touch "$directory/filled"
fi
start_cluster "$run_split_rows"
wait_until_quiet 'msg="installed snapshot"' 4 40
echo "set up after $SECONDS s: $("$fleet" status)"

if [[ ${options[profile]:-} ]]; then write_profile "${options[profile]}" & fi
generator=() workload=("${1:-fleet}" --rate "$rate")
case ${options[preset]} in
  hot) generator=(taskset -c "24-$(($(nproc --all) - 1))") ;;
  fill) generator=(taskset -c "28-$(($(nproc --all) - 1))") workload=("${1:-fleet-fill}" --clients "$node_count" --count 100000000) ;;
esac
"${generator[@]}" "$fleet" phase load "$seconds" "${workload[@]}" "${@:2}" || true # The report repeats a failure.
wait
echo "afterwards: $("$fleet" status)"
"$fleet" report load "$directory"
