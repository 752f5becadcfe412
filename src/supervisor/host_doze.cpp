#include "supervisor/host_doze.hpp"

#include <algorithm>

#include "base/prefetch.hpp"
#include "supervisor/process/raw.hpp"

namespace slowlight::supervisor {

using contract::Doze;

HostDoze::HostDoze(const Block& block, uint32_t mtu, HostPackets& packets)
    : shared_(*reinterpret_cast<Doze*>(block.at(Doze::place(mtu).offset))),
      room_(Doze::place(mtu).bytes),
      packets_(packets) {}

void HostDoze::prefetch() const { prefetch_bytes_to_write(&shared_, 4 * kCacheLineBytes); }

bool HostDoze::begin(VirtualTime horizon) {
  until_ = std::clamp(read_once(shared_.until), horizon, kNever);
  patience_ = std::clamp<Duration>(read_once(shared_.patience), {}, 1s);
  planned_count_ = std::min(read_once(shared_.planned_count), Doze::kPlannedMax);
  find_next_start();
  return read_once(shared_.departed_count) == 0 && next_start_ >= horizon;
}

void HostDoze::find_next_start() {
  next_start_ = departed_count_ < planned_count_
                    ? packets_.start_of(read_once(shared_.planned[departed_count_]))
                    : kNever;
}

VirtualTime HostDoze::wake() const { return std::min(until_, next_start_); }

bool HostDoze::can_pass(std::span<const Delivery> arrivals, VirtualTime horizon) const {
  if (until_ < horizon || held_count_ + arrivals.size() > contract::NicPort::kArrivalsMax) return false;
  uint32_t end = held_end_;
  for (const Delivery& arrival : arrivals) {
    if (arrival.bytes == 0) return false;
    end += staged_bytes(arrival.bytes);
  }
  return end <= room_ && (arrivals.empty() || arrivals.front().time + patience_ >= horizon);
}

bool HostDoze::pass(std::span<const Delivery> arrivals, const Interval& interval, const Staging& staging,
                    std::vector<Sent>& departures) {
  for (; next_start_ < interval.horizon; find_next_start()) {
    last_event_ = next_start_;
    if (!packets_.take_planned(read_once(shared_.planned[departed_count_++]), interval, departures))
      return false;
  }
  if (arrivals.empty()) return true;
  held_end_ = packets_.list(arrivals, held_count_, interval,
                            {reinterpret_cast<char*>(&shared_), held_end_, staging.upcoming});
  held_count_ += arrivals.size();
  held_since_ = std::min(held_since_, arrivals.front().time);
  until_ = std::min(until_, held_since_ + patience_);
  last_event_ = std::max(last_event_, arrivals.back().time);
  return true;
}

void HostDoze::end() {
  shared_.held_count = std::exchange(held_count_, 0);
  shared_.departed_count = std::exchange(departed_count_, 0);
  held_since_ = kNever;
  held_end_ = sizeof(Doze);
}

}  // namespace slowlight::supervisor
