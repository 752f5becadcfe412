#include "results/rounds.hpp"

namespace slowlight {
namespace {

constexpr const char* kRoundColumns = "first_flow,last_flow,flows,start_ns,completion_ns";

const char* name_of(CollectiveShape shape) {
  switch (shape) {
    case CollectiveShape::kAllToAll:
      return "all_to_all";
    case CollectiveShape::kRingAllReduce:
      return "ring_all_reduce";
    case CollectiveShape::kAllGather:
      return "all_gather";
    case CollectiveShape::kReduceScatter:
      return "reduce_scatter";
    case CollectiveShape::kTreeAllReduce:
      return "tree_all_reduce";
    case CollectiveShape::kHalvingDoubling:
      return "halving_doubling_all_reduce";
    case CollectiveShape::kBroadcast:
      return "broadcast";
    default:
      return "permutation";
  }
}

}  // namespace

Rounds::Rounds(const OutputContext& context) : traffic_(context.experiment.traffic.value()) {
  if (traffic_.incast) {
    incast_table_.emplace(context.files, "incasts.csv", fmt::format("dst,{}", kRoundColumns));
    incast_summary_.emplace();
  }
  if (!traffic_.collectives.empty())
    iteration_table_.emplace(context.files, "iterations.csv",
                             fmt::format("class,iteration,{}", kRoundColumns));
  if (traffic_.collectives.empty() && traffic_.listed_collectives.empty()) return;
  traced_flows_.resize(traffic_.listed_collectives.size() + 1);
  for (const Flow& flow : traffic_.listed) ++traced_flows_.at(flow.position);
  collective_table_.emplace(context.files, "collectives.csv",
                            fmt::format("class,iteration,algorithm,ranks,bytes,{}", kRoundColumns));
}

void Rounds::Round::add(FlowId id, VirtualTime due, VirtualTime flow_done) {
  if (flows++ == 0) first = id;
  last = id;
  start = std::min(start, due);
  done = std::max(done, flow_done);
}

void Rounds::write(TableFile& table, std::string_view label, const Round& round) {
  const bool has_begun = round.start != kNever, is_done = has_begun && round.done != kNever;
  table.add_row("{},{},{},{},{},{}\n", label, round.first, round.last, round.flows,
                has_begun ? std::to_string(to_ns(round.start)) : "",
                is_done ? std::to_string(to_ns(round.done) - to_ns(round.start)) : "");
}

void Rounds::add(const Flow& flow, VirtualTime due, VirtualTime done, bool is_measured) {
  if (flow.origin == FlowOrigin::kCollective) add_to_collective(flow, due, done);
  if (flow.origin == FlowOrigin::kFile && flow.position != 0) add_to_traced(flow, due, done);
  if (flow.origin == FlowOrigin::kArrival && flow.kind == FlowClass::kIncast)
    add_to_incast(flow, done, is_measured);
}

void Rounds::add_to_incast(const Flow& flow, VirtualTime done, bool is_measured) {
  incast_.add(flow.id, flow.start, done);
  if (incast_.flows < traffic_.incast.value().senders) return;
  const Round whole = std::exchange(incast_, {});
  write(incast_table_.value(), fmt::to_string(host_of(flow.dst)), whole);
  if (!is_measured) return;
  IncastSummary& summary = incast_summary_.value();
  ++summary.count;
  if (whole.done == kNever) {
    ++summary.unfinished;
    return;
  }
  const int64_t completion_ns = to_ns(whole.done) - to_ns(whole.start);
  summary.completion_ns_sum += static_cast<double>(completion_ns);
  summary.completion_ns_max = std::max(summary.completion_ns_max, completion_ns);
}

void Rounds::begin_job(const Flow& flow) {
  job_ = &traffic_.collective_of(flow);
  job_flows_ = job_->flows();
  part_ = iteration_number_ = 0;
  iteration_start_ = flow.start;
  begin_part();
}

// A stage's sends to the next one count as one collective.
void Rounds::begin_part() {
  const std::vector<CollectivePhase>& phases = job_->phases;
  if ((phases.empty() ? part_ : phases[part_].iteration) != iteration_number_) end_iteration();
  if (phases.empty()) {
    part_end_ = job_flows_ / job_->iterations * (part_ + 1);
    groups_.assign(1, {});
    return;
  }
  const CollectivePhase& phase = phases[part_];
  part_end_ = part_ + 1 < phases.size() ? phases[part_ + 1].first_index : job_flows_;
  groups_.assign(phase.algorithm.ranks == 1 ? 1 : phase.ranks / phase.algorithm.ranks, {});
}

void Rounds::add_to_collective(const Flow& flow, VirtualTime due, VirtualTime done) {
  if (flow.position == 0) begin_job(flow);
  const uint64_t left = part_end_ - 1 - flow.position;
  groups_[groups_.size() - 1 - left % groups_.size()].add(flow.id, due, done);  // the groups take turns
  iteration_.add(flow.id, iteration_start_, done);
  if (left != 0) return;
  const CollectiveAlgorithm algorithm =
      job_->phases.empty() ? job_->algorithm() : job_->phases[part_].algorithm;
  const bool is_send = algorithm.ranks == 1;
  const std::string label = fmt::format("{},{},{},{},{}", traffic_.classes.name_of(flow.kind),
                                        iteration_number_, is_send ? "send" : name_of(algorithm.shape),
                                        is_send ? groups_[0].flows : algorithm.ranks, algorithm.bytes);
  for (const Round& group : groups_) write(collective_table_.value(), label, group);
  ++part_;
  part_end_ == job_flows_ ? end_iteration() : begin_part();
}

void Rounds::add_to_traced(const Flow& flow, VirtualTime due, VirtualTime done) {
  Round& round = traced_[flow.position];
  if (round.flows++ == 0 || due < round.start) std::tie(round.first, round.start) = std::pair(flow.id, due);
  if (done >= round.done) std::tie(round.last, round.done) = std::pair(flow.id, done);
  traced_kind_ = flow.kind;
  if (round.flows < traced_flows_.at(flow.position)) return;
  write_traced(flow.position, round);
  traced_.erase(flow.position);
}

void Rounds::write_traced(uint32_t number, const Round& round) {
  const CollectiveAlgorithm& algorithm = traffic_.listed_collectives.at(number - 1);
  write(collective_table_.value(),
        fmt::format("{},0,{},{},{}", traffic_.classes.name_of(traced_kind_), name_of(algorithm.shape),
                    algorithm.ranks, algorithm.bytes),
        round);
}

void Rounds::finish() {
  for (auto& [number, round] : traced_) {
    round.done = kNever;  // its other flows would start after `stop`
    write_traced(number, round);
  }
}

void Rounds::end_iteration() {
  iteration_start_ = iteration_.done = std::max(iteration_.done, iteration_start_);
  write(iteration_table_.value(),
        fmt::format("{},{}", traffic_.classes.name_of(job_->kind), iteration_number_++),
        std::exchange(iteration_, {}));
}

void Rounds::flush() {
  for (std::optional<TableFile>* table : {&iteration_table_, &collective_table_, &incast_table_}) {
    if (*table) (*table)->flush();
  }
}

}  // namespace slowlight
