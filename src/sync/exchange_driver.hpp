// All that passes between a partition and its peers: descriptors, promises, bodies and rounds. It decides
// when each is sent and decoded, and borrows the engine's threads for that. The WindowLoop decides the
// windows.
#pragma once

#include "sync/bodies/remote_bodies.hpp"
#include "sync/partition_plan.hpp"
#include "sync/running_window.hpp"
#include "sync/window/boundary.hpp"
#include "sync/window/letters.hpp"

namespace slowlight {

// What a partition keeps of its peers when its elements change.
struct PeerLinks {
  PeerLinks(transport::Carrier& carrier, PartitionId self, uint32_t partitions)
      : mesh(carrier, self, partitions) {}

  transport::Mesh mesh;
  window::Exchange exchange{mesh};
  window::Letters letters{mesh, exchange};
};

class ExchangeDriver {
 public:
  // Connects to the peers, with lanes for so many threads. The references outlive it.
  ExchangeDriver(const PartitionPlan& plan, PeerLinks& links, unsigned threads, VirtualTime start);

  // The engine sends through these two.
  bodies::RemoteBodies& bodies() { return bodies_; }
  auto exporter() { return std::bind_front(&window::Boundary::send, &boundary_); }

  // On all partitions alike. If it names a shape, nothing is timed.
  void keep_shape(std::string name, bool parks_bodies) {
    kept_shape_ = std::move(name);
    kept_parking_ = parks_bodies;
  }

  // ---- Between windows, on all partitions at once.

  window::Share round(const window::Share& share = {}) { return exchange_.round(share); }

  // The same in two halves, with other work between them.
  void begin_round() { exchange_.post({}); }
  void end_round() { exchange_.finish(); }

  // Sends all that a restore has left to tell, holds a round, and then times the exchange's shapes.
  window::Share first_round(const window::Share& share);
  const window::Exchange& exchange() const { return exchange_; }

  std::map<HostId, bodies::RemoteBodies::Waiting> gather_bodies() { return bodies_.gather(exchange_); }

  // For the FormKeeper.
  window::Letters& letters() { return letters_; }
  void take_imports(Engine& engine) { engine.take(boundary_.imports(engine)); }
  void follow(const Layout& form) { boundary_.follow(form); }

  // ---- A spell of windows. Each goes through the middle four, in order.

  // Before the first spell of an epoch.
  void begin_epoch(VirtualTime start) { boundary_.begin_epoch(start); }

  void begin_windows(Engine& engine, bool is_paced);

  // Returns what the last round brought, which the engine must take as it advances.
  Engine::Imports open(const RunningWindow& window, Engine& engine);

  // Once the engine has reached the cap: adds what was sent and taken to the window's `own` share and
  // `earliest_imported`.
  void end_sending(RunningWindow& window, const Engine& engine);

  // Sends this partition's part of the round. The engine may go on working, and passes the rest on meanwhile.
  void post_round(const RunningWindow& window, Engine& engine);

  // Fills in the window's `total`, and calls `meanwhile` now and then while it waits under causal sync.
  void finish_round(RunningWindow& window, Engine& engine, const std::function<void()>& meanwhile);

  // Gives the engine what the last round brought. The carrier's prompt frames must leave before any rest.
  void end_windows(Engine& engine);

  // Whether the last round brought packets, which stay undecoded until the next window.
  bool has_imports() { return boundary_.has_imports(); }

 private:
  VirtualTime bodies_due(const RunningWindow& window) const;
  void send_parked(Engine& engine);
  void read_bodies(Engine& engine, const std::function<void()>& meanwhile = {});

  const PartitionPlan& plan_;
  transport::Mesh& mesh_;
  window::Exchange& exchange_;
  window::Letters& letters_;
  window::Boundary boundary_;
  bodies::RemoteBodies bodies_;
  std::string kept_shape_;
  bool kept_parking_ = false;
};

}  // namespace slowlight
