// All that a coordinator and its standby say to each other. journal/the-standby.md says why it is safe.
//
//   coordinator       standby
//                  <- Follow
//   Welcome        ->
//                  <- Holds
//   Files          -> stores them
//                  <- Stored; and so on until it has all, and then for each epoch before its commit
//   Pact           -> from now on it may take over; again whenever the workers change
//                  <- Agreed
#pragma once

#include <map>
#include <set>
#include <variant>

#include "cluster/protocol/messages.hpp"
#include "cluster/protocol/outcome.hpp"
#include "cluster/store/stored.hpp"

namespace slowlight {

// In the ledger of a run that has had a standby, and in the standby's.
struct Office {
  Term term;
  std::string rival;  // where the other of the two listens
  void serialize(auto& archive) { archive(term, rival); }

  static Office in(ReadableDisk& ledger) { return load_record<Office>(ledger, "term").value_or(Office{}); }
  void store(Disk& ledger) const { mend_file(ledger, "term", seal(encode(*this))); }
};

// What a standby needs to go on as the coordinator would have.
struct Charter {
  RunPolicy policy;
  uint32_t workers = 0;  // as in ClusterOptions, like the rest
  uint32_t threads = 0;
  std::string ssh;
  std::string state;
  std::vector<ListedMachine> machines;
  void serialize(auto& archive) {
    archive(policy.failure_timeout, policy.join_timeout, policy.recover, policy.epoch,
            policy.checkpoint_interval, policy.rebalance, workers, threads, ssh, state, machines);
  }
};

namespace note {

struct Follow {
  uint64_t standby = 0;  // the same only for processes that lock one folder
  std::string address;
  Term term;  // of no run, if its folder is empty
  void serialize(auto& archive) { archive(standby, address, term); }
};

struct Welcome {
  Term term;
  Charter charter;
  std::string view;  // the same for processes that see the same files
  void serialize(auto& archive) { archive(term, charter, view); }
};

// Try again.
struct Wait {
  std::string heir;  // the address of the standby that it has, if any
  void serialize(auto& archive) { archive(heir); }
};

// The standby returns it.
struct Beat {
  WallDuration sent{};  // by the coordinator's clock
  void serialize(auto& archive) { archive(sent); }
};

struct Holds {
  std::map<std::string, uint64_t> files;  // with a checksum where the name does not tell the content
  void serialize(auto& archive) { archive(files); }
};

struct Files {
  struct Piece {
    std::string name;
    Bytes bytes;
    bool is_last = false;
    void serialize(auto& archive) { archive(name, bytes, is_last); }
  };
  std::vector<std::string> set_aside;  // first, since they are not of the coordinator's history
  std::vector<Piece> pieces;
  void serialize(auto& archive) { archive(set_aside, pieces); }
};

struct Stored {
  void serialize(auto&) {}
};

// If the two lose each other, the one for whom most of these vote goes on.
struct Pact {
  PactId id = 0;
  std::map<VoterId, std::string> voters;  // with their addresses
  void serialize(auto& archive) { archive(id, voters); }
};

struct Agreed {
  PactId pact = 0;
  void serialize(auto& archive) { archive(pact); }
};

// The run is over, or with kRefused this standby cannot follow it.
struct End {
  Outcome outcome;
  void serialize(auto& archive) { archive(outcome.status, outcome.reason); }
};

// Between two coordinators, as the question and as the answer.
struct Rival {
  Term term;
  void serialize(auto& archive) { archive(term); }
};

}  // namespace note

using Note = std::variant<note::Follow, note::Welcome, note::Wait, note::Beat, note::Holds, note::Files,
                          note::Stored, note::Pact, note::Agreed, note::End, note::Rival>;

// The votes that one side has on a pact.
struct Ballot {
  note::Pact pact;
  std::set<VoterId> ayes;

  void count(const message::Vote& vote, Side side) {
    if (vote.pact == pact.id && vote.side == side && pact.voters.contains(vote.voter))
      ayes.insert(vote.voter);
  }
  bool is_won() const { return 2 * ayes.size() > pact.voters.size(); }
};

}  // namespace slowlight
