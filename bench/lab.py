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
        spans, n, last, runs, busy = defaultdict(float), defaultdict(float), t0, [], []
        for kind, key, value in map(str.split, open(d + '/log')):
            value = float(value)
            if kind == 'n':
                n[key] += value
                if key == 'busy': busy.append(value)
            else:
                spans[key] += value - last
                if key == 'run': runs.append(value - last)
                last = value
        spans['exit'] = t1 - last
        text += ' ' + ' '.join(f'{k[:-3]}{v/1e9:.1f}' if k.endswith('_ns') else f'{k[:4]}{v:.0f}' for k, v in n.items() if v)
        text += ' | ' + ' '.join(f'{k}{v*1e3:.0f}' for k, v in spans.items() if '+' in words or k in ('run', 'ckpt'))
        if '+' in words: text += ' | ' + ' '.join(f'{r:.2f}:{100*b/r/len(cores):.0f}' for r, b in list(zip(runs, busy))[-16:])
    out[name] = text
    shutil.rmtree(d)
for name in sorted(out): print(out[name])
