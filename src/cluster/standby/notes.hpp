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
//   Audit          -> when the run is complete
//                  <- Holds; and Files again, until it has all
//   End            ->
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
  // A coordinator's last, as in note::Follow. That is a secret, so it has a closed file of its own.
  uint64_t standby = 0;
  void serialize(auto& archive) { archive(term, rival); }

  static Office in(ReadableDisk& ledger);
  void store(Disk& ledger) const;
  // Once the run has ended for good, so that others can copy all of the folder.
  static void forget_standby(Disk& ledger);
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
    archive(policy.failure_timeout, policy.join_timeout, policy.recover, policy.epoch, policy.overtime,
            policy.checkpoint_interval, policy.rebalance, workers, threads, ssh, state, machines);
  }
};

namespace note {

struct Follow {
  uint64_t standby = 0;  // the same only for processes that lock one folder, also after a reboot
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
  std::string heir;              // the address of the standby that it has, if any
  bool is_from_standby = false;  // so no coordinator has answered
  void serialize(auto& archive) { archive(heir, is_from_standby); }
};

// The standby returns it.
struct Beat {
  WallDuration sent{};            // by the coordinator's clock
  WallDuration takeover_delay{};  // from its arrival, until no worker can have a lease
  Term term;
  bool has_no_workers = false;  // so the standby is to ask whether they are on its side
  uint32_t recoveries = 0;      // committed or not
  void serialize(auto& archive) { archive(sent, takeover_delay, term, has_no_workers, recoveries); }
};

// From a standby that hears its coordinator, but has no whole beat to return: those may wait behind files.
struct Alive {
  void serialize(auto&) {}
};

// The standby will not take over.
struct Resign {
  void serialize(auto&) {}
};

// Answered by Holds.
struct Audit {
  void serialize(auto&) {}
};

struct Holds {
  static constexpr uint64_t kProven = 0;  // the file is sound, and its name tells its content
  std::map<std::string, uint64_t> files;  // with that, or else a checksum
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
  bool ends_doubt = false;  // with these it has all, and the coordinator's ledger has no kMayLackCommitsFile
  void serialize(auto& archive) { archive(set_aside, pieces, ends_doubt); }
};

struct Stored {
  void serialize(auto&) {}
};

// If the two lose each other, the standby goes on if most of these vote for it, and the coordinator if half
// do.
struct Pact {
  PactId id = 0;
  std::map<VoterId, std::string> voters;  // with their addresses
  bool has_every_worker =
      false;  // that can have a lease, so that with all their votes there is none to wait out
  WallDuration takeover_delay{};  // as in Beat, like the next
  uint32_t recoveries = 0;
  void serialize(auto& archive) { archive(id, voters, has_every_worker, takeover_delay, recoveries); }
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
  uint64_t standby = 0;  // as in Office. Only who knows it may ask that standby to end.
  void serialize(auto& archive) { archive(term, standby); }
};

}  // namespace note

using Note =
    std::variant<note::Follow, note::Welcome, note::Wait, note::Beat, note::Holds, note::Files, note::Stored,
                 note::Pact, note::Agreed, note::End, note::Rival, note::Alive, note::Resign, note::Audit>;

// The votes that one side has on a pact.
struct Ballot {
  note::Pact pact;
  std::set<VoterId> ayes;

  void count(const message::Vote& vote, Side side) {
    if (vote.pact == pact.id && vote.side == side && pact.voters.contains(vote.voter))
      ayes.insert(vote.voter);
  }
  // Half of the votes deny the standby its majority.
  bool is_won_by(Side side) const {
    return 2 * ayes.size() + (side == Side::kCoordinator) > pact.voters.size();
  }
};

}  // namespace slowlight
