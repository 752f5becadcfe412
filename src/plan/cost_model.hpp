// Predicts a window's wall time on any number of machines, from short runs on a few.
//
//   window = the slowest machine's compute + hops x hop + frames x message + bytes x byte
//
// The nearest samples below and above are each scaled by the model of scaling.hpp, and the result lies
// between the two. For a network that is only described, the exchange follows from its three costs instead.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/rate.hpp"
#include "plan/sample.hpp"
#include "sync/pacing/scaling.hpp"

namespace slowlight {

struct NetworkCosts {
  double hop_s = 0;
  double message_s = 0;  // to send one and to receive one
  double byte_s = 0;

  static NetworkCosts described(Duration round_trip, Rate nic);
};

// What the partitioner makes of some number of machines.
struct Partitioning {
  uint32_t machines = 1;
  double hosts = 0;            // in all
  double neighbours = 0;       // of a machine: the peers that it sends descriptors to
  double imbalance = 1;        // expected from the placement alone
  double stride_s = 0;         // that a busy window gains under this kind of partitioning
  double paused_stride_s = 0;  // and that it gains while cores pause
  double sparseness = 1;       // a window gains this many strides

  // Sets that from a sample, and what it was partitioned into.
  void follow(const Sample& sample, const Partitioning& sampled);
  double window_s() const { return stride_s * sparseness; }
};

struct WindowCost {
  double compute_s = 0;  // on the slowest machine, under the samples' load
  double idle_exchange_s = 0;
  double load_exchange_s = 0;  // what the samples' load adds to that
  double bandwidth_s = 0;      // the part of it that is bytes
};

class CostModel {
 public:
  // A partitioning for each sample. To predict for several machines, one sample at least must be of several.
  CostModel(std::span<const Sample> samples, std::span<const Partitioning> shapes);

  const NetworkCosts& measured_network() const { return network_; }

  // On the measured network, unless another is given.
  WindowCost window(const Partitioning& shape, double threads,
                    const std::optional<NetworkCosts>& other = {}) const;

  // Of each machine.
  double memory_bytes(uint32_t machines) const { return memory_each_ + memory_shared_ / machines; }

  // Outside the epochs under load: starting and ending the programs, mostly.
  double setup_s(uint32_t machines) const { return setup_fixed_s_ + setup_shared_s_ / machines; }

 private:
  struct Known {
    pacing::Size size;
    pacing::Pace pace;    // without working ahead
    double cut_stride_s;  // the partitioning's own
  };

  pacing::Pace pace_on(const pacing::Size& size, double cut_stride_s, pacing::Tenancy tenancy) const;
  void fit_traffic(std::span<const Sample> samples, std::span<const Partitioning> shapes);
  void fit_network(std::span<const Sample> samples);
  void fit_memory_and_setup(std::span<const Sample> samples);

  std::vector<Known> known_;   // by rising size
  double bytes_ = 0;           // that would cross in a virtual second if every packet did
  double stranger_share_ = 0;  // of the peers that are not neighbours, those that get a frame in a window
  NetworkCosts network_;
  double memory_each_ = 0, memory_shared_ = 0;
  double setup_fixed_s_ = 0, setup_shared_s_ = 0;
};

}  // namespace slowlight
