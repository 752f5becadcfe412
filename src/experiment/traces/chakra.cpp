#include "experiment/traces/chakra.hpp"

#include <nlohmann/json.hpp>
#include <numeric>
#include <protozero/exception.hpp>
#include <regex>
#include <set>
#include <unordered_map>

#include "experiment/limits.hpp"
#include "experiment/text.hpp"
#include "experiment/traces/chakra_nodes.hpp"
#include "experiment/traces/collective_order.hpp"

namespace slowlight {
namespace {

// The schema's NodeType and CollectiveCommType, by number.
constexpr auto kChakraTypes = std::to_array<std::string_view>(
    {"INVALID_NODE", "METADATA_NODE", "MEM_LOAD_NODE", "MEM_STORE_NODE", "COMP_NODE", "COMM_SEND_NODE",
     "COMM_RECV_NODE", "COMM_COLL_NODE", "STORAGE_NODE", "DATA_OP_NODE"});
constexpr auto kChakraCollectives =
    std::to_array<std::string_view>({"ALL_REDUCE", "REDUCE", "ALL_GATHER", "GATHER", "SCATTER", "BROADCAST",
                                     "ALL_TO_ALL", "REDUCE_SCATTER", "REDUCE_SCATTER_BLOCK", "BARRIER"});

std::string enumerator(std::span<const std::string_view> names, uint64_t number) {
  return number < names.size() ? std::string(names[number]) : std::to_string(number);
}

// "step.3.et" is "step.", 3 and ".et".
struct RankFileName {
  static std::optional<RankFileName> of(const Path& file) {
    static const std::regex kForm(R"((.*[._])(0|[1-9][0-9]{0,6})(\.et(\.gz)?))");
    const std::string name = file.filename();
    std::smatch parts;
    if (!std::regex_match(name, parts, kForm)) return {};
    return RankFileName{parts[1], static_cast<uint32_t>(std::stoul(parts[2])), parts[3]};
  }

  std::string for_rank(uint32_t other) const { return fmt::format("{}{}{}", prefix, other, suffix); }

  std::string prefix;
  uint32_t rank = 0;
  std::string suffix;
};

// By the highest that is there, so that a gap is noticed.
uint32_t count_rank_files(InputFiles& files, const Path& folder, const RankFileName& name) {
  return std::stoul(files.answer("ranks of " + (folder / name.for_rank(0)).string(), [&] {
    uint32_t last = name.rank;
    std::error_code error;
    for (const auto& entry : fs::directory_iterator(folder, error)) {
      const auto other = RankFileName::of(entry.path());
      if (other && other->for_rank(0) == name.for_rank(0)) last = std::max(last, other->rank);
    }
    if (error)
      throw InputError("cannot list {}: {}.\nCheck its permissions.", folder.string(), error.message());
    return std::to_string(last + 1);
  }));
}

class ChakraReader {
 public:
  explicit ChakraReader(Trace& trace) : trace_(trace) {
    std::vector<uint32_t> all(trace.ranks);
    std::iota(all.begin(), all.end(), 0);
    trace_.add_group(all);
  }

  // False unless `ranks` lists different ranks of the trace, and agrees with what is known. None means all.
  bool define_group(const std::string& name, const nlohmann::json& ranks) {
    const auto is_rank = [&](const nlohmann::json& rank) {
      return rank.is_number_unsigned() && rank < trace_.ranks;
    };
    if (!ranks.is_array() || !std::all_of(ranks.begin(), ranks.end(), is_rank)) return false;
    const auto members = ranks.get<std::vector<uint32_t>>();
    if (std::set(members.begin(), members.end()).size() != members.size()) return false;
    const std::vector<uint32_t>&all = trace_.members_of(kAllRanks), &listed = members.empty() ? all : members;
    const auto [group, is_new] = groups_.try_emplace(name, kAllRanks);
    if (is_new && (!is_default(name) || listed != all)) group->second = trace_.add_group(listed);
    return trace_.members_of(group->second) == listed;
  }

  // Sends that differ only in size are told apart by it, if their receives state the same sizes.
  void match_sizes() {
    const auto way_of = [](const TraceStep& step) {
      return step.kind == StepKind::kSend ? std::tuple(step.rank, step.peer, step.channel, step.tag)
                                          : std::tuple(step.peer, step.rank, step.channel, step.tag);
    };
    std::map<decltype(way_of(step_)), std::vector<TraceStep*>> ways;
    for (TraceStep& step : trace_.steps) {
      if (step.kind == StepKind::kSend || step.kind == StepKind::kReceive)
        ways[way_of(step)].push_back(&step);
    }
    uint32_t next_channel = channels_.size();
    for (const auto& [way, steps] : ways) {
      struct Size {
        int64_t unmatched = 0;
        uint32_t channel = 0;
      };
      std::map<uint64_t, Size> sizes;
      for (const TraceStep* step : steps)
        sizes[step->bytes].unmatched += step->kind == StepKind::kSend ? 1 : -1;
      if (std::ranges::any_of(sizes, [](const auto& size) { return size.second.unmatched != 0; })) continue;
      for (auto& [bytes, size] : sizes) size.channel = next_channel++;
      for (TraceStep* step : steps) step->channel = sizes[step->bytes].channel;
    }
  }

  void read_rank(uint32_t rank, ByteView bytes) {
    if (!is_chakra_metadata(take_chakra_message(bytes))) throw protozero::exception();
    const auto first = static_cast<uint32_t>(trace_.steps.size());
    Steps steps;
    uint64_t dependencies = 0, callers_max = 0;
    for (ByteView rest = bytes; !rest.empty();) {
      node_ = decode_chakra_node(take_chakra_message(rest));
      step_ = {.rank = rank, .place = node_.id};
      read_node();
      if (!steps.emplace(node_.id, trace_.add(step_)).second)
        trace_.fail(step_, "two nodes have this id.\nGive each its own.");
      trace_.require_room_for_dependencies(step_, dependencies += node_.dependencies);
      callers_max = std::max(callers_max, node_.callers);
    }
    add_dependencies(bytes, first, steps, callers_max == 1);
  }

 private:
  using Steps = std::unordered_map<uint64_t, uint32_t>;  // by id
  static constexpr uint32_t kAllRanks = 0;

  // Chakra's converter stores a node's one caller as its ctrl_deps, and the order in data_deps. It names
  // callers that it leaves out. Where it has cut operators into parts, callers make circles, and so show that
  // they are no order.
  void add_dependencies(ByteView nodes, uint32_t first, const Steps& steps, bool may_be_callers) {
    const auto add = [&](bool controls) {
      uint32_t step = first;
      for (ByteView rest = nodes; !rest.empty(); ++step) {
        for_each_chakra_dependency(take_chakra_message(rest), [&](uint64_t id, bool is_control) {
          if (is_control != controls) return;
          if (const auto awaited = steps.find(id); awaited != steps.end())
            return trace_.add(TraceDependency{step, awaited->second});
          if (!is_control)
            trace_.fail(trace_.steps[step],
                        "it depends on node {}, which is not there.\nCheck that the file is whole.", id);
        });
      }
      return trace_.dependencies.size();
    };
    const size_t before = trace_.dependencies.size(), with_data = add(false);
    if (add(true) == with_data || !may_be_callers) return;
    if (steps_in_order(first, trace_.steps.size(), std::span(trace_.dependencies).subspan(before)).size() !=
        steps.size())
      trace_.dependencies.resize(with_data);
  }

  static bool is_default(const std::string& group) { return group.empty() || group == "0"; }

  uint64_t attribute(std::string_view name, uint64_t max, std::optional<uint64_t> absent = {}) const {
    const auto found = node_.numbers.find(name);
    if (found == node_.numbers.end()) {
      if (!absent) trace_.fail(step_, "it has no integer attribute {}.\nAdd it to the trace.", name);
      return *absent;
    }
    if (static_cast<uint64_t>(found->second) > max) {
      trace_.fail(
          step_, "its {} is {}, but must be from 0 to {}.\nCheck the trace, and that each rank has its file.",
          name, found->second, max);
    }
    return found->second;
  }

  void read_node() {
    const std::string type = enumerator(kChakraTypes, node_.type);
    if (node_.name.find("process_group:init") != std::string_view::npos) read_groups();
    // The converter once gave these types to the CPU's call too, beside the kernel that has the kind or the
    // peer.
    static const std::map<std::string, std::string_view> kKernelsAttributes = {
        {"COMM_COLL_NODE", "comm_type"}, {"COMM_SEND_NODE", "comm_dst"}, {"COMM_RECV_NODE", "comm_src"}};
    const auto own = kKernelsAttributes.find(type);
    const bool launches = own != kKernelsAttributes.end() && !node_.numbers.contains(own->second) &&
                          attribute("is_cpu_op", 1, 0) != 0;
    if (type == "COMP_NODE" || launches) {
      read_computation();
    } else if (type == "COMM_SEND_NODE") {
      read_message(StepKind::kSend, "comm_src", "comm_dst");
    } else if (type == "COMM_RECV_NODE") {
      read_message(StepKind::kReceive, "comm_dst", "comm_src");
    } else if (type == "COMM_COLL_NODE") {
      read_collective();
    } else if (type == "MEM_LOAD_NODE" || type == "MEM_STORE_NODE") {
      read_memory_access(type);
    } else if (type != "METADATA_NODE" && type != "INVALID_NODE") {
      trace_.fail(step_, "the type {} is not supported.\nMake it a COMP_NODE of its duration.", type);
    }
  }

  // PyTorch's JSON, inside a list of one string as Python prints it.
  void read_groups() {
    const std::string_view values = node_.input_values;
    if (values.size() <= 4) return;
    const auto list = nlohmann::json::parse(values.substr(2, values.size() - 4), nullptr, false);
    for (const nlohmann::json& group : list) {
      if (!group.contains("pg_name") || !group["pg_name"].is_string() || !group.contains("ranks")) continue;
      if (define_group(group["pg_name"], group["ranks"])) continue;
      trace_.fail(
          step_,
          "the process group {} is not one list of different ranks below {}.\nCheck that each rank has its "
          "file, and that they belong together.",
          quoted_text(group["pg_name"].get<std::string>()), trace_.ranks);
    }
  }

  void read_computation() {
    if (node_.duration_us == 0 && attribute("num_ops", INT64_MAX, 0) != 0)
      trace_.fail(
          step_,
          "it has num_ops but no duration, and a roofline is not supported.\nGive it duration_micros.");
    read_duration();
    step_.processor = attribute("is_cpu_op", 1, 0);
  }

  // The schema gives neither a memory's place nor its speed, so all that is known is the time.
  void read_memory_access(std::string_view what) {
    if (node_.duration_us == 0)
      trace_.fail(step_, "a {} is played as its duration, and it has none.\nGive it duration_micros.", what);
    read_duration();
  }

  void read_duration() {
    if (node_.duration_us > static_cast<uint64_t>(kDurationMax / 1us))
      trace_.fail(step_, "its duration is over the limit of 30 days.\nCorrect it.");
    step_.time = std::chrono::microseconds(node_.duration_us);
  }

  void read_message(StepKind kind, std::string_view own_end, std::string_view other_end) {
    if (attribute(own_end, trace_.ranks - 1, step_.rank) != step_.rank)
      trace_.fail(step_, "its {} is not {}, whose file this is.\nCheck the files' names.", own_end,
                  step_.rank);
    step_.kind = kind;
    step_.peer = attribute(other_end, trace_.ranks - 1);
    step_.tag = attribute("comm_tag", INT64_MAX, 0);
    const std::string name = group_name();
    step_.channel = channels_.try_emplace(is_default(name) ? "" : name, channels_.size()).first->second;
    step_.bytes = kind == StepKind::kSend ? attribute("comm_size", kFlowBytesMax)
                                          : attribute("comm_size", UINT64_MAX, 0);
  }

  std::string group_name() const {
    return node_.numbers.contains("pg_name") ? std::to_string(node_.numbers.at("pg_name"))
                                             : std::string(node_.group);
  }

  uint32_t group() const {
    const std::string name = group_name();
    if (const auto known = groups_.find(name); known != groups_.end()) return known->second;
    if (is_default(name)) return kAllRanks;
    trace_.fail(
        step_,
        "nothing says who is in its process group, {}.\nSet traffic.process_groups to a JSON file such as "
        "{{\"1\": [0, 2]}}.",
        quoted_text(name));
  }

  // Chakra's converter records no root. In a ring, that decides only which one hop is idle.
  void require_first_as_root() const {
    const uint32_t first = trace_.members_of(step_.peer).front();
    if (attribute("comm_src", trace_.ranks - 1, first) == first) return;
    trace_.fail(step_,
                "a BROADCAST starts at its group's first rank, {}, and this one's comm_src is another.\nUse "
                "sends, or a group that begins with its root.",
                first);
  }

  // comm_size is what a rank puts in.
  void read_collective() {
    using enum CollectiveShape;
    static const std::map<std::string, CollectiveShape> kShapes = {
        {"ALL_REDUCE", kRingAllReduce},     {"ALL_GATHER", kAllGather},
        {"REDUCE_SCATTER", kReduceScatter}, {"REDUCE_SCATTER_BLOCK", kReduceScatter},
        {"ALL_TO_ALL", kAllToAll},          {"BARRIER", kRingAllReduce},
        {"BROADCAST", kBroadcast}};
    const std::string type = enumerator(kChakraCollectives, attribute("comm_type", INT64_MAX));
    if (!kShapes.contains(type)) {
      trace_.fail(step_,
                  "the collective {} is not supported.\nUse ALL_REDUCE, ALL_GATHER, REDUCE_SCATTER, "
                  "ALL_TO_ALL, BROADCAST, BARRIER, or sends.",
                  type);
    }
    if (node_.omits_a_dimension)
      trace_.fail(
          step_, "an involved_dim that leaves out a dimension is not supported.\nGive it a pg_name instead.");
    step_.kind = StepKind::kCollective;
    step_.shape = kShapes.at(type);
    step_.peer = group();
    if (step_.shape == kBroadcast) require_first_as_root();
    const uint64_t members = trace_.members_of(step_.peer).size(),
                   parts = step_.shape == kAllGather ? members : 1;
    const uint64_t size = type == "BARRIER" ? 0 : attribute("comm_size", kFlowBytesMax / parts);
    step_.bytes = std::max<uint64_t>(1, size) * parts;
    if (step_.shape == kAllToAll) step_.bytes = (step_.bytes - 1) / members + 1;
  }

  Trace& trace_;
  std::map<std::string, uint32_t> groups_;
  std::map<std::string, uint32_t>
      channels_;     // of sends and receives, by group; its members need not be known
  ChakraNode node_;  // that is being read
  TraceStep step_;   // that it becomes
};

}  // namespace

bool is_chakra_trace(std::string_view name) { return name.ends_with(".et") || name.ends_with(".et.gz"); }

Trace read_chakra_trace(const Setting& file, const Setting& groups, const Path& folder) {
  file.file(folder);  // refuses one that is not there
  const Path home = (folder / file.text()).parent_path();
  const auto name = RankFileName::of(file.text());
  if (!name)
    file.fail("names a Chakra trace without its rank.\nName the files as in step.0.et and step.1.et.");
  const auto path_of = [home, form = *name](uint32_t rank) { return (home / form.for_rank(rank)).string(); };
  Trace trace{
      .place_of =
          [=](const TraceStep& step) { return fmt::format("{}: node {}", path_of(step.rank), step.place); },
      .ranks = count_rank_files(file.files(), home, *name)};
  ChakraReader reader(trace);
  if (groups) {
    const auto all = nlohmann::json::parse(file.files().text(groups.file(folder), kExperimentFileBytesMax),
                                           nullptr, false);
    if (!all.is_object())
      groups.fail("names a file that is no JSON object.\nWrite it as in {{\"1\": [0, 2]}}.");
    for (const auto& [key, ranks] : all.items()) {
      if (!reader.define_group(key, ranks))
        groups.fail("has a group {} that is no list of different ranks below {}.\nCorrect it.",
                    quoted_text(key), trace.ranks);
    }
  }
  uint64_t total_bytes = 0;
  for (uint32_t rank = 0; rank < trace.ranks; ++rank) {
    const Bytes bytes = file.files().unzipped(path_of(rank), kDataFileBytesMax);
    total_bytes += bytes.size();
    if (total_bytes > kDataFileBytesMax)
      file.fail("names a trace whose files pass the limit of {}.\nPlay a shorter one.",
                format_bytes(kDataFileBytesMax));
    try {
      reader.read_rank(rank, bytes);
    } catch (const protozero::exception&) {
      throw InputError(
          "{} is cut short, or is no Chakra trace of schema 0.0.4 or later.\nCopy or convert it again.",
          path_of(rank));
    }
  }
  reader.match_sizes();
  return trace;
}

}  // namespace slowlight
