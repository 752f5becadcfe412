#include "transport/lookup.hpp"

#include <map>
#include <mutex>
#include <thread>

#include "base/error.hpp"
#include "base/time.hpp"

namespace slowlight::transport {
namespace {

using Endpoints = std::vector<Tcp::endpoint>;

// A sound name server answers sooner, so a name that has moved is then followed at once.
constexpr auto kFreshPatience = 250ms;

struct Names {
  std::mutex mutex;  // guards the rest
  std::map<std::string, std::shared_future<Endpoints>> under_way;
  std::map<std::string, Endpoints> last;
};

Names& names() {
  static auto& all = *new Names;  // its threads may outlast main()
  return all;
}

void look_up(const std::string& host, std::promise<Endpoints> answer) {
  Endpoints found;
  std::exception_ptr error;
  try {
    found = resolve({host});
  } catch (const std::exception&) {
    error = std::current_exception();
  }
  const std::lock_guard lock(names().mutex);
  names().under_way.erase(host);
  error ? answer.set_exception(error) : answer.set_value(names().last[host] = found);
}

}  // namespace

Lookup::Lookup(NetAddress address) : address_(std::move(address)) {
  const std::lock_guard lock(names().mutex);
  if (const auto known = names().under_way.find(address_.host); known != names().under_way.end()) {
    answer_ = known->second;
    return;
  }
  std::promise<Endpoints> answer;
  answer_ = answer.get_future();
  try {
    std::thread(look_up, address_.host, std::move(answer)).detach();
    names().under_way[address_.host] = answer_;
  } catch (const std::system_error&) {
    answer_ = {};
  }
}

std::optional<Endpoints> Lookup::poll() const {
  Endpoints found;
  if (answer_.valid() && answer_.wait_for(0s) == std::future_status::ready) {
    found = answer_.get();
  } else if (!answer_.valid() || std::chrono::steady_clock::now() - begun_ > kFreshPatience) {
    const std::lock_guard lock(names().mutex);
    found = names().last[address_.host];
  }
  if (found.empty() && !answer_.valid())
    throw Error("there is no thread to look up '{}'. Check `ulimit -u`", address_.host);
  if (found.empty()) return std::nullopt;
  for (Tcp::endpoint& endpoint : found) endpoint.port(address_.port);
  return found;
}

}  // namespace slowlight::transport
