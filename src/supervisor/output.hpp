// What a host's programs write: its journal, turned into records of the epoch and folded into its digest.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "results/refusals.hpp"
#include "supervisor/context.hpp"
#include "supervisor/file_changes.hpp"
#include "traffic/completion_reader.hpp"

namespace slowlight::supervisor {

// Why the run fails when a part of a host's block makes no sense.
std::string overwritten(HostId host, std::string_view what);

class HostOutput {
 public:
  struct Problem {
    VirtualTime time;
    std::string reason;
  };

  // The IP payload that the host has taken in by a time.
  using Delivered = std::function<uint64_t(VirtualTime)>;

  explicit HostOutput(HostId host) : host_(host), completions_(host), file_changes_(host) {}

  // Reads a copy of the journal, up to the first record that must fail the run. A flow that is said to have
  // been done after `end` does not count.
  std::optional<Problem> read(ByteView journal, VirtualTime end, const Delivered& delivered,
                              Context& context);

  void add(Refusal refusal) { refusals_.push_back(std::move(refusal)); }
  void add(const Drop& drop);
  std::span<const Drop> drops() const { return drops_; }

  // Moves the epoch's records out.
  void close_epoch(Segment& segment);

  // Adds this host's share, when it is new or restored.
  void report_to(Progress& progress, const Traffic* traffic) const;

  uint64_t digest() const { return mix(files_hash_, drops_hash_); }

  // Linux's sockets carry a flow inside the host in no time. So none is done before RDMA has passed anything.
  VirtualTime times_inside_from;

  // Follows close_epoch().
  void serialize(auto& archive) {
    archive(files_hash_, drops_hash_, last_write_, bytes_at_last_write_, last_report_, completions_);
  }

 private:
  void add(FileOp::Kind kind, std::string_view path, uint64_t offset, ByteView data);
  std::optional<std::string> read_completions(ByteView rows, VirtualTime now, VirtualTime end,
                                              uint64_t delivered, Context& context);
  bool take_release(ByteView data, VirtualTime now, Context& context);  // false if it makes no sense

  HostId host_;
  uint64_t files_hash_ = 0;
  uint64_t drops_hash_ = 0;
  VirtualTime last_write_;
  uint64_t bytes_at_last_write_ = 0;  // printed at that one instant
  VirtualTime last_report_;
  CompletionReader completions_;

  FileChanges file_changes_;
  std::vector<Drop> drops_;
  std::vector<FlowDone> flows_done_;
  uint64_t flows_done_sum_ = 0;  // of their hashes, since no audit would notice a flipped bit
  std::vector<Refusal> refusals_;
  Bytes tcp_samples_, releases_;  // in no digest
};

}  // namespace slowlight::supervisor
