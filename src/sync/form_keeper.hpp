// Carries out the FormRule: exchanges the censuses that it needs, and moves ports when it changes the form.
#pragma once

#include "fabric/form_rule.hpp"
#include "sync/census_codec.hpp"
#include "sync/exchange_driver.hpp"

namespace slowlight {

class FormKeeper {
 public:
  // For a plan that changes_form(). The references outlive it.
  FormKeeper(const PartitionPlan& plan, ExchangeDriver& driver, Engine& engine)
      : plan_(plan), driver_(driver), engine_(engine), rule_(plan.experiment, plan.layout, plan.skew_bound) {}

  uint64_t changes() const { return changes_; }

  // ---- All partitions at once.

  // Before a window: the latest cap that it may have. This may take a round or two, and move packets to other
  // partitions.
  VirtualTime limit(VirtualTime floor);

  // Before, while waiting for, and after the round that ends a window.
  void send_census();
  void hear_arrivals();
  void hear_census(VirtualTime floor);

  // Between epochs, for a checkpoint.
  void join();

 private:
  void tell(const Census& census);
  const Census& hear();
  void follow_rule();

  const PartitionPlan& plan_;
  ExchangeDriver& driver_;
  Engine& engine_;
  FormRule rule_;
  CensusSum sum_{plan_.topology};
  std::optional<Bytes> own_census_;   // until it is in the sum
  std::vector<PartitionId> unheard_;  // the peers whose censuses are not
  uint64_t changes_ = 0;
};

}  // namespace slowlight
