#!/usr/bin/env bash
# Prints the cost of put --tree and of its reads, beside those of a tar.zst and of put -r. The clients have a job's token.
#
#   local-fleet.sh --preset full --directory FLEET --seconds 1 --keep-running
#   measure-tree-objects.sh FLEET TREE [SECTION...]     The sections are recursive, tar and tree, and by default all.
#
#   JOBS            the number of concurrent readers (20)
#   LOAD_CPUS       the cores of the clients, such as 12-31; start the fleet under taskset with the others
#   TMPDIR          holds a copy of TREE
#   READ_DIRECTORY  holds the readers' files and caches (TMPDIR)
#
# Each section saves a copy of TREE in which every file has a new last line, so that the first save finds no duplicate.
# The nodes' figures count until they are idle again, less what idle nodes use. Reclamation comes minutes later.
# Requires curl, jq, perl and zstd.
set -euo pipefail

# shellcheck disable=SC1091
. "$1/env"
readonly source_tree=$2 jobs=${JOBS:-20} ticks_per_second=$(getconf CLK_TCK) prefix=measure-$RANDOM$RANDOM
sections=("${@:3}")
directory=$(mktemp -d) readers=$(mktemp -d -p "${READ_DIRECTORY:-${TMPDIR:-/tmp}}")
trap 'remove_entries "$readers" && rm -rf "$directory" "$readers"' EXIT
mapfile -t stat_files < <(sed 's|.*|/proc/&/stat|' "$DATA_ROOT"/*.pid)
IFS=, read -ra endpoints <<<"$DEDUPVOL_ENDPOINTS"
for _ in $(seq 60); do
  if "$DEDUPVOL" status --json | jq -e '.healthy and .repair_queued_count == 0' >/dev/null; then break; fi
  sleep 1
done
DEDUPVOL_TOKEN=$("$DEDUPVOL" token derive --ttl 2h --allow "read,write,delete:$prefix/")
export DEDUPVOL DEDUPVOL_TOKEN DEDUPVOL_ENDPOINTS prefix readers

remove_entries() { find "$1" -mindepth 1 -maxdepth 1 -print0 | xargs -0 -r -n 1 -P "$jobs" rm -rf; }
get_node_ticks() { awk '{ ticks += $14 + $15 } END { print ticks }' "${stat_files[@]}"; }

# read_counters prints the time, and the nodes' CPU seconds, log entries, and bytes from and to clients.
read_counters() {
  local ticks
  ticks=$(get_node_ticks)
  curl -fsS "${endpoints[@]/%//-/metrics}" | awk -v time="$EPOCHREALTIME" -v ticks="$ticks" -v rate="$ticks_per_second" '
    /^dedupvol_work_log_entries_total/ { entries += $2 }
    /^dedupvol_http_received_bytes_total.*"native"/ { received += $2 }
    /^dedupvol_http_sent_bytes_total.*"native"/ { sent += $2 }
    END { printf "%s %.2f %.0f %.0f %.0f\n", time, ticks / rate, entries, received, sent }'
}

wait_until_idle() {
  local start_ticks
  for _ in $(seq 60); do
    start_ticks=$(get_node_ticks)
    sleep 1
    if (($(get_node_ticks) - start_ticks <= max_idle_ticks)); then return; fi
  done
  echo "the nodes are still busy after 60 s" >&2
}

# measure_row LABEL COUNT CONCURRENCY COMMAND runs COMMAND COUNT times, with $job as its number. If they run one at a
# time, the row has their mean.
measure_row() {
  local before times TIMEFORMAT='%R %U %S'
  before=$(read_counters)
  times=$({ time seq "$2" | ${LOAD_CPUS:+taskset --cpu-list "$LOAD_CPUS"} \
    xargs -P "$3" -I{} env job={} bash -euo pipefail -c "$4" 2>&3; } 3>&2 2>&1)
  wait_until_idle
  awk -v label="$1" -v divisor=$(($3 == 1 ? $2 : 1)) -v idle="$idle_rates" '{
    split(idle, rates); elapsed = $9 - $4
    printf "%-26s %6.2f %6.2f %6.2f %7.0f %8.3f %7.2f\n", label, $1 / divisor, ($2 + $3) / divisor,
      ($10 - $5 - rates[1] * elapsed) / divisor, ($11 - $6 - rates[2] * elapsed) / divisor,
      ($12 - $7) / divisor / 1e6, ($13 - $8) / divisor / 1e6
  }' <<<"$times $before $(read_counters)"
}

# append_line appends a new line to each nonempty file whose name is in the input.
append_line() {
  LINE=$RANDOM$RANDOM perl -0 -ne 'chomp; -s or next; open(my $file, ">>", $_) or die "$_: $!"; print $file "\n// $ENV{LINE}\n"'
}

list_files() { find tree -type f -print0 | sort -z; }

# change_scattered edits every 33rd file, and change_clustered 3% of the files in runs of 100, as an update of packages does.
change_scattered() { list_files | perl -0 -ne 'print if $. % 33 == 0' | append_line; }
change_clustered() { list_files | perl -0 -ne 'print if $. % 3300 < 100' | append_line; }

# measure_saves LABEL COMMAND [REPEAT_COUNT] runs COMMAND for each kind of save, with $version and $base.
measure_saves() {
  list_files | append_line
  version=1 base=0 measure_row "$1: first" 1 1 "$2"
  version=2 base=1 measure_row "$1: unchanged" "${3:-1}" 1 "$2"
  change_scattered
  version=3 base=2 measure_row "$1: 3% scattered" 1 1 "$2"
  change_clustered
  version=3a base=3 measure_row "$1: 3% clustered" 1 1 "$2"
  change_scattered # The first may include background work for the first save.
  version=4 base=3a measure_row "$1: scattered again" 1 1 "$2"
}

# measure_reads LABEL COUNT COMMAND
measure_reads() {
  measure_row "$1" "$2" "$2" "$3"
  diff -r --no-dereference tree "$readers/out-1"
  find "$readers" -maxdepth 1 -name 'out-*' -print0 | xargs -0 -n 1 -P "$jobs" rm -rf
}

# shellcheck disable=SC2016
measure_recursive() {
  measure_saves 'put -r' '"$DEDUPVOL" put -q -r tree "$prefix/recursive/$version"'
}

# shellcheck disable=SC2016
measure_tar() {
  list_files | append_line
  measure_row 'tar.zst: any save' 1 1 'tar -C tree -cf - . | zstd -q -T0 | "$DEDUPVOL" put -q - "$prefix/tar"'
  local get='mkdir "$readers/out-$job" && "$DEDUPVOL" get "$prefix/tar" - | zstd -qd | tar -C "$readers/out-$job" -xf -'
  measure_reads "tar.zst: $jobs reads" "$jobs" "$get"
  measure_reads "tar.zst: $jobs reads again" "$jobs" "$get"
  measure_reads 'tar.zst: 1 read' 1 "$get"
}

# shellcheck disable=SC2016
measure_tree() {
  local get='"$DEDUPVOL" get -q -r "$prefix/tree/$version" "$readers/out-$job"'
  local put='"$DEDUPVOL" put -q --tree --cache-dir cache --base "$prefix/tree/$base" tree "$prefix/tree/$version"'
  local -x version=4
  measure_saves tree "$put" 10
  measure_row 'tree: unchanged, no cache' 3 1 '"$DEDUPVOL" put -q --tree tree "$prefix/tree/4"'
  measure_row 'tree: cp' 10 1 '"$DEDUPVOL" cp -q "$prefix/tree/4" "$prefix/tree/copy-$job"'
  measure_row 'tree: rm' 10 1 '"$DEDUPVOL" rm -q "$prefix/tree/copy-$job"'
  measure_reads "tree: $jobs reads" "$jobs" "$get"
  measure_reads "tree: $jobs reads again" "$jobs" "$get"
  measure_reads 'tree: 1 read' 1 "$get"
  "$DEDUPVOL" get -q -r --cache-dir "$readers/cache" "$prefix/tree/4" "$readers/previous"
  change_clustered
  version=5
  base=4 measure_row 'tree: 3% clustered again' 1 1 "$put"
  measure_reads "tree: $jobs reads of the next" "$jobs" "$get"
  seq 0 "$jobs" | xargs -P "$jobs" -I{} cp -al "$readers/cache" "$readers/cache-{}" # Each job has its own agent.
  measure_reads "tree: $jobs reads, 3% new" "$jobs" "$get"' --cache-dir "$readers/cache-$job" --cache-size 100GiB'
  measure_reads 'tree: 1 read, 3% new' 1 "$get"' --cache-dir "$readers/cache-0" --cache-size 100GiB'
  seq "$jobs" | xargs -P "$jobs" -I{} cp -a "$readers/previous" "$readers/out-{}"
  measure_reads "tree: $jobs updates, 3% new" "$jobs" "$get"
  [[ -w /dev/fuse ]] || return 0
  (cd tree && find . -type f -print0) | sort -z | perl -0 -ne 'print if $. % 50 == 0' >selected
  local mount='mkdir -p "$readers/mount-$job" && TMPDIR=$readers "$DEDUPVOL" mount --prefetch-list "$prefix/list" "$prefix/tree/5" \
    "$readers/mount-$job" -- env -C "$readers/mount-$job" xargs -0 -a "$PWD/selected" cat >"$readers/sample-$job"'
  measure_row 'mount: 2%, no list' 1 1 "$mount"
  measure_row "mount: $jobs times 2%" "$jobs" "$jobs" "$mount"
  env -C tree xargs -0 -a "$PWD/selected" cat | cmp - "$readers/sample-$jobs"
}

cp -a "$source_tree/." "$directory/tree"
cd "$directory"
idle_start=$(read_counters)
sleep 10 # One epoch, in which each shard does its periodic work.
idle_rates=$(awk '{ print ($7 - $2) / ($6 - $1), ($8 - $3) / ($6 - $1) }' <<<"$idle_start $(read_counters)")
max_idle_ticks=$(awk -v rate="$ticks_per_second" '{ printf "%d", 1.5 * $1 * rate + 10 }' <<<"$idle_rates")
echo "$(list_files | tr -cd '\0' | wc -c) files, $(du -sb tree | cut -f1) bytes; idle cores and entries/s: $idle_rates"
printf '%-26s %6s %6s %6s %7s %8s %7s\n' '' 'wall s' 'client' 'nodes' entries 'MB up' 'MB down'
((${#sections[@]} > 0)) || sections=(tar tree recursive)
for section in "${sections[@]}"; do "measure_$section"; done
