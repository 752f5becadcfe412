#!/bin/bash
# A comment gives the sizes' unit in words that the reader does not know, and they are played as bytes.
# Usage: bash case.sh PATH/TO/slowlight. Exits with 1 if the fault shows, 0 if not, 2 if the set-up failed.
S=$(realpath "$1") && T=$(mktemp -d) && cd "$T" || exit 2
trap 'rm -rf "$T"' EXIT
printf '# taille en Ko\n100 0\n200 1\n' >sizes.txt
cat >e.yaml <<'END'
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
programs: [{run: [transport, "{index}", "{flows}"]}]
traffic: {sizes: {cdf: sizes.txt}, load: 0.01, duration: 100us}
END
"$S" run e.yaml -o out --threads 1 2>log
case $? in
  0) largest=$(tail -n +2 out/flows.csv | cut -d, -f4 | sort -n | tail -n 1)
     echo "the largest flow has $largest bytes"; [ "$largest" -ge 100000 ] ;;
  *) grep unit log || exit 2 ;;
esac
