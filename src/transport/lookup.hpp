// Finds a name's addresses without blocking.
//
// A lookup cannot be cancelled, so each name has a thread that nothing waits for, and all who want that name
// meanwhile share it. Its answer is kept, since it may come after they have given up: while the first of two
// name servers is down, every lookup takes seconds.
#pragma once

#include <chrono>
#include <future>
#include <optional>

#include "transport/address.hpp"

namespace slowlight::transport {

class Lookup {
 public:
  explicit Lookup(NetAddress address);

  // Nothing yet; or the answer; or, if that is slow to come, the last one. Throws Error as resolve() does.
  std::optional<std::vector<Tcp::endpoint>> poll() const;

 private:
  NetAddress address_;
  std::chrono::steady_clock::time_point begun_ = std::chrono::steady_clock::now();
  std::shared_future<std::vector<Tcp::endpoint>> answer_;
};

}  // namespace slowlight::transport
