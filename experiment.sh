#!/usr/bin/env bash
# experiment.sh fill | VARIANT... (at most 8; a variant is GOMAXPROCS:SWITCHES)
root=/var/tmp/experiment; mkdir -p $root
run_slot() { taskset -c $((4*$1))-$((4*$1+3)) scripts/local-fleet.sh --base-port $((15000+100*$1)) --directory $root/$1 --shards 400 "${@:2}"; }
if [[ $1 == fill ]]; then
  for slot in {0..7}; do run_slot $slot --seconds 5 --rate 10 >$root/fill$slot 2>&1 & done; wait; grep 'set up' $root/fill*; exit 0
fi
round=$(cat $root/round 2>/dev/null || echo 0); echo $((round+1)) >$root/round
index=0
for variant; do
  NODE_GOMAXPROCS=${variant%%:*} DEDUPVOL_EXPERIMENT=${variant#*:} run_slot $(((index+3*round)%8)) --seconds 25 --rate ${RATE:-50} >$root/out$index 2>&1 &
  index=$((index+1))
done
wait; index=0
for variant; do
  awk -v v="$variant" '$1=="save-new"{n=$7"/"$8} $1=="read"{r=$7"/"$8} $1=="floor-fsync"{f=$7} /CPU per request/{c=$5} $1=="context_switches"{s=$4} $1=="peer_writes"{w=$4} $1=="peer_frames"{m=$4} $1=="disk_syncs"{d=$4}
   END{print v, "cpu", c, "sw", s, "wr", w, "fr", m, "sync", d, "new", n, "read", r, "fsync", f}' $root/out$index; index=$((index+1))
done
grep -h 'cores over' $root/out0; exit 0
