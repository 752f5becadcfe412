#include "cluster/standby/voter.hpp"

namespace slowlight {

void Voter::learn(Term term) {
  if (term.outranks(term_of(term.run))) terms_[term.run] = term;
}

bool Voter::admit(const Message& message) {
  if (const auto* reign = std::get_if<message::Reign>(&message.body)) {
    coordinators_ = reign->term;
    learn(reign->term);
    reply_({.body = message::Enrol{id_}});
  } else if (const auto* call = std::get_if<message::RollCall>(&message.body)) {
    if (!coordinators_ || coordinators_->run != call->run) coordinators_ = Term{call->run};
  }
  if (coordinators_ && is_fenced()) {
    reply_({.body = message::Outranked{term_of(coordinators_->run)}});
    return false;
  }
  if (const auto* canvass = std::get_if<message::Canvass>(&message.body))
    reply_({.body = vote(*canvass, Side::kCoordinator)});
  return true;
}

message::Vote Voter::answer_standby(const message::Canvass& canvass) {
  learn(canvass.term);
  return vote(canvass, coordinators_ ? Side::kNeither : Side::kStandby);
}

message::Vote Voter::vote(const message::Canvass& canvass, Side side) {
  message::Vote vote{id_, term_of(canvass.term.run), canvass.pact};
  if (!canvass.pact || vote.term.outranks(canvass.term)) return vote;
  Side& given = votes_[*canvass.pact];
  if (given == Side::kNeither) given = side;
  vote.side = given;
  return vote;
}

}  // namespace slowlight
