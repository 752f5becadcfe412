// Holds docs/experiment.schema.json to the keys and words that the parser itself declares.
#include <nlohmann/json.hpp>
#include <set>

#include "experiment/document.hpp"
#include "experiment/fixture.hpp"
#include "experiment/unbuilt_kernels.hpp"

namespace slowlight {
namespace {

using nlohmann::json;

// Between them, these use every map that an experiment can have.
constexpr std::string_view kSamples[] = {R"(
topology:
  fat_tree: {pods: 2, racks_per_pod: 2, hosts_per_rack: 2}
  rate: {host: 100Gbps}
  latency: {host: 1us}
switch:
  ecn: {min: 10kB}
  trim: {}
  shared_buffer: {}
  pfc: {priorities: 3}
  overrides: [{switches: core0, ecn: [{min: 1kB, priorities: 3}]}]
  tor: {by_rate: {100Gbps: {telemetry: true}}}
host: {ipv6: true, clock_offset: -5us..5us, clock_drift: 20ppm, rx_delay: {min: 1us, max: 2us}}
programs: [{run: /bin/true}]
traffic:
  sizes: {cdf: hadoop}
  load: 0.1
  duration: 1ms
  zipf: {}
  backgrounds: [{name: more, sizes: 1kB, load: 0.1}]
  incast: {senders: 2, size: 1kB}
  request_reply: {request: 1kB, reply: 1kB, load: 0.1}
  permutation: {size: 1kB}
  training_step: {forward: 1ms, data: {size: 1kB}}
faults: [{switch: core0, down: true}]
measure: {pcap: {hosts: 0}}
)",
                                         R"(
topology: {graph: {hosts: 2, switches: s, links: [{between: [all, s]}]}}
programs: [{run: /bin/true}]
host: {rdma: {}, overrides: [{hosts: 0, stack: linux, linux: {offloads: {receive: false}}}]}
traffic: {file: flows.cm, start_unit: us, export: hpcc}
)",
                                         R"(
topology: {graph: {hosts: 2, switches: s, links: [{between: [all, s]}]}}
programs: [{run: /bin/true}]
traffic: {file: one.txt, ranks: {hosts: [1, 0], one_stage: true}}
switch: {own: {code: own.c}}
)",
                                         R"(
topology:
  dragonfly: {switches_per_group: 2, hosts_per_switch: 1}
  rate: {host: 100Gbps, local: 100Gbps, global: 100Gbps}
  latency: {host: 1us, local: 1us, global: 1us}
programs: [{run: /bin/true}]
)"};

class Schema : public ExperimentFolder {
 protected:
  // The form of `schema`, among those that it refers to, which has this keyword, and in it `key` if one is
  // given.
  const json* form_with(const json& schema, const char* keyword, const std::string& key = "") const {
    if (schema.contains("$ref"))
      return form_with(root_.at(json::json_pointer(schema["$ref"].get<std::string>().substr(1))), keyword,
                       key);
    if (!schema.contains("anyOf"))
      return schema.contains(keyword) && (key.empty() || schema[keyword].contains(key)) ? &schema : nullptr;
    for (const json& form : schema["anyOf"]) {
      if (const json* found = form_with(form, keyword, key)) return found;
    }
    return nullptr;
  }

  void compare(const Document& value, const json& schema) {
    if (value.kind == Document::Kind::kText) {
      if (!value.allowed.empty() && schema.contains("enum")) {
        EXPECT_EQ(json(value.allowed), schema["enum"]) << value.path;
      }
    } else if (value.kind == Document::Kind::kList) {
      const json* list = form_with(schema, "items");
      ASSERT_NE(list, nullptr) << value.path;
      for (const Document& item : value.children) compare(item, (*list)["items"]);
    } else if (!value.allowed.empty()) {
      compare_keys(value, schema);
    } else if (const json* map = form_with(schema, "additionalProperties")) {
      for (const Document& entry : value.children) compare(entry, (*map)["additionalProperties"]);
    }
  }

  void compare_keys(const Document& map, const json& schema) {
    const json* form = form_with(schema, "properties", std::string(map.allowed.back()));
    ASSERT_NE(form, nullptr) << "add " << map.path << " to " << SCHEMA_FILE;
    compared_.insert(form);
    const json& properties = (*form)["properties"];
    std::vector<std::string> keys;
    for (const auto& property : properties.items()) keys.push_back(property.key());
    ASSERT_THAT(keys, testing::UnorderedElementsAreArray(map.allowed))
        << "at '" << map.path << "' in " << SCHEMA_FILE;
    for (const Document& entry : map.children) {
      if (properties.contains(entry.key)) compare(entry, properties[entry.key]);
    }
  }

  void expect_compared(const json& schema) const {
    EXPECT_TRUE(!schema.contains("properties") || compared_.contains(&schema)) << "no sample uses " << schema;
    if (!schema.is_structured()) return;
    for (const json& part : schema) expect_compared(part);
  }

  const json root_ = json::parse(read_file(SCHEMA_FILE));
  std::set<const json*> compared_;
};

TEST_F(Schema, has_exactly_the_keys_and_words_of_the_parser) {
  write("one.txt", "HYBRID_TRANSFORMER\n1\na -1 1 ALLGATHER 80 1 NONE 0 1 NONE 0 1\n");
  write("own.c", "#include \"slowlight_switch.h\"\nconst struct switch_hooks hooks = {0};\n");
  write("flows.cm", "Nodes 2\n0->1 start 1 size 1\n");
  for (std::string_view sample : kSamples) {
    Document document = parse_document(sample, "sample");
    UnbuiltKernels files;
    document.files = &files;
    resolve_experiment(document, folder_ / "sample", {});
    compare(document, root_);
  }
  expect_compared(root_);
}

}  // namespace
}  // namespace slowlight
