// What a host's NICs have told it, on its way to the list of events.
//
// NICs that run apart tell things out of order, and here that is mended. Zeros that go on from others only
// lengthen a *run*, and the time of each packet is kept only while the host may yet wake before it.
#pragma once

#include <variant>

#include "rdma/commands.hpp"
#include "rdma/common.hpp"
#include "rdma/events.hpp"

namespace slowlight::rdma {

struct Bus;

// Within a picosecond arrivals come first, by Common::wins_tie, and then each NIC's own work by its index.
// What was done in order stays so.
enum class Cause : uint8_t { kInOrder, kArrival, kOwnWork };

struct Telling {
  VirtualTime time;  // when the host sees it
  NicId nic;
  Cause cause;
};

class Backlog {
 public:
  explicit Backlog(Bus& bus) : bus_(bus) {}

  template <class T>
  void add(Telling telling, T event, ByteView more = {}) {
    const auto bytes = static_cast<uint32_t>(sizeof event + more.size());
    static_cast<Record&>(event) = {telling.time, bytes, T::kKind,
                                   static_cast<uint8_t>(index_of(telling.nic))};
    if constexpr (std::is_same_v<T, Fetch>) return push(telling, event, true);
    push(telling, Event{bytes_.size()}, !is_tally(T::kKind));
    bytes_.append(reinterpret_cast<const char*>(&event), sizeof event).append(more).append(-bytes % 8, '\0');
  }

  // Follows the events that ask for so many bytes. See Commands::await().
  void await(Telling telling, const Purpose& purpose, uint32_t bytes) {
    push(telling, Awaited{purpose, bytes}, false);
  }
  void pause(Telling telling, uint8_t priorities) { push(telling, Paused{priorities}, true); }
  void log(Telling telling, std::string_view name, double value) {
    push(telling, Logged{std::string(name), value}, false);
  }

  // Of the payload's bytes from `offset` on.
  [[gnu::noinline]] void place(Telling telling, const Piece& to, const Payload& payload, uint32_t offset);

  // Only for zeros that no watch covers. `run` is where the same pair's last went.
  void place_zeros(Telling telling, const Piece& to, uint32_t& run) {
    if (telling.time == last_told_) [[unlikely]]
      return place(telling, to, {to.bytes}, 0);
    find_run(to, telling.nic, run);
    lengthen(run, to.bytes);
    note_growth(telling.time, run, to.bytes);
  }

  // The same in parts, for many packets from some time on. Each has a growth, and all lengthen their run
  // before anything else is done here.
  VirtualTime may_grow_until(VirtualTime from) const { return last_told_ < from ? kNever : last_told_; }
  void find_run(const Piece& to, NicId nic, uint32_t& run) {
    if (run >= runs_.size() || !runs_[run].goes_on_with(to, nic)) [[unlikely]]
      run = begin_run(to, nic);
  }
  void lengthen(uint32_t run, uint32_t bytes) { runs_[run].to.bytes += bytes; }
  void note_growth(VirtualTime time, uint32_t run, uint32_t bytes) {
    Growth& growth = growths_.emplace_back();  // field by field, or it is built on the stack and read back
    growth.time = time;
    growth.run = run;
    growth.bytes = bytes;
  }

  VirtualTime first_waking() const { return first_waking_; }

  void prefetch(uint32_t run) const { prefetch_line(runs_.data() + std::min<size_t>(run, runs_.size())); }
  void prefetch() const { prefetch_bytes(growths_.data(), (growths_.size() + 8) * sizeof(Growth)); }

  // After NICs have run apart.
  void put_in_order();

  // Answers the first thing that was told, if that asks before `time` for bytes that are known to be zeros.
  // The host must not be due until then.
  bool answer_fetch_before(VirtualTime time);

  // The host does not run before this time.
  void settle_before(VirtualTime time);

  // Whether it has more than fetches and a few runs of zeros.
  bool is_pressing() const { return is_pressing_; }

  // Hands all of it to the Bus's events, commands, pauses and observer.
  [[gnu::noinline]] void list();

 private:
  struct Event {
    size_t offset;  // in `bytes_`
  };
  struct Placed {
    Piece to;
    SharedBytes owner;
    std::optional<size_t> offset;  // in that, or else in `bytes_`; none for zeros
  };
  struct Awaited {
    Purpose purpose;
    uint32_t bytes;
  };
  struct Paused {
    uint8_t priorities;
  };
  struct Logged {
    std::string name;
    double value;
  };
  struct Told : Telling {
    bool wakes;
    std::variant<Event, Fetch, Placed, Awaited, Paused, Logged> what;
  };

  struct Run {
    Piece to;
    NicId nic;

    bool goes_on_with(const Piece& next, NicId at) const {
      return to.address + to.bytes == next.address && to.key == next.key && nic == at &&
             to.bytes < kMessageBytesMax;
    }
  };
  struct Growth {
    VirtualTime time;
    uint32_t run, bytes;
  };

  template <class T>
  void push(Telling telling, T what, bool wakes) {
    told_.push_back({telling, wakes, std::move(what)});
    last_told_ = telling.time;
    if (wakes) first_waking_ = std::min(first_waking_, telling.time);
    is_pressing_ |= !std::is_same_v<T, Fetch> && !std::is_same_v<T, Awaited>;
  }

  [[gnu::noinline]] uint32_t begin_run(const Piece& to, NicId nic);
  bool precedes(const Telling& first, const Telling& second) const;
  void list(const Told& told);

  Bus& bus_;
  VirtualTime first_waking_ = kNever, last_told_ = kNever;
  VirtualTime settled_;
  bool is_pressing_ = false;
  std::vector<Run> runs_;
  std::vector<Growth> growths_;  // of those, from `settled_` on
  std::vector<Told> told_;
  Bytes bytes_;
};

}  // namespace slowlight::rdma
