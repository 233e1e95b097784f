#!/usr/bin/env bash
export DEDUPVOL_EXPERIMENT=none/slack200/slack500/slack1000/raw/slack500,raw/slack500,raw,direct
d=$(mktemp -d -p /var/tmp); bin/dedupvol cluster up --dir $d --nodes 12 >/dev/null; . $d/env; sleep 3
for workload; do echo "$workload"; ./slices.py $DEDUPVOL_EXPERIMENT "$d/node-*/pid" $d/log bash -c "timeout -s INT 17.5 bin/dedupvol bench --keep --heap 256MiB --request-log $d/log $workload >/dev/null 2>&1" | sed 's/slack/s/; s/ med [0-9.]*//'; done
kill -KILL $(cat $d/node-*/pid); rm -rf $d; exit 0
