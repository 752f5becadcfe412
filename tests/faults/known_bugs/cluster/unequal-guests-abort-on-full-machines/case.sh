#!/bin/bash
# The real coordinator on simulated machines with two hosts to spare. CONTROL=1 gives them half as much room again.
test=$(dirname "$1")/tests/cluster/cluster_test
[ -x "$test" ] || { echo "$test is not built"; exit 2; }
name=DISABLED_and_with_no_room_to_spare; [ "$CONTROL" ] && name=so_does_one_with_a_few_very_large_hosts
aborts=$("$test" --gtest_also_run_disabled_tests --gtest_filter="Capacity.$name" | grep -c Failure)
echo "$aborts of 60 clusters abort. Due: none."
[ "$aborts" = 0 ]
