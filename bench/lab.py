#!/usr/bin/python3
"""lab.py CASE SEED NAME:ENV=V,--option=V,@build ...   Laboratory: one run of each variant, with its phases."""
import json, os, random, shutil, subprocess, sys, tempfile, time
from collections import defaultdict
from cases import CASES
case, seed, variants = CASES[sys.argv[1]], sys.argv[2], sys.argv[3:]
random.shuffle(variants)
def stat():
    return [int(x) / 100 for x in open('/proc/stat').readline().split()[1:]]
out = {}
blocks = defaultdict(lambda: [0, 0])
for variant in variants:
    name, _, rest = variant.partition(':')
    words = [w for w in rest.split(',') if w]
    d = tempfile.mkdtemp()
    env = dict(os.environ, LAB_LOG=d + '/log', **dict(w.split('=') for w in words if w[0] not in '-@+'))
    build = next((w[1:] for w in words if w[0] == '@'), 'build')
    cores = sorted(os.sched_getaffinity(0))[:case.threads]
    s0, t0 = stat(), time.monotonic()
    subprocess.run([build + '/slowlight', 'run', case.file, '-o', d + '/out', f'--set=seed={seed}',
                    *[f'--set={k}={v}' for k, v in case.settings.items()], *[w for w in words if w[0] == '-']],
                   env=env, check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, preexec_fn=lambda: os.sched_setaffinity(0, cores))
    t1, s1 = time.monotonic(), stat()
    subprocess.run([build + '/slowlight', 'verify', d + '/out'], check=True, stdout=subprocess.DEVNULL)
    t2 = time.monotonic()
    summary = json.load(open(d + '/out/summary.json'))
    text = f"{name} {t1-t0:.2f} v{t2-t1:.2f} cpu{summary['cpu_s']:.0f} st{s1[7]-s0[7]:.1f} {summary['digest'][:4]}"
    if os.path.exists(d + '/log'):
        spans, n, last, runs, busy, vms = defaultdict(float), defaultdict(float), t0, [], [], []
        for kind, key, value in map(str.split, open(d + '/log')):
            value = float(value)
            if kind == 'b':
                bucket, v, work = key.split(',')
                blocks[bucket, v][0] += value
                blocks[bucket, v][1] += float(work)
            elif kind == 'n':
                if key == 'vms': vms.append(value)
                n[key] += value
                if key == 'busy': busy.append(value)
            else:
                spans[key] += value - last
                if key == 'run': runs.append(value - last)
                last = value
        spans['exit'] = t1 - last
        if '+q' not in words:
            text += ' ' + ' '.join(f'{k[:-3]}{v/1e9:.2f}' if k.endswith('_ns') else f'{k[:4]}{v:.0f}' for k, v in n.items() if v)
        if '+' in words:
            text += ' | ' + ' '.join(f'{k}{v*1e3:.0f}' for k, v in spans.items())
            parts, at = defaultdict(lambda: [0, 0, 0]), 0
            for i, (r, b, v) in enumerate(zip(runs, busy, vms)):
                at += v
                part = parts[i if len(runs) < 25 else int(at / 12)]
                part[:] = part[0] + r, part[1] + b, at
            text += ' | ' + ' '.join(f'{at:.1f}:{r:.2f}:{100*b/r/len(cores):.0f}' for r, b, at in parts.values())
    if '+c' in words:
        import csv
        sums = defaultdict(lambda: [0, 0])
        try:
            for row in csv.DictReader(open(d + '/out/counters.csv')):
                tier = next(iter(row.values()))[0]
                sums[tier][0] += int(row['pauses'] or 0)
                sums[tier][1] += int(row['paused_ns'] or 0)
        except Exception as error:
            text += repr(error)
        text += f" {summary['digest']} {dict(sums)}"
    out[name] = text
    shutil.rmtree(d)
for name in sorted(out): print(out[name])
for bucket in sorted({b for b, _ in blocks}):
    print('blocks', bucket, *[f'{w / max(n, 1e-9) * (1000 if n >= 5 and n == int(n) else 1):.2f}' for (b, v), (w, n) in sorted(blocks.items()) if b == bucket])
