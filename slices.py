#!/usr/bin/env python3
"""slices.py VARIANTS PID_GLOB LOG COMMAND...: runs COMMAND, and prints the CPU time and latencies of each variant."""
import collections, glob, statistics, subprocess, sys, time
variants, log = sys.argv[1].split("/"), sys.argv[3]
process, samples = subprocess.Popen(sys.argv[4:]), {}
while process.poll() is None:
    time.sleep(1 - time.time() % 1)
    second, cpu = round(time.time()), 0
    try:
        for path in glob.glob(sys.argv[2]):
            cpu += time.clock_gettime_ns((~int(open(path).read()) << 3) | 2)
        samples[second] = cpu
    except (OSError, ValueError):
        pass
rows = [line.split() for line in open(log)]
first, last = int(min(float(r[0]) for r in rows)) + 2, int(max(float(r[0]) for r in rows))
first += (last - first) % len(variants)
counts, latencies = collections.Counter(), collections.defaultdict(list)
for start, name, milliseconds, _ in rows:
    if first <= int(float(start)) < last:
        counts[int(float(start))] += 1
        latencies[int(float(start)) % len(variants), name].append(float(milliseconds))
for index, variant in enumerate(variants):
    seconds = [s for s in range(first, last) if s % len(variants) == index and s in samples and s + 1 in samples and counts[s]]
    costs = [(samples[s + 1] - samples[s]) / 1e6 for s in seconds]
    text = f"{variant} n/s {sum(counts[s] for s in seconds) / len(seconds):.0f} cpu {sum(costs) / sum(counts[s] for s in seconds):.3f} med {statistics.median(c / counts[s] for c, s in zip(costs, seconds)):.3f}"
    for name in "save-new", "save-duplicate", "read":
        if values := sorted(latencies[index, name]):
            text += f" {name[-4:]} {values[len(values) // 2]:.2f}/{values[len(values) * 99 // 100]:.0f}"
    print(text)
