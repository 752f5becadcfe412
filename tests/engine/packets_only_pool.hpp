// A HostPool for hosts that have no programs: it leaves to a subclass only what the engine uses.
#pragma once

#include "supervisor/host_pool.hpp"

namespace slowlight {

class PacketsOnlyPool : public supervisor::HostPool {
 public:
  supervisor::HostsStatus status() const override { return {}; }
  std::optional<supervisor::HostFailure> failure() const override { return std::nullopt; }
  void fail(const supervisor::HostFailure& failure) override { throw Error("{}", failure.reason); }
  void finish(VirtualTime /*end*/) override {}
  void close_epoch(Segment& /*segment*/) override {}
  void checkpoint(std::span<const HostId> hosts, PageStore& /*pages*/, const TakeImage& take) override {
    for (size_t i = 0; i < hosts.size(); ++i) take(i, {});
  }
  void change_hosts(std::span<const HostId>, std::span<const Bytes>, PageReader&, const Traffic*) override {}
  double cpu_seconds() const override { return 0; }
};

}  // namespace slowlight
