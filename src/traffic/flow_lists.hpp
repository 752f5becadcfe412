// Each host's flows, of which a long run has hundreds of millions in all. They lie in a ScratchFile, in
// pieces of 64. A piece gives each field only the bits in which its flows differ, so a flow takes about 8
// bytes, and any one can still be read by itself.
#pragma once

#include "traffic/disk_lists.hpp"
#include "traffic/flow.hpp"

namespace slowlight {

struct ListedFlow {
  Flow flow;
  bool waits = false;  // so its host's list gives it no start

  bool operator==(const ListedFlow&) const = default;
};

class FlowLists {
 public:
  FlowLists(uint32_t hosts, const Path& folder) : lists_(hosts), file_(folder) {}

  // `host` is an end of the flow.
  void append(HostId host, const Flow& flow, bool waits) {
    List& list = lists_[host];
    ListedFlow& added = list.tail.emplace_back();
    added.flow = flow;
    added.waits = waits;
    __builtin_prefetch(reinterpret_cast<char*>(&added) + 2 * sizeof added, 1);
    if (++list.size % kPieceFlows == 0) store_tail(host);
  }

  // Once, after the last append. Any thread may then read.
  void seal();
  void check() const { file_.check(); }

  size_t size(HostId host) const { return lists_[host].size; }
  ListedFlow at(HostId host, size_t position) const;
  FlowId id_at(HostId host, size_t position) const;

  // Those from `position` to the end of its piece, at the front of `room`. It is quicker than at().
  static constexpr size_t kPieceFlows = 64;
  std::span<ListedFlow> piece_from(HostId host, size_t position,
                                   std::span<ListedFlow, kPieceFlows> room) const;

 private:
  struct List {
    std::vector<uint64_t> pieces;  // their offsets in the file
    std::vector<ListedFlow> tail;
    size_t size = 0;
  };

  void store_tail(HostId host);
  const char* piece_of(HostId host, size_t position) const {
    return file_.data() + lists_[host].pieces[position / kPieceFlows];
  }

  std::vector<List> lists_;
  ScratchFile file_;
};

}  // namespace slowlight
