// A worker's part in the choice between a coordinator and its standby: it votes once on each pact, and obeys
// nobody whose term is outranked. Votes are never stored, since a disk may come back old.
#pragma once

#include <map>

#include "cluster/protocol/messages.hpp"

namespace slowlight {

class Voter {
 public:
  // `id` is random. `reply` sends to the coordinator.
  Voter(VoterId id, std::function<void(const Message&)> reply) : id_(id), reply_(std::move(reply)) {}

  void learn(Term term);
  Term term_of(RunId run) const { return terms_.contains(run) ? terms_.at(run) : Term{run}; }

  // ---- From the connection to the coordinator.
  void on_connected() { coordinators_.emplace(); }
  void on_disconnected() { coordinators_.reset(); }
  // Returns whether the worker is to obey it.
  bool admit(const Message& message);
  bool is_fenced() const { return coordinators_ && term_of(coordinators_->run).outranks(*coordinators_); }

  // A standby gets no vote from a worker that has a coordinator.
  message::Vote answer_standby(const message::Canvass& canvass);

 private:
  message::Vote vote(const message::Canvass& canvass, Side side);

  VoterId id_;
  std::function<void(const Message&)> reply_;
  std::map<RunId, Term> terms_;
  std::map<PactId, Side> votes_;
  std::optional<Term> coordinators_;  // while it has one
};

}  // namespace slowlight
