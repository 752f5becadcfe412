// The algorithms of the collectives: who sends what to whom, and after what.
#include <algorithm>
#include <bit>

#include "traffic/phases.hpp"

namespace slowlight {
namespace {

// In each step, every rank passes on the piece that it just got. It begins with that of the rank `lag`
// before.
class Ring : public CollectiveSchedule {
 public:
  Ring(const CollectiveAlgorithm& settings, uint64_t steps, uint64_t lag)
      : ranks_(settings.ranks), steps_(steps), lag_(lag), repeats_(settings.repeats) {}

  uint64_t transfers() const override { return steps_ * ranks_; }
  uint64_t pieces() const override { return ranks_; }
  uint64_t reach() const override { return 2 * ranks_ + (repeats_ ? transfers() : 0); }

  Transfer at(uint64_t index) const override {
    const uint64_t step = index / ranks_, rank = index % ranks_;
    return {rank, (rank + 1) % ranks_, (rank + 2 * ranks_ - lag_ - step) % ranks_};
  }

  void add_awaited(uint64_t index, Indices& awaited) const override {
    if (index >= ranks_) awaited.push_back(received(index % ranks_, index / ranks_ - 1));
  }

  // A piece that has been round the ring shows that all have entered.
  std::optional<uint64_t> entry_of(uint64_t index) const override {
    return index < ranks_ * ranks_ ? std::optional(index % ranks_) : std::nullopt;
  }

  // The last flow of each piece, since those of one hop may overtake each other.
  void add_last(uint64_t rank, Indices& last) const override {
    for (uint64_t step = steps_ - std::min(steps_, ranks_); step < steps_; ++step)
      last.push_back(received(rank, step));
  }

  // Earlier ones have come round the ring to it.
  void add_last_sent(uint64_t rank, Indices& sent) const override {
    for (uint64_t step = steps_ - std::min(steps_, ranks_ - 1); step < steps_; ++step)
      sent.push_back(step * ranks_ + rank);
  }

  void add_own(uint64_t rank, Indices& own) const override {
    for (uint64_t step = 0; step < steps_; ++step)
      own.insert(own.end(), {step * ranks_ + rank, received(rank, step)});
  }

 private:
  uint64_t received(uint64_t rank, uint64_t step) const {
    return step * ranks_ + (rank + ranks_ - 1) % ranks_;
  }

  uint64_t ranks_, steps_, lag_;
  bool repeats_;
};

// The first rank's pieces go round the ring, as far as the last rank. Each hop has two under way, as in a
// tree.
class RingBroadcast : public CollectiveSchedule {
 public:
  explicit RingBroadcast(const CollectiveAlgorithm& settings)
      : hops_(settings.ranks - 1), pieces_((settings.bytes - 1) / kPieceBytesMax + 1) {}

  uint64_t transfers() const override { return pieces_ * hops_; }
  uint64_t pieces() const override { return pieces_; }
  uint64_t reach() const override { return 2 * hops_; }

  Transfer at(uint64_t index) const override { return {index % hops_, index % hops_ + 1, index / hops_}; }

  void add_awaited(uint64_t index, Indices& awaited) const override {
    if (index >= reach()) awaited.push_back(index - reach());
    if (index % hops_ != 0) awaited.push_back(index - 1);
  }

  void add_last(uint64_t rank, Indices& last) const override {
    for (uint64_t piece = pieces_ - std::min<uint64_t>(pieces_, 2); piece < pieces_; ++piece)
      last.push_back(piece * hops_ + std::max<uint64_t>(rank, 1) - 1);
  }

  void add_own(uint64_t rank, Indices& own) const override {
    for (uint64_t piece = 0; piece < pieces_; ++piece) {
      if (rank > 0) own.push_back(piece * hops_ + rank - 1);
      if (rank < hops_) own.push_back(piece * hops_ + rank);
    }
  }

 private:
  static constexpr uint64_t kPieceBytesMax = 1'000'000;

  uint64_t hops_, pieces_;
};

// It goes in shifts, so that senders which work in order do not all begin with the same receiver.
class AllToAll : public CollectiveSchedule {
 public:
  explicit AllToAll(const CollectiveAlgorithm& settings)
      : ranks_(settings.ranks),
        window_(std::min<uint64_t>(settings.window, ranks_ - 1)),
        repeats_(settings.repeats) {}

  uint64_t transfers() const override { return (ranks_ - 1) * ranks_; }
  uint64_t pieces() const override { return 1; }
  uint64_t reach() const override { return repeats_ ? 2 * transfers() : (window_ + 1) * ranks_; }

  Transfer at(uint64_t index) const override {
    return {index % ranks_, (index + 1 + index / ranks_) % ranks_};
  }

  void add_awaited(uint64_t index, Indices& awaited) const override {
    if (window_ != 0 && index >= window_ * ranks_) awaited.push_back(index - window_ * ranks_);
  }

  void add_last(uint64_t rank, Indices& last) const override {
    for (uint64_t step = 0; step < ranks_ - 1; ++step) {
      last.push_back(received(rank, step));
      if (step + window_ >= ranks_ - 1) last.push_back(step * ranks_ + rank);
    }
  }

  void add_last_sent(uint64_t rank, Indices& sent) const override {
    for (uint64_t step = 0; window_ == 0 && step < ranks_ - 1; ++step) sent.push_back(step * ranks_ + rank);
  }

  void add_own(uint64_t rank, Indices& own) const override {
    for (uint64_t step = 0; step < ranks_ - 1; ++step)
      own.insert(own.end(), {step * ranks_ + rank, received(rank, step)});
  }

 private:
  uint64_t received(uint64_t rank, uint64_t step) const {
    return step * ranks_ + (rank + ranks_ - 1 - step) % ranks_;
  }

  uint64_t ranks_, window_;
  bool repeats_;
};

// Two binary trees take the pieces in turn. Each piece is summed on its way up, and then sent down.
//
// A tree's nodes are numbered from 1, left to right, so a node's height is its number of trailing zeros. The
// second tree's ranks are shifted by one, which makes each rank a leaf of at least one tree. A piece's
// transfers up are in the order of their lower nodes, by height and then by number; those down, in reverse.
// The two trees' transfers alternate, so the leaves of both come first.
class DoubleTree : public CollectiveSchedule {
 public:
  explicit DoubleTree(const CollectiveAlgorithm& settings)
      : ranks_(settings.ranks),
        root_(std::bit_floor(ranks_)),
        per_piece_(2 * (ranks_ - 1)),
        pieces_(2 * ((settings.bytes - 1) / (2 * settings.chunk_bytes) + 1)) {}

  uint64_t transfers() const override { return pieces_ * per_piece_; }
  uint64_t pieces() const override { return pieces_; }
  uint64_t reach() const override { return 2 * kPiecesAhead * per_piece_; }

  Transfer at(uint64_t index) const override {
    const auto [piece, lower, is_up] = edge_at(index);
    const uint64_t child = rank_at(lower, piece), parent = rank_at(parent_of(lower), piece);
    return is_up ? Transfer{child, parent, piece} : Transfer{parent, child, piece};
  }

  uint64_t turn_of(const Transfer& transfer) const override { return transfer.first_piece / 2; }

  void add_awaited(uint64_t index, Indices& awaited) const override {
    const auto [piece, lower, is_up] = edge_at(index);
    if (piece >= kPiecesAhead) awaited.push_back(index - kPiecesAhead * per_piece_);
    if (is_up) {
      add_summands(lower, piece, awaited);
    } else {
      add_result(parent_of(lower), piece, awaited);
    }
  }

  // A node's children may be through with the other tree sooner than it is. But it opens as a leaf there.
  std::optional<uint64_t> entry_of(uint64_t index) const override {
    const Transfer transfer = at(index);
    if (transfer.first_piece >= kPiecesAhead) return {};
    const uint64_t other = 1 - transfer.first_piece % 2;
    return up_from(node_at(transfer.from, other), other);
  }

  void add_last(uint64_t rank, Indices& last) const override {
    for (uint64_t piece = pieces_ - std::min(pieces_, kPiecesAhead); piece < pieces_; ++piece)
      add_result(node_at(rank, piece), piece, last);
  }

  void add_own(uint64_t rank, Indices& own) const override {
    for (uint64_t piece = 0; piece < pieces_; ++piece) {
      const uint64_t node = node_at(rank, piece);
      const size_t first_up = own.size();
      add_summands(node, piece, own);
      if (node != root_) own.push_back(up_from(node, piece));
      for (size_t up = first_up, end = own.size(); up < end; ++up)
        own.push_back(down_to(edge_at(own[up]).lower, piece));
    }
  }

 private:
  // Each way of an edge has two pieces under way. With one, it would idle for a round trip after each. With
  // all, a transport that shares a link fairly would finish them together, and nothing would be pipelined.
  static constexpr uint64_t kPiecesAhead = 4;  // of both trees

  struct Edge {
    uint64_t piece, lower;
    bool is_up;
  };

  uint64_t rank_at(uint64_t node, uint64_t piece) const { return (node - piece % 2) % ranks_; }
  uint64_t node_at(uint64_t rank, uint64_t piece) const {
    return (rank + piece % 2 + ranks_ - 1) % ranks_ + 1;
  }

  uint64_t nodes_below(int height) const { return ranks_ - (ranks_ >> height); }
  uint64_t order_of(uint64_t node) const {
    const int height = std::countr_zero(node);
    return nodes_below(height) + (node >> height) / 2;
  }
  uint64_t index_of(uint64_t piece, uint64_t place) const {
    return 2 * (piece / 2 * per_piece_ + place) + piece % 2;
  }
  uint64_t up_from(uint64_t node, uint64_t piece) const { return index_of(piece, order_of(node)); }
  uint64_t down_to(uint64_t node, uint64_t piece) const {
    return index_of(piece, per_piece_ - 1 - order_of(node));
  }

  Edge edge_at(uint64_t index) const {
    const uint64_t place = index / 2 % per_piece_, order = std::min(place, per_piece_ - 1 - place);
    int height = 0;
    while (nodes_below(height + 1) <= order) ++height;
    const uint64_t piece = index / 2 / per_piece_ * 2 + index % 2;
    return {piece, (2 * (order - nodes_below(height)) + 1) << height, order == place};
  }

  // The nearest of its ancestors in a full tree that this tree has.
  uint64_t parent_of(uint64_t node) const {
    do {
      const uint64_t bit = node & -node;
      node = (node ^ bit) | 2 * bit;
    } while (node > ranks_);
    return node;
  }

  // What its children send it.
  void add_summands(uint64_t node, uint64_t piece, Indices& indices) const {
    const uint64_t span = (node & -node) / 2;
    if (span == 0) return;
    indices.push_back(up_from(node - span, piece));
    if (node < ranks_)
      indices.push_back(up_from(node + std::min(span, std::bit_floor(ranks_ - node)), piece));
  }

  // What gives it the whole sum.
  void add_result(uint64_t node, uint64_t piece, Indices& indices) const {
    if (node == root_) return add_summands(node, piece, indices);
    indices.push_back(down_to(node, piece));
  }

  uint64_t ranks_, root_, per_piece_, pieces_;
};

// Pairs of ranks 1, 2, 4, ... apart exchange a half, a quarter, ... of the vector, until each has the sum of
// one piece. The same transfers backwards then spread the sums.
//
// Only a power of two can be paired so. Otherwise each rank counts the pieces from its own, and gives the far
// half of those that it still has, rounded down, to the rank of the first of them.
class HalvingDoubling : public CollectiveSchedule {
 public:
  explicit HalvingDoubling(uint64_t ranks) : ranks_(ranks), levels_(std::bit_width(ranks - 1)) {}

  uint64_t transfers() const override { return 2 * levels_ * ranks_; }
  uint64_t pieces() const override { return ranks_; }
  uint64_t reach() const override { return transfers() + ranks_; }

  Transfer at(uint64_t index) const override {
    const uint64_t step = index / ranks_, rank = index % ranks_;
    if (step < levels_) return halving(rank, step);
    const uint64_t level = 2 * levels_ - 1 - step;
    Transfer back = halving(giver_of(rank, level), level);
    std::swap(back.from, back.to);
    return back;
  }

  void add_awaited(uint64_t index, Indices& awaited) const override {
    add_received(index % ranks_, index / ranks_, awaited);
  }

  std::optional<uint64_t> entry_of(uint64_t index) const override { return index % ranks_; }

  void add_last(uint64_t rank, Indices& last) const override { add_received(rank, 2 * levels_, last); }

  void add_own(uint64_t rank, Indices& own) const override {
    add_received(rank, 2 * levels_, own);
    for (uint64_t step = 0; step < 2 * levels_; ++step) own.push_back(step * ranks_ + rank);
  }

 private:
  uint64_t pieces_left(uint64_t halvings) const { return ((ranks_ - 1) >> halvings) + 1; }

  Transfer halving(uint64_t rank, uint64_t level) const {
    const uint64_t kept = pieces_left(level + 1), given = pieces_left(level) - kept;
    if (!std::has_single_bit(ranks_)) return {rank, (rank + kept) % ranks_, (rank + kept) % ranks_, given};
    const uint64_t partner = giver_of(rank, level);
    uint64_t first_piece = 0;
    for (uint64_t bit = 0; bit <= level; ++bit) first_piece += (partner >> bit & 1) * pieces_left(bit + 1);
    return {rank, partner, first_piece, given};
  }

  uint64_t giver_of(uint64_t rank, uint64_t level) const {
    if (std::has_single_bit(ranks_)) return rank ^ (uint64_t{1} << level);
    return (rank + ranks_ - pieces_left(level + 1)) % ranks_;
  }

  // All of them: each comes from another rank, so a later one may arrive first.
  void add_received(uint64_t rank, uint64_t before_step, Indices& indices) const {
    for (uint64_t step = 0; step < before_step; ++step) {
      const uint64_t from = step < levels_ ? giver_of(rank, step) : halving(rank, 2 * levels_ - 1 - step).to;
      indices.push_back(step * ranks_ + from);
    }
  }

  uint64_t ranks_, levels_;
};

}  // namespace

std::unique_ptr<CollectiveSchedule> schedule_of(const CollectiveAlgorithm& algorithm) {
  using enum CollectiveShape;
  const uint64_t ranks = algorithm.ranks;
  switch (algorithm.shape) {
    case kAllToAll:
      return std::make_unique<AllToAll>(algorithm);
    case kRingAllReduce:
      return std::make_unique<Ring>(algorithm, 2 * (ranks - 1), 1);
    case kAllGather:
      return std::make_unique<Ring>(algorithm, ranks - 1, 0);
    case kReduceScatter:
      return std::make_unique<Ring>(algorithm, ranks - 1, 1);
    case kTreeAllReduce:
      return std::make_unique<DoubleTree>(algorithm);
    case kHalvingDoubling:
      return std::make_unique<HalvingDoubling>(ranks);
    case kBroadcast:
      return std::make_unique<RingBroadcast>(algorithm);
    case kPermutation:
    case kPhased:
      break;
  }
  return std::make_unique<Ring>(algorithm, 1, 0);
}

std::unique_ptr<CollectiveSchedule> schedule_of(const CollectiveSettings& collective) {
  return collective.phases.empty() ? collective.scheduler(collective.algorithm())
                                   : schedule_of(collective.phases);
}

}  // namespace slowlight
