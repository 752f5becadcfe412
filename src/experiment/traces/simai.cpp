// SimAI's workloads, as AICB writes them: the parallelism, a count, and a row for each layer.
#include <algorithm>
#include <array>

#include "experiment/limits.hpp"
#include "experiment/text.hpp"
#include "experiment/traces/trace.hpp"

namespace slowlight {
namespace {

constexpr std::string_view kRecomputingPolicy = "HYBRID_TRANSFORMER_FWD_IN_BCKWD";
constexpr uint64_t kForwardBytesMin = 4'096;  // to which SimAI raises that policy's forward collectives

class SimaiReader {
 public:
  SimaiReader(DataFile& file, uint32_t ranks, bool one_stage)
      : file_(file), trace_(trace_in(file)), one_stage_(one_stage) {
    trace_.ranks = ranks;
  }

  Trace read() && {
    read_header();
    make_groups();
    const Words count = file_.next_words();
    if (count.size() != 1)
      file_.fail("the number of layers should stand here, alone.\nAdd it below the first line.");
    const uint64_t declared = file_.integer(count[0], "the number of layers", 1, kTraceStepsMax);
    std::vector<std::array<Pass, 3>> layers;
    for (Words row = file_.next_words(); !row.empty(); row = file_.next_words()) {
      if (row.size() != 12)
        file_.fail("this layer has {} fields, where SimAI's have 12.\nCorrect it.", row.size());
      layers.push_back(
          {read_pass(row, kForward), read_pass(row, kInputGradient), read_pass(row, kWeightGradient)});
    }
    if (layers.size() != declared)
      file_.fail("the file declares {} layers, but has {}.\nCheck that it is whole.", declared,
                 layers.size());
    last_.assign(trace_.ranks, kNoStep);
    for (const auto& layer : layers) play(layer[kForward], true);
    for (auto layer = layers.rbegin(); layer != layers.rend(); ++layer) {
      play((*layer)[kInputGradient], true);
      play((*layer)[kWeightGradient], false);
    }
    compute(file_.line());
    return std::move(trace_);
  }

 private:
  using Words = std::vector<std::string_view>;
  enum PassKind : uint8_t { kForward, kInputGradient, kWeightGradient };
  enum GroupKind : uint8_t { kTensor, kData, kExpert, kExpertData };
  static constexpr uint32_t kNoStep = UINT32_MAX;

  struct Pass {
    Duration compute{}, update{};
    TraceStep collective;  // without bytes if there is none
    GroupKind group = kTensor;
  };

  void read_header() {
    const Words words = file_.next_words();
    raises_forward_ = words[0] == kRecomputingPolicy;
    if (!raises_forward_ && words[0] != "HYBRID_TRANSFORMER") {
      file_.fail("the policy {} is not supported.\nUse a workload of HYBRID_TRANSFORMER or {}.",
                 quoted_text(words[0]), kRecomputingPolicy);
    }
    for (size_t place = 1; place < words.size(); place += 2) {
      const std::string_view key =
          words[place].substr(0, words[place].size() - (words[place].ends_with(':') ? 1 : 0));
      read_key(key, place + 1 < words.size() ? words[place + 1] : "");
    }
    if (stages_ > 1) trace_.job = "stage";
    if (gpus_ % stages_ != 0 || gpus_ == stages_)
      file_.fail("{} GPUs do not make {} equal stages of two or more.\nCorrect all_gpus or pp.", gpus_,
                 stages_);
    if (stages_ > 1 && !one_stage_) {
      file_.fail(
          "pp is {}, but the rows are those of one stage, and do not say when stages send to each other.\nTo "
          "play one stage without the others' traffic, set traffic.ranks.one_stage: true. For a whole "
          "pipeline, use traffic.training_step.",
          stages_);
    }
    if (gpus_ != 0) trace_.ranks = gpus_ / stages_;
    if (tensor_ == 0) tensor_ = trace_.ranks;
    if (trace_.ranks % (uint64_t{tensor_} * experts_) != 0) {
      file_.fail("{} GPUs cannot be divided by model_parallel_NPU_group {} and ep {}.\nCorrect all_gpus.",
                 trace_.ranks, tensor_, experts_);
    }
  }

  // The rows are those of one stage, with every microbatch of `ga`. SimAI plays no more either: `vpp` and
  // `pp_comm` only go into its formula for the pipeline's bubble. It passes over `mode`, and over the
  // `expert_parallel_npu_group` of AICB's microbenchmarks.
  void read_key(std::string_view key, std::string_view value) {
    const auto number = [&](uint64_t min) { return file_.integer(value, key, min, kTraceRanksMax); };
    if (key == "model_parallel_NPU_group") {
      tensor_ = number(1);
    } else if (key == "ep") {
      experts_ = number(1);
    } else if (key == "all_gpus") {
      gpus_ = number(2);
    } else if (key == "pp") {
      stages_ = number(1);
    } else if (key == "checkpoints" || key == "checkpoint_initiates") {
      if (number(0) != 0) file_.fail("{0} are not supported.\nUse a workload with {0}: 0.", key);
    } else if (key != "ga" && key != "vpp" && key != "pp_comm" && key != "mode" &&
               key != "expert_parallel_npu_group") {
      file_.fail("the key {} is not supported.\nRemove it.", quoted_text(key));
    }
  }

  void make_groups() {
    const auto make = [&](GroupKind kind, uint32_t size, uint32_t stride) {
      groups_[kind].resize(trace_.ranks);
      std::vector<uint32_t> members(size);
      for (uint32_t first = 0; first < trace_.ranks; ++first) {
        if (first / stride % size != 0) continue;
        for (uint32_t place = 0; place < size; ++place) members[place] = first + place * stride;
        const uint32_t group = trace_.add_group(members);
        for (const uint32_t rank : members) groups_[kind][rank] = group;
      }
    };
    make(kTensor, tensor_, 1);
    make(kData, trace_.ranks / tensor_, tensor_);
    make(kExpert, experts_, tensor_);
    make(kExpertData, trace_.ranks / tensor_ / experts_, tensor_ * experts_);
  }

  Duration time(std::string_view word) const {
    return std::chrono::nanoseconds(file_.integer(word, "the time in nanoseconds", 0, to_ns(kDurationMax)));
  }

  // False for NONE.
  bool read_collective(std::string_view name, Pass& pass) const {
    using enum CollectiveShape;
    static const std::map<std::string_view, CollectiveShape> kShapes = {{"ALLREDUCE", kRingAllReduce},
                                                                        {"ALLGATHER", kAllGather},
                                                                        {"REDUCESCATTER", kReduceScatter},
                                                                        {"ALLTOALL", kAllToAll},
                                                                        {"BROADCAST", kBroadcast}};
    if (name == "NONE") return false;
    const std::string_view stem = name.substr(0, name.find('_')), suffix = name.substr(stem.size());
    if (!kShapes.contains(stem) || (!suffix.empty() && suffix != "_EP" && suffix != "_DP_EP")) {
      file_.fail(
          "the collective {} is not supported.\nUse NONE, ALLREDUCE, ALLGATHER, REDUCESCATTER, ALLTOALL or "
          "BROADCAST, perhaps with _EP or _DP_EP.",
          quoted_text(name));
    }
    pass.collective.shape = kShapes.at(stem);
    if (!suffix.empty()) pass.group = suffix == "_EP" ? kExpert : kExpertData;
    return true;
  }

  Pass read_pass(const Words& row, PassKind kind) {
    const size_t first = 2 + 3 * size_t{kind};
    Pass pass{time(row[first]),
              time(row[11]),
              {.kind = StepKind::kCollective, .place = file_.line()},
              kind == kWeightGradient ? kData : kTensor};
    const bool has_collective = read_collective(row[first + 1], pass);
    uint64_t bytes = file_.integer(row[first + 2], "the size in bytes", 0, kFlowBytesMax);
    pass.collective.peer = groups_[pass.group][0];
    const size_t members = trace_.members_of(pass.collective.peer).size();
    const bool has_flows = has_collective && bytes != 0 && members > 1;
    if (!has_flows) return pass;
    const uint64_t computations = kind == kWeightGradient ? 2 : 1;
    weight_ += trace_.require_room({.place = file_.line()}, computations * trace_.ranks, weight_);
    if (kind == kForward && raises_forward_) bytes = std::max(bytes, kForwardBytesMin);
    pass.collective.bytes =
        pass.collective.shape == CollectiveShape::kAllToAll ? (bytes - 1) / members + 1 : bytes;
    weight_ += trace_.require_room(pass.collective, trace_.ranks, weight_);
    return pass;
  }

  uint32_t add_after(uint32_t awaited, const TraceStep& step) {
    const uint32_t added = trace_.add(step);
    if (awaited != kNoStep) trace_.add(TraceDependency{added, awaited});
    return added;
  }

  void compute(uint64_t place) {
    for (uint32_t rank = 0; rank < trace_.ranks; ++rank)
      last_[rank] = add_after(last_[rank], {.rank = rank, .time = computing_, .place = place});
    computing_ = {};
  }

  void play(const Pass& pass, bool blocks) {
    computing_ = std::min<Duration>(computing_ + pass.compute, kDurationMax + 1s);  // which the walk refuses
    TraceStep collective = pass.collective;
    if (collective.bytes == 0) return;
    compute(collective.place);
    for (uint32_t rank = 0; rank < trace_.ranks; ++rank) {
      collective.rank = rank;
      collective.peer = groups_[pass.group][rank];
      const uint32_t step = add_after(last_[rank], collective);
      if (blocks) {
        last_[rank] = step;
      } else {
        add_after(step, {.rank = rank, .time = pass.update, .place = collective.place});
      }
    }
    if (blocks) computing_ = pass.update;
  }

  DataFile& file_;
  Trace trace_;
  bool one_stage_;
  uint32_t tensor_ = 0, experts_ = 1, stages_ = 1, gpus_ = 0;
  Duration computing_{};  // of every rank, since its last step
  bool raises_forward_ = false;
  uint64_t weight_ = 0;                          // that the rows so far will have
  std::array<std::vector<uint32_t>, 4> groups_;  // by GroupKind and rank
  std::vector<uint32_t> last_;                   // by rank, the step that its next one follows
};

}  // namespace

// ASTRA-sim's older policies stand alone on their line. They are known here so as to be refused by name.
bool is_simai_workload(DataFile& file) {
  const auto first = file.next_words(), second = file.next_words(), third = file.next_words();
  file.rewind();
  return !first.empty() && (first[0].starts_with("HYBRID_TRANSFORMER") ||
                            (second.size() == 1 && third.size() >= 12 && third[1] == "-1"));
}

Trace read_simai_workload(DataFile& file, uint32_t ranks, bool one_stage) {
  return SimaiReader(file, ranks, one_stage).read();
}

}  // namespace slowlight
