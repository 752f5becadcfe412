// The toy partitions' teams, and their shifts.
#include <algorithm>

#include "cluster/toy_session.hpp"

namespace slowlight {

PartitionId ToySession::place_of(PartitionId partition) const {
  return PartitionId(std::ranges::find(team_, partition) - team_.begin());
}

bool ToySession::depends_on(PartitionId peer) const {
  if (!shift_) return plays() && place_of(peer) < team_.size();
  return place_of(peer) < team_.size() || std::ranges::count(shift_->owners, peer) > 0;
}

void ToySession::form_team() {
  team_ = briefing_.placement.team();
  synchronizer_.reset();
  reduction_.reset();
  if (!plays()) return;
  schedule_ = window::make_schedule({static_cast<window::Shape::Kind>(incarnation_.nonce % 4), 2},
                                    place_of(self_), team_.size());
  reduction_.emplace(place_of(self_), team_.size());
  for (const TeamNotice& early : std::exchange(early_, {})) reduction_->receive(early.from, early.notice);
}

void ToySession::sit_out(VirtualTime end, std::optional<placement::Placement> shifted, Done done) {
  require(!plays() && !done_ && end >= clock_, "a member was told to sit out");
  clock_ = epoch_start_ = end;
  if (shifted) {
    briefing_.placement = std::move(*shifted);
    ++shifts_;
    form_team();
    require(!plays(), "a newcomer was not called");
  }
  later(world_.lag(20ms), [done = std::move(done)] { done(nullptr); });
}

void ToySession::hand_over(bool shifts) {
  call_ = Call{epoch_start_, result_->ending, shifts};
  for (const PartitionId id : shift_->team()) {
    if (place_of(id) == team_.size() && team_[id % team_.size()] == self_) send(id, *call_);
  }
  for (const auto& [id, hash] : hashes_) {
    if (const PartitionId heir = shift_->owners[id]; shifts && heir != self_)
      send(heir, std::pair(id, element_at(id)));
  }
  take_over();
}

// Once it knows how the epoch ended, and has all that is to come.
void ToySession::take_over() {
  if (!done_ || !shift_ || !call_) return;
  const auto is_here = [this](ElementId id) { return hashes_.contains(id) || luggage_.contains(id); };
  if (call_->shifts && !std::ranges::all_of(shift_->elements_of(self_), is_here)) return;
  const Call call = std::exchange(call_, std::nullopt).value();
  result_->segment.end = clock_ = epoch_start_ = call.end;
  result_->ending = call.ending;
  if (!call.shifts) return finish();
  briefing_.placement = *shift_;
  for (const auto& [id, element] : std::exchange(luggage_, {})) {
    hashes_[id] = element.hash;
    flip_shows_at_ = std::min(flip_shows_at_, element.flip_shows_at);
    tokens_.insert(element.tokens.begin(), element.tokens.end());
  }
  std::erase_if(hashes_, [this](const auto& each) { return shift_->owners[each.first] != self_; });
  std::erase_if(tokens_, [this](const ToyToken& token) { return !hashes_.contains(token.element()); });
  result_->costs.move_s = 0.1;
  ++shifts_;
  form_team();
  plays() ? post_next() : finish();
}

}  // namespace slowlight
