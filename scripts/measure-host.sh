#!/usr/bin/env bash
# Measures the saves per second of one host of a new cluster, for docs/performance.md. Start it on all
# hosts at once. Each runs a node and a load generator, which then reads back every file.
#
#   measure-host.sh FIRST_HOST OWN_HOST START_TIME WARMUP_SECONDS SECONDS [BENCH_FLAG...]
#
# FIRST_HOST creates the cluster. The load begins at START_TIME, in seconds since 1970.
#
# DEDUPVOL_SECRET  the cluster secret
# DATA_ROOT        a directory on the disk to measure
# DEDUPVOL         the binary
# NODE_CPUS        the cores of the node (0). The generator and the network may use all.
# BASE_PORT        the first of two ports
#
# Requires curl and jq.
set -euo pipefail

if (($# < 5)); then sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 2; fi
repository=$(realpath "$(dirname "$0")/..")
readonly first_host=$1 own_host=$2 start_time=$3 warmup_seconds=$4 seconds=$5
readonly dedupvol=${DEDUPVOL:-$repository/bin/dedupvol} port=${BASE_PORT:-15000}
readonly peer_port=$((port + 1))
export DEDUPVOL_ENDPOINTS=http://127.0.0.1:$port DEDUPVOL_TOKEN

sleep_until() { sleep $(($1 - EPOCHSECONDS)); }

# Prints the time, the node's acknowledged saves and its CPU seconds.
read_counters() {
  curl -fsS "$DEDUPVOL_ENDPOINTS/-/metrics" | awk -v time="$EPOCHREALTIME" '
    /^dedupvol_http_requests_total.*operation="put".*status="20/ { save_count += $2 }
    $1 == "process_cpu_seconds_total" { cpu_seconds = $2 }
    END { print time, save_count + 0, cpu_seconds }'
}

directory=$(mktemp -d "${DATA_ROOT:-$repository/bin}/host.XXXXXX")
taskset -c "${NODE_CPUS:-0}" "$dedupvol" serve --data "$directory" --host "$own_host" --log-level warn \
  --listen "127.0.0.1:$port" --peer-listen "0.0.0.0:$peer_port" \
  --advertise "$own_host:$peer_port" --join "$first_host:$peer_port" &
trap 'kill -KILL $(jobs -p); wait; rm -rf "$directory"' EXIT

sleep_until $((start_time - 15))
if [[ $own_host == "$first_host" ]]; then "$dedupvol" init --peer "127.0.0.1:$peer_port" >/dev/null; fi
sleep_until $((start_time - 6))
DEDUPVOL_TOKEN=$("$dedupvol" token recover --peer "$first_host:$peer_port")
sleep_until "$start_time"

"$dedupvol" bench --duration $((warmup_seconds + seconds))s --seed $SRANDOM --heap 0 --keep "${@:6}" sustained &
bench_pid=$!
sleep_until $((start_time + warmup_seconds))
before=$(read_counters)
sleep "$seconds"
echo "$before $(read_counters)" |
  awk '{ printf "%.1f saves/s, %.3f ms of CPU per save\n", ($5 - $2) / ($4 - $1), 1000 * ($6 - $3) / ($5 - $2) }'
wait $bench_pid
echo "all files read back"

# The node serves until every host has read its files.
"$dedupvol" put --quiet - "finished/$own_host" </dev/null
host_count=$("$dedupvol" status --json | jq '.nodes | length')
until (($("$dedupvol" ls --json finished/ | wc -l) == host_count)); do sleep 1; done
sleep 3
