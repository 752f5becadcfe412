// Three heads, each a real RunCourse with its Leader or a real Follower, and real Workers with their
// Voters. A seed cuts them off from each other, one way or both, pauses and kills them, and gives them back
// old or empty disks. A head that has ended comes back as a standby, and an operator resumes only when none
// leads.
#pragma once

#include <list>

#include "cluster/simulated_disk.hpp"
#include "cluster/toy_session.hpp"

namespace slowlight {

class SimulatedSuccession {
 public:
  enum class Bug : uint8_t { kNone, kVoterOutlivesItsMemory, kStandbyConfirmsBeforeFsync, kEveryVoteCounts };

  struct Report {
    std::string violation;  // empty if all was well
    std::string log;
    uint32_t takeovers = 0;
    uint32_t rivalries = 0;  // takeovers beside a coordinator that was alive
    uint32_t resumes = 0;
    uint32_t recalls = 0;   // takeovers that began from the standby's notes
    uint32_t mendings = 0;  // those of them that then found damage
  };

  SimulatedSuccession(uint64_t seed, Bug bug);
  ~SimulatedSuccession();
  Report run();

  // Workers then come back with terms that nobody holds, as from coordinators that are long gone.
  bool has_dead_terms = false;
  // Their folders are then found damaged as they take over.
  bool has_rotting_standbys = false;

 private:
  class Leading;
  class Following;
  class Working;

  // One end of a connection.
  struct Socket {
    LifePtr life;
    std::function<void(const Bytes&)> on_message;
    std::function<void()> on_closed = [] {};
    std::shared_ptr<Pipe> inbox;
    Socket* other = nullptr;
    bool is_open = true;
    bool has_late_order = false;  // for an epoch, given when a later coordinator's had begun
  };

  struct Machine {
    SimulatedEpochDisk disk;
    SimulatedDisk backup;
    uint64_t boot = 0;
    uint64_t folder = 0;  // its identity, which a backup does not have
    LifePtr life;
    Leading* leading = nullptr;
    Working* working = nullptr;
  };

  // simulated_succession.cpp: the programs.
  void start(MachineId id);
  void lead(MachineId id, bool takes_over, const Epochs& followed = {});

  // succession_test.cpp: the network, the faults and the promises.
  bool is_up(MachineId id) const { return machines_[id].life && !machines_[id].life->is_over; }
  bool can_dial(MachineId from, MachineId to) const;
  Socket& connect(const LifePtr& from, MachineId to);
  void send(Socket& from, Bytes bytes);  // an empty message closes it
  LifePtr begin_life(MachineId id, std::function<void()> on_tick);
  void end_life(MachineId id);
  void crash(MachineId id);
  void inject_fault();
  void rot(SimulatedEpochDisk& ledger);
  void operate();
  void note(MachineId id, const std::string& text);
  void on_takeover(MachineId id, Term from);
  void on_published(uint64_t reign, const Manifest& manifest);
  void on_complete(MachineId id);

  static constexpr MachineId kHeads = 3;
  static constexpr WallDuration kStep = 50ms;
  static constexpr RunPolicy kPolicy{.failure_timeout = 1s,
                                     .join_timeout = 5s,
                                     .epoch = 100ms,
                                     .checkpoint_interval = 300ms,
                                     .pause_max = 500ms};

  std::deque<Machine> machines_;  // first, since the events that are left at the end hold files on them
  World world_;
  Bug bug_;
  ToyNetwork toys_{world_, kPolicy.failure_timeout};
  uint32_t workers_ = 1 + world_.random.below(4);
  WallDuration calm_at_ = 2s + world_.up_to(20s);
  std::list<Socket> sockets_;
  std::vector<std::shared_ptr<void>> programs_;  // the dead too, which events may still name

  uint64_t reigns_ = 0;                                // coordinators so far, each of which has that number
  uint64_t running_reign_ = 0;                         // the latest whose epochs a worker has run
  std::vector<Manifest> shown_;                        // or held by the latest as it began
  std::set<uint64_t> inherited_;                       // the identities of all that any held as it began
  std::set<std::pair<uint32_t, uint32_t>> succeeded_;  // terms
  WallDuration last_led_{};
  bool is_over_ = false;
  Report report_;
};

}  // namespace slowlight
