#include "rdma/backlog.hpp"

#include "rdma/bus.hpp"

namespace slowlight::rdma {

void Backlog::place(Telling telling, const Piece& to, const Payload& payload, uint32_t offset) {
  Placed placed{to};
  if (payload.shared) {
    placed.owner = *payload.shared;
    placed.offset = offset;
  } else if (!payload.is_zeros()) {
    placed.offset = bytes_.size();
    bytes_.resize(bytes_.size() + (to.bytes + 7) / 8 * 8);
    payload.copy(offset, to.bytes, &bytes_[*placed.offset]);
  }
  push(telling, std::move(placed), bus_.events.watch().covers(to, payload.is_zeros()));
}

uint32_t Backlog::begin_run(const Piece& to, NicId nic) {
  constexpr size_t kRunsMax = 256;
  runs_.push_back({{to.address, 0, to.key}, nic});
  is_pressing_ |= runs_.size() > kRunsMax;
  return runs_.size() - 1;
}

bool Backlog::precedes(const Telling& first, const Telling& second) const {
  if (first.time != second.time) return first.time < second.time;
  if (first.cause != second.cause) return first.cause < second.cause;
  if (first.nic == second.nic || first.cause == Cause::kInOrder) return false;
  if (first.cause == Cause::kOwnWork) return index_of(first.nic) < index_of(second.nic);
  return bus_.common.wins_tie(first.nic, second.nic, first.time - bus_.common.bus_delay);
}

void Backlog::put_in_order() {
  const auto order = std::bind_front(&Backlog::precedes, this);
  if (!std::is_sorted(told_.begin(), told_.end(), order)) std::stable_sort(told_.begin(), told_.end(), order);
}

bool Backlog::answer_fetch_before(VirtualTime time) {
  if (told_.empty() || told_[0].time >= time || bus_.events.places_bytes()) return false;
  const auto is_of_zeros = [this](const Told& told) {
    const Fetch* fetch = std::get_if<Fetch>(&told.what);
    return fetch && bus_.commands.is_sealed(fetch->nic, fetch->from) &&
           !bus_.events.watch().covers(fetch->from, false);
  };
  const auto last = std::ranges::find_if_not(told_, is_of_zeros);
  const Awaited* awaited = last != told_.end() ? std::get_if<Awaited>(&last->what) : nullptr;
  if (!awaited) return false;
  bus_.commands.answer_with_zeros(last->time, index_of(last->nic), awaited->purpose, awaited->bytes);
  told_.erase(told_.begin(), last + 1);
  const auto waking = std::ranges::find_if(told_, &Told::wakes);
  first_waking_ = waking != told_.end() ? waking->time : kNever;
  return true;
}

void Backlog::settle_before(VirtualTime time) {
  settled_ = told_.empty() ? time : std::min(time, told_[0].time);
  size_t kept = 0;
  for (const Growth growth : growths_) {  // without a branch
    growths_[kept] = growth;
    kept += growth.time >= settled_;
  }
  growths_.resize(kept);
}

void Backlog::list(const Told& told) {
  const auto nic = static_cast<uint8_t>(index_of(told.nic));
  if (const auto* event = std::get_if<Event>(&told.what)) {
    bus_.events.add(*reinterpret_cast<const Record*>(&bytes_[event->offset]));
  } else if (const auto* fetch = std::get_if<Fetch>(&told.what)) {
    bus_.events.add(*fetch);
  } else if (const auto* placed = std::get_if<Placed>(&told.what)) {
    Payload payload{placed->to.bytes, {}, {}, placed->owner ? &placed->owner : nullptr};
    if (placed->offset)
      payload.first = {(placed->owner ? placed->owner.get() : bytes_.data()) + *placed->offset,
                       payload.bytes};
    bus_.events.place(told.time, nic, placed->to, payload);
  } else if (const auto* awaited = std::get_if<Awaited>(&told.what)) {
    bus_.commands.await(nic, awaited->purpose, awaited->bytes);
  } else if (const auto* paused = std::get_if<Paused>(&told.what)) {
    bus_.pauses.push({told.time, nic, paused->priorities});
  } else if (const auto* logged = std::get_if<Logged>(&told.what)) {
    bus_.observer.log(told.time - bus_.common.bus_delay, nic, logged->name, logged->value);
  }
}

// The settled parts of the runs come first, and then each later packet at its time. One that arrived with
// something else that was told came before that.
void Backlog::list() {
  struct Late : Telling {
    Piece to;
  };
  thread_local std::vector<Late> late;
  const auto place = [this](VirtualTime time, NicId nic, const Piece& to) {
    bus_.events.place(time, index_of(nic), to, {to.bytes});
  };
  late.resize(growths_.size());
  for (size_t i = growths_.size(); i-- > 0;) {
    const Growth& growth = growths_[i];
    auto& [to, nic] = runs_[growth.run];
    to.bytes -= growth.bytes;
    late[i] = {{growth.time, nic, Cause::kArrival}, {to.address + to.bytes, growth.bytes, to.key}};
  }
  for (const auto& [to, nic] : runs_) {
    if (to.bytes != 0) place(settled_ - Duration{1}, nic, to);
  }

  // Among themselves, zeros of one time may come in any order.
  if (!std::ranges::is_sorted(late, {}, &Late::time)) std::ranges::sort(late, {}, &Late::time);
  auto next = late.begin();
  for (const Told& told : told_) {
    for (; next != late.end() && next->time < told.time; ++next) place(next->time, next->nic, next->to);
    const auto ties_end =
        std::find_if(next, late.end(), [&](const Late& zeros) { return zeros.time != told.time; });
    const auto end = std::partition(next, ties_end, [&](const Late& zeros) {
      return told.cause != Cause::kArrival || !precedes(told, zeros);
    });
    for (; next != end; ++next) place(next->time, next->nic, next->to);
    list(told);
  }
  for (; next != late.end(); ++next) place(next->time, next->nic, next->to);
  told_.clear();
  bytes_.clear();
  runs_.clear();
  growths_.clear();
  first_waking_ = last_told_ = kNever;
  is_pressing_ = false;
}

}  // namespace slowlight::rdma
