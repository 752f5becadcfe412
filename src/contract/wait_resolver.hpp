// Turns one host's reports into the starts of its flows, by the rule of traffic/wait_graph.hpp. No libc and
// no I/O. It holds only the nodes that are partly satisfied or that queue, and a bit for each awaited flow.
//
// A time is passed on as soon as it is certain, so most starts are known at the report that releases them.
// But a processor's choice is certain only once no report can come with an earlier time, and a player reads
// its clock a little before it reports. So the choice waits for a report of that time or a later one, or else
// until some outcome is needed. A further report of the same time can still put first what takes no time,
// since that moves nothing else.
#pragma once

#include <tuple>

#include "contract/waits.hpp"
#include "freestanding/chain_table.hpp"
#include "freestanding/ring.hpp"
#include "freestanding/vector.hpp"

namespace slowlight::contract {

class WaitResolver {
 public:
  static constexpr int64_t kNeverNs = INT64_MAX;

  class Client {
   public:
    virtual void read_graph(void* to, uint64_t bytes, uint64_t offset) = 0;

    // Its time is on the graph's clock, and it names no host. `audience` is for for_each_program().
    virtual void on_release(const Release& release, uint32_t audience) = 0;

   protected:
    ~Client() = default;
  };

  WaitResolver(Arena& arena, Client& client) : arena_(arena), client_(client) {}

  // Call this first. Releases what awaits no report.
  void begin();

  // Ignores a flow that nothing awaits, and a second report. Call advance() afterwards.
  void report(uint32_t flow, int64_t done_ns);

  // The clock shows `now_ns`. Returns when to call again at the latest, or kNeverNs.
  int64_t advance(int64_t now_ns);

  void for_each_program(uint32_t audience, const auto& visit) {
    const uint32_t count = at(header_.audiences, audience);
    for (uint32_t place = 1; place <= count; ++place) visit(at(header_.audiences, audience + place));
  }

  void for_each_audience(const auto& visit) {
    for (uint32_t audience = 0; audience < header_.audiences.count;
         audience += 1 + at(header_.audiences, audience))
      visit(audience);
  }

 private:
  // A time, and the report or `earliest_ns` from which it follows.
  struct Moment {
    int64_t ns;
    int64_t cause_ns;
    uint32_t cause;

    // Of two equal times, a report explains more.
    void raise_to(const Moment& other) {
      if (other.ns > ns || (other.ns == ns && other.cause != Release::kNone)) *this = other;
    }
  };

  struct Partial {
    uint32_t node, arrived, needed, terms;
    Moment ready;
    Partial* chained;

    uint32_t hash() const { return node; }
  };

  struct Ready {
    uint32_t node;
    Moment time;
    int64_t delay_ns;
    bool is_begin_awaited;

    auto order() const { return std::tuple(time.ns, delay_ns != 0, node); }
    bool operator>(const Ready& other) const { return order() > other.order(); }
  };

  struct Processor {
    explicit Processor(Arena& arena) : queue(arena) {}

    Vector<Ready> queue;  // a heap
    Moment free{INT64_MIN, 0, Release::kNone};
    // Of the last nodes taken that take time and were ready together: when that was, `free` before the first
    // of them, and `reports_` then.
    int64_t tied_ns = INT64_MIN;
    Moment free_before_tied = free;
    uint32_t reports_before_tied = 0;
  };

  template <class Item>
  Item at(const waits::Table<Item>& table, uint64_t index) {
    Item item;
    client_.read_graph(&item, sizeof item, table.offset + index * sizeof item);
    return item;
  }

  waits::Shape shape_of(uint32_t node) { return at(header_.shapes, at(header_.nodes, node).shape); }
  void arrive(uint32_t node, Moment time);
  void make_ready(uint32_t node, const waits::Shape& shape, const Moment& time);
  Moment run(uint32_t node, const Moment& begin);
  void take_next(Processor& processor);
  void run_unhindered();

  Arena& arena_;
  Client& client_;
  waits::Header header_{};
  Vector<uint8_t> reported_{arena_};  // a bit for each of `flows`
  ChainTable<Partial> partials_;
  Ring<Ready> unhindered_;  // ready, and without a processor
  Vector<Processor*> processors_{arena_};
  int64_t reported_until_ns_ = INT64_MIN;
  uint32_t reports_ = 0;  // so far
};

}  // namespace slowlight::contract
