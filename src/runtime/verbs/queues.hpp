// Completion queues, shared receive queues and queue pairs. The NIC holds the posted work, so these keep only
// settings and counts.
#pragma once

#include "contract/verbs_extras.hpp"
#include "runtime/verbs/objects.hpp"

namespace slowlight::runtime::verbs {

using Pieces = std::span<const rdma::Piece>;
static_assert(sizeof(rdma::Piece) == sizeof(ib_uverbs_sge));

verbs_extras::Stamp stamp_of(VirtualTime time);

struct Completions final : ObjectOf<ObjectKind::kCompletions> {
  enum class Armed : uint8_t { kNot, kForSolicited, kForAny };

  struct Entry {
    ib_uverbs_wc plain;
    VirtualTime time;  // at which the NIC made it
  };

  using ObjectOf::ObjectOf;
  ~Completions() override { entries.release(arena()); }

  void add(const Entry& entry, bool is_solicited);

  Ring<Entry> entries;
  uint32_t capacity = 0;
  uint32_t events_sent = 0;
  Armed armed = Armed::kNot;
  FileRef channel;  // an EventChannel, if any
};

struct ReceiveCount {
  uint32_t posted = 0, capacity = 0, pieces_max = 0;
};

struct SharedQueue final : ObjectOf<ObjectKind::kSharedQueue> {
  SharedQueue(Domain& domain, const ib_uverbs_create_srq& request);
  ~SharedQueue() override;

  void set_limit(uint32_t new_limit);
  long post_receive(uint64_t id, Pieces pieces);

  Use<Domain> domain;
  ReceiveCount receives;
  uint32_t limit = 0;
};

// What the specification requires of the step to this state from the one before.
uint32_t attributes_needed_for(uint8_t state, uint8_t pair_type);

class Pair final : public ObjectOf<ObjectKind::kPair> {
 public:
  Pair(Domain& domain, Completions& sent, Completions& received, SharedQueue* shared,
       const ib_uverbs_create_qp& request);
  ~Pair() override;

  bool revoke() override;
  const ib_uverbs_query_qp_resp& attributes() const { return *attributes_; }
  long modify(const ib_uverbs_modify_qp& request);
  bool is_datagram() const { return is_datagram_; }
  // 0 if it would be taken after so many others.
  long check_send(const ib_uverbs_send_wr& request, Pieces pieces, uint32_t before) const;
  long post_send(const ib_uverbs_send_wr& request, Pieces pieces);
  long post_receive(uint64_t id, Pieces pieces);

  static void complete(const rdma::Completion& completion);
  static void note_ended(const rdma::SendsEnded& ended);
  static void notice(const rdma::Notice& notice);
  static void take_numbers(const rdma::PacketNumbers& numbers);

 private:
  void set_state(uint8_t state) { attributes_->qp_state = attributes_->cur_qp_state = state; }
  bool is_connected() const {
    return attributes_->qp_state == IBV_QPS_RTR || attributes_->qp_state == IBV_QPS_RTS;
  }
  long check(const ib_uverbs_modify_qp& request) const;
  void reset();
  void tell_settings();
  void end_sends(uint32_t sends_done);
  bool may_carry(Pieces pieces, uint64_t bytes) const;
  void list_send(const ib_uverbs_send_wr& request, Pieces pieces, uint8_t flags, const Route* route);

  Use<Domain> domain_;
  Use<Completions> sent_, received_;
  Use<SharedQueue> shared_;
  const uint8_t type_;
  const bool is_datagram_ = type_ == IBV_QPT_UD;
  uint32_t epoch_;
  ReceiveCount receives_;
  uint32_t sends_done_ = 0;     // by the NIC
  uint32_t uncompleted_ = 0;    // of those: they keep their places until a completion
  uint32_t fenced_sends_ = 0;   // of `sends_`: up to the last that has a fence
  uint32_t carried_bytes_ = 0;  // their sum
  Ring<uint32_t> sends_;        // the bytes carried for each one that is not known to be done
  ib_uverbs_query_qp_resp* attributes_ = arena().create<ib_uverbs_query_qp_resp>();
};

}  // namespace slowlight::runtime::verbs
