// One host with no fabric around it: it is fed recorded arrivals, and what it sends is only compared.
#pragma once

#include <memory>

#include "replay/call_log.hpp"
#include "replay/gdb_server.hpp"
#include "replay/host_inputs.hpp"
#include "replay/recorded_turns.hpp"
#include "replay/replay.hpp"
#include "replay/send_checker.hpp"

namespace slowlight::replay {

class LoneHost {
 public:
  // What the host writes goes to `folder`/hosts/h<i>, and its standard streams to ours too, unless it is
  // muted.
  LoneHost(const Experiment& experiment, FileStore& store, const Path& folder, const Options& options,
           VirtualTime passed_until, TurnJudge ends_turn = {});

  // Plays the next recorded epoch, but nothing from `until` on.
  void play(const Segment& epoch, VirtualTime until);

  // `run_ends`: the programs get SIGTERM, as they did in the run.
  void finish(bool run_ends);

  void mute() { is_muted_ = true; }

  VirtualTime now() const { return now_; }
  const SendChecker& sends() const { return sends_; }
  const HostTotals& totals() const { return totals_; }
  std::optional<supervisor::HostFailure> failure() const { return pool_->failure(); }

 private:
  void activate(std::span<const supervisor::Delivery> arrivals, VirtualTime horizon);
  void write_output();
  Bytes on_report(ByteView message, pid_t real_pid);

  HostId host_;
  Path hosts_folder_;
  TurnJudge ends_turn_;
  bool is_muted_ = false;
  HostInputs inputs_;
  std::optional<CallLog> log_;
  std::optional<GdbServer> gdb_;
  std::optional<GuestProcess> reporter_;  // that made the last report
  std::unique_ptr<supervisor::HostPool> pool_;
  SendChecker sends_;
  HostTotals totals_;
  VirtualTime now_;
};

}  // namespace slowlight::replay
