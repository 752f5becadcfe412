#include "sync/window/reduction.hpp"

#include <algorithm>

#include "base/check.hpp"

namespace slowlight::window {

void Notice::write(Bytes& out) const {
  transport::put_number(out, round);
  out.append(transport::bytes_of(step));
  out.append(transport::bytes_of(last));
  if (step == kMark) return;
  out.append(transport::bytes_of(share));
  transport::put_number(out, marks.size());
  PartitionId previous = 0;
  for (const auto& [partition, count] : marks) {
    transport::put_change(out, partition, std::exchange(previous, partition));
    transport::put_number(out, count);
  }
}

Notice Notice::read(transport::CompactReader& in) {
  Notice notice{.round = static_cast<uint32_t>(in.number()), .step = in.fixed<uint8_t>()};
  notice.last = in.fixed<PartitionId>();
  if (notice.step == kMark) return notice;
  const Share& share = notice.share = in.fixed<Share>();
  for (const VirtualTime time :
       {share.next, share.first_failure, share.last_report, share.last_activity, share.last_exit}) {
    transport::CompactReader::require(time >= kTimeZero && time <= kNever);
  }
  PartitionId partition = 0;
  for (uint64_t left = in.number(); left > 0; --left) {
    partition = PartitionId(in.change(partition));
    notice.marks.emplace_back(partition, in.number());
  }
  return notice;
}

Reduction::Reduction(PartitionId self, uint32_t partitions) : self_(self), partitions_(partitions) {
  for (Round& round : rounds_) round.marks_due.resize(partitions);
}

void Reduction::sent_data(const Schedule& schedule, PartitionId peer) {
  if (schedule.sends_to(peer)) return;
  ++round(posted_).marks_due[peer];
  messages_.push_back({peer, {.round = posted_, .last = self_}});
}

void Reduction::post(const Schedule& schedule, const Share& share) {
  CHECK(unfinished() == 0 && schedule.steps.size() <= kStepsMax);
  const uint32_t number = posted_++;
  round(number).schedule = &schedule;
  round(number).share.merge(share);
  last_ = self_;
  send_step(number);
  advance(number);
}

void Reduction::receive(PartitionId from, const Notice& notice, bool is_awaited) {
  transport::CompactReader::require(notice.round - finished_ < rounds_.size() && notice.last < partitions_);
  Round& current = round(notice.round);
  current.senders.push_back(from);
  if (is_awaited && current.schedule != nullptr &&
      std::min<size_t>(notice.step, current.schedule->steps.size()) == current.step)
    last_ = notice.last;
  if (notice.step == Notice::kMark) {
    ++current.marks_seen;
    return;
  }
  transport::CompactReader::require(notice.step < kStepsMax);
  ++current.heard[notice.step];
  current.share.merge(notice.share);
  for (const auto& [partition, count] : notice.marks) {
    transport::CompactReader::require(partition < partitions_);
    current.marks_due[partition] += count;
  }
  if (current.schedule != nullptr) advance(notice.round);
}

void Reduction::send_step(uint32_t number) {
  Round& current = round(number);
  for (const Schedule::Send& send : current.schedule->steps[current.step].to) {
    Notice notice{number, static_cast<uint8_t>(current.step), last_, current.share};
    for (uint32_t at = send.first; at < send.end; at += send.stride) {
      const PartitionId partition{at < partitions_ ? at : at - partitions_};
      if (const uint32_t count = std::exchange(current.marks_due[partition], 0))
        notice.marks.emplace_back(partition, count);
    }
    messages_.push_back({send.peer, std::move(notice)});
  }
}

void Reduction::advance(uint32_t number) {
  Round& current = round(number);
  const auto& steps = current.schedule->steps;
  while (current.step < steps.size() && current.heard[current.step] == steps[current.step].from.size()) {
    if (++current.step < steps.size()) send_step(number);
  }
}

std::vector<PartitionId> Reduction::stragglers() const {
  constexpr size_t kPeersForEach = 16;
  const Round& current = rounds_[finished_ % rounds_.size()];
  if (rounds_[(finished_ + 1) % rounds_.size()].senders.empty() || current.schedule == nullptr ||
      current.step == current.schedule->steps.size())
    return {};
  const std::vector<PartitionId>& peers = current.schedule->steps[current.step].from;
  if (peers.size() - current.heard[current.step] > 1 + peers.size() / kPeersForEach) return {};
  std::vector<PartitionId> awaited = peers;
  std::erase_if(awaited, [&](PartitionId peer) { return std::ranges::count(current.senders, peer) > 0; });
  return awaited;
}

std::optional<Share> Reduction::finish() {
  Round& current = round(finished_);
  if (current.schedule == nullptr || current.step < current.schedule->steps.size() ||
      current.marks_seen != current.marks_due[self_]) {
    return std::nullopt;
  }
  const Share total = current.share;
  current.marks_due[self_] = 0;  // the others were passed on
  current.senders.clear();
  current = {.senders = std::move(current.senders), .marks_due = std::move(current.marks_due)};
  ++finished_;
  return total;
}

}  // namespace slowlight::window
