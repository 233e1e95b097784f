#!/usr/bin/env python3
"""Runs each argument as $LOG_VARIANTS on a fresh cluster. See journal/raft-log.md."""
import collections, glob, json, os, shutil, subprocess, sys, tempfile, time

scale = float(os.environ.get("SCALE", 1))
def run_shell(command): return subprocess.run(command, shell=True, executable="bash", stdout=subprocess.PIPE, text=True).stdout
def read_counters(directory, pids):
    time.sleep(0.12)
    total = collections.Counter()
    for path in glob.glob(directory + "/*.json"): total.update(json.load(open(path)))
    for pid in pids:
        total["io"] += int(open(f"/proc/{pid}/io").read().split()[11])
        total["cpu"] += 10000 * sum(map(int, open(f"/proc/{pid}/stat").read().split()[13:15]))
    device = os.stat(".").st_dev
    fields = list(map(int, open(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read().split()))
    total.update(device=fields[6] * 512, writes=fields[4] * 1000, flushes=fields[15] * 1000)
    return total

for variants in sys.argv[1:]:
    directory, counters = tempfile.mkdtemp(dir=os.path.abspath("bin")), tempfile.mkdtemp(dir="/dev/shm")
    os.environ.update(LOG_VARIANTS="trial," + variants, LOG_COUNTERS=counters)
    run_shell(f"sync -f .; bin/dedupvol cluster up --dir {directory} --base-port 23600")
    pids = run_shell(f"pgrep -f '[s]erve.*{directory}'").split()
    line = variants + ":"
    for name, arguments, count in [("new", "small-new", 6000), ("d64", "small-duplicate", 14000), ("d512", "small-duplicate --clients 512", 24000), ("one", "serial", 300)]:
        count = int(count * scale)
        before = read_counters(counters, pids)
        rows = json.loads(run_shell(f"set -a; . {directory}/env; bin/dedupvol bench --json --keep --count {count} {arguments}"))["rows"]
        delta = read_counters(counters, pids) - before
        delta = {key: round(value / count) for key, value in delta.items()}
        if name == "one": line += " one " + ",".join(f"{row['class'][0]}{row['p50_ms']:.2f}" for row in rows)
        else:
            row = max(rows, key=lambda row: row["count"])
            line += f" {name} {count / row['seconds']:.0f}/s p{row['p99_ms']:.0f} {delta.pop('io') // 1000}/{delta.pop('device') // 1000}kB c{delta.pop('cpu')}"
        if any(row["failures"] for row in rows): line += " FAILURES"
        if name in ("d64", "one") and "raftSyncs" in delta: line += " us" + "/".join(str(1000 * delta.get(kind + "Us", 0) // (delta.get(kind + "Syncs") or 1)) for kind in ("raft", "wal", "seg"))
        if name[0] == "d" and variants == sys.argv[1]: line += " [" + " ".join(f"{key}={value}" for key, value in delta.items() if value and "Us" not in key) + "]"
    print(line, flush=True)
    run_shell(f"bin/dedupvol cluster down --dir {directory}")
    shutil.rmtree(directory), shutil.rmtree(counters)
