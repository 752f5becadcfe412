#include "sync/form_keeper.hpp"

#include <cereal/types/utility.hpp>

#include "base/codec.hpp"

namespace slowlight {

VirtualTime FormKeeper::limit(VirtualTime floor) {
  if (rule_.wants_survey(floor)) {
    driver_.take_imports(engine_);
    tell(engine_.survey(floor));
    driver_.round();
    rule_.on_survey(hear(), floor);
    follow_rule();
  }
  return rule_.open_window(floor);
}

void FormKeeper::send_census() {
  if (rule_.wants_census()) tell(engine_.census());
}

void FormKeeper::hear_census(VirtualTime floor) {
  if (rule_.wants_census()) rule_.on_census(hear(), floor);
}

void FormKeeper::join() {
  rule_.join();
  follow_rule();
}

// Its own is read like the others, so that all partitions round alike.
void FormKeeper::tell(const Census& census) {
  own_census_ = write_census(census);
  for (PartitionId peer = 0; peer < plan_.placement.partitions; ++peer) {
    if (peer == plan_.self) continue;
    driver_.letters().send(peer, *own_census_);
    unheard_.push_back(peer);
  }
}

void FormKeeper::hear_arrivals() {
  if (const std::optional<Bytes> own = std::exchange(own_census_, std::nullopt)) {
    sum_.clear();
    sum_.add(*own);
  }
  std::erase_if(unheard_, [&](PartitionId peer) {
    if (!driver_.letters().has_come(peer)) return false;
    sum_.add(driver_.letters().take(peer));
    return true;
  });
}

const Census& FormKeeper::hear() {
  hear_arrivals();
  transport::CompactReader::require(unheard_.empty());
  return sum_.total();
}

void FormKeeper::follow_rule() {
  const Layout& form = rule_.form();
  if (&form == &engine_.form()) return;
  std::vector<Handover> handovers = engine_.hand_over(form, plan_.placement.partitions);
  for (PartitionId peer = 0; peer < handovers.size(); ++peer) {
    if (peer != plan_.self) driver_.letters().send(peer, encode(handovers[peer]));
  }
  driver_.round();
  for (PartitionId peer = 0; peer < handovers.size(); ++peer) {
    if (peer != plan_.self) handovers[peer] = decode<Handover>(driver_.letters().take(peer));
  }
  engine_.take_over(form, handovers);
  driver_.follow(form);
  ++changes_;
}

}  // namespace slowlight
