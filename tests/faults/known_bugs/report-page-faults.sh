#!/bin/bash
# Of the page's faults, the one that shows without a browser: a measured port that stayed idle is missing.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
cd "$D" || exit 2
printf 'src,dst,bytes,start_ns\n0,1,100000,0\n' > f.csv
cat > e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 4}}
programs: [{run: [transport, "{index}", "{flows}"]}]
traffic: {file: f.csv}
measure: {ports: [tor0>h1, tor0>h2]}
END
"$S" run e.yaml -o out --state "$D/state" && "$S" report out -o report.html || exit 2
python3 - <<'END'
import json, re, sys
data = json.dumps(json.loads(re.search(r'<script id="data"[^>]*>(.*?)</script>', open('report.html').read())[1]))
sys.exit(2 if '"tor0>h1"' not in data else 0 if '"tor0>h2"' in data else 1)
END
