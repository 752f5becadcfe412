#!/bin/bash
# Usage: bash spin-in-parallel-streams.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
SL=$(realpath "$1") && WORK=$(mktemp -d) || exit 2
trap 'rm -rf "$WORK"' EXIT
mkdir "$WORK/e" && cd "$WORK/e" || exit 2
JDK=/usr/lib/jvm/java-17-openjdk-amd64
# Each round makes calls, so no long computation can meet the watchdog.
cat > Q.java <<'END'
import java.util.stream.*;
public class Q {
  public static void main(String[] a) throws Exception {
    long s = 0;
    for (int i = 0; i < 2000; i++) {
      s += IntStream.range(0, 300).parallel().mapToLong(x -> System.nanoTime() > 0 ? x : 0).sum();
      s += IntStream.range(0, 200).boxed().parallel().collect(Collectors.groupingByConcurrent(x -> x % 7)).size();
      s += IntStream.range(0, 200).parallel().map(x -> x * 31 % 17).sorted().toArray()[5];
      if (i % 50 == 0) Thread.sleep(1);
    }
    System.out.println(s);
  }
}
END
$JDK/bin/javac Q.java || exit 2
cat > e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
host: {watchdog: 2s}
programs: [{hosts: 0, run: [$JDK/bin/java, "-XX:-UsePerfData", "-XX:ActiveProcessorCount=4", -cp, ., Q]}]
END
timeout -k 5 500 "$SL" run e.yaml -o ../out --state ../state > ../log 2>&1 && exit 0
grep 'aborted.*host.watchdog' ../log && exit 1
exit 2
