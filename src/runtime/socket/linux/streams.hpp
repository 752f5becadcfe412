// The streams in which the kernel holds bytes that cannot be read yet, by the numbers that it gives them.
#pragma once

#include "base/random.hpp"
#include "freestanding/chain_table.hpp"
#include "nic/waiting_bytes.hpp"

namespace slowlight::runtime {

class KernelStreams {
 public:
  explicit KernelStreams(nic::GoodputMeter& meter) : meter_(meter) {}
  ~KernelStreams() {
    entries_.for_each([this](const Entry& entry) { forget(entry.stream); });
  }

  // As those of nic::WaitingBytes.
  void add(uint64_t stream, const nic::Bearer& bearer, int64_t from, int64_t to);
  void deliver(uint64_t stream, int64_t to);
  void forget(uint64_t stream);

 private:
  struct Entry {
    uint32_t hash() const { return static_cast<uint32_t>(mix(stream)); }

    uint64_t stream = 0;
    Entry* chained = nullptr;
    nic::WaitingBytes bytes;
  };

  Entry* find(uint64_t stream) const;

  nic::GoodputMeter& meter_;
  ChainTable<Entry> entries_;
};

}  // namespace slowlight::runtime
