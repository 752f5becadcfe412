// Which process's streams got and read how much in the load's period. A player's report is held against that,
// and a helper that its script has started is no part of it.
//
// A stream is of the process that last took its local port. Ports matter only once a second process has
// opened a stream, so one that is not listed is the first's.
#pragma once

#include <algorithm>
#include <utility>

#include "freestanding/vector.hpp"

namespace slowlight::nic {

class StreamOwners {
 public:
  struct Bytes {
    uint64_t came = 0, read = 0;  // in the period
  };

  explicit StreamOwners(Arena& arena) : ports_(arena), others_(arena) {}

  // Returns whether the socket's port matters.
  bool note_socket(int process) {
    if (first_.process == 0) first_.process = process;
    return process != first_.process || !ports_.empty();
  }

  void take_port(uint16_t port, int process) {
    const size_t place = place_of(port);
    if (place == ports_.size() || ports_[place].port != port) ports_.insert(place, {port});
    ports_[place].process = process;
  }

  Bytes& bytes_at(uint16_t port) { return ports_.empty() ? first_.bytes : owner_at(port).bytes; }

  // Since it last asked.
  Bytes take_bytes_of(int process) { return std::exchange(owner(process).bytes, {}); }

  void for_each_process(const auto& visit) const {
    visit(first_.process);
    for (const Owner& other : others_) visit(other.process);
  }

 private:
  struct Owner {
    int process = 0;
    Bytes bytes{};
  };
  struct Port {
    uint16_t port;
    int process = 0;
  };

  size_t place_of(uint16_t port) const {
    return std::ranges::lower_bound(ports_, port, {}, &Port::port) - ports_.begin();
  }

  Owner& owner(int process) {
    if (process == first_.process) return first_;
    const size_t place = std::ranges::lower_bound(others_, process, {}, &Owner::process) - others_.begin();
    if (place == others_.size() || others_[place].process != process) others_.insert(place, {process});
    return others_[place];
  }

  [[gnu::cold, gnu::noinline]] Owner& owner_at(uint16_t port) {
    const size_t place = place_of(port);
    const bool is_listed = place != ports_.size() && ports_[place].port == port;
    return is_listed ? owner(ports_[place].process) : first_;
  }

  Owner first_;
  Vector<Port> ports_;    // ascending
  Vector<Owner> others_;  // likewise
};

}  // namespace slowlight::nic
