#!/bin/bash
# The summary's count of an RDMA poller's calls follows where epochs end. CONTROL=1 makes every call.
source "$(dirname "$0")/../../lib.sh"
[ "$CONTROL" ] && export SLOWLIGHT_TEST_WITHOUT=skipping
mkdir x && cat > x/e.yaml <<END
stop: 1ms
dilation: 1000
topology: {fat_tree: {racks_per_pod: 2, hosts_per_rack: 4}}
host: {nics: 3, cores: 4, rdma: {}}
programs: [{run: [rdma, "{index}", "{flows}", --poll, "1"]}]
traffic: {duration: 1ms, incast: {senders: 6, size: 64kB, load: 0.03}}
END
for epoch in 1s 15ms; do
  "$S" run x/e.yaml -o $epoch --epoch $epoch --threads 1 >>run.log 2>&1 || unfit "the run"
done
[ "$(field 1s digest)" = "$(field 15ms digest)" ] || unfit "the digests differ"
[ "$(field 1s polling)" = "$(field 15ms polling)" ] || { echo "the counts differ"; exit 1; }
