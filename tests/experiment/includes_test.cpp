#include "experiment/fixture.hpp"

namespace slowlight {
namespace {

using Includes = ExperimentFolder;

TEST_F(Includes, lie_under_the_file_in_order_and_each_counts_once) {
  create_directory(folder_ / "parts");
  write("parts/base.yaml",
        std::string(kSmallExperiment) + "seed: 2\nvars: {a: base, b: base, c: base, d: base}");
  write("parts/one.yaml", "\xef\xbb\xbfinclude: base.yaml\r\nvars: {a: one, b: one}\r\n");
  write("parts/two.yaml", "include: [./base.yaml, empty.yaml]\nvars: {b: two, c: two}");
  write("parts/empty.yaml", "# nothing yet\n");
  const Experiment merged = load("vars: {c: own, d: null}\ninclude: [parts/one.yaml, parts/two.yaml]");
  EXPECT_EQ(merged.vars, (std::map<std::string, std::string>{{"a", "one"}, {"b", "two"}, {"c", "own"}}));
  EXPECT_EQ(merged.seed, 2);
  remove_all(folder_ / "parts");
  EXPECT_EQ(load(merged.resolved_yaml).vars, merged.vars);
}

TEST_F(Includes, errors_name_the_file_and_line_that_has_them) {
  const std::string main = "include: a.yaml\n" + std::string(kSmallExperiment);
  EXPECT_THAT(refusal(main), Says("run.yaml:1:", "no file"));
  write("a.yaml", "\n\ntopology: {latency: 2}");
  EXPECT_THAT(refusal(main), Says("a.yaml:3: topology.latency"));
  write("a.yaml", "\ninclude: b.yaml");
  for (const std::string back : {"run", "a", "b"}) {
    write("b.yaml", "seed: 1\ninclude: " + back + ".yaml");
    EXPECT_THAT(refusal(main), Says("b.yaml:2:", "include itself"));
  }
  write("b.yaml", "[1, 2]");
  EXPECT_THAT(refusal(main), Says("a.yaml:2:", "holds no settings"));
  EXPECT_THAT(refusal_with({"include=a.yaml"}), Says("top of the file"));
}

}  // namespace
}  // namespace slowlight
