// What a worker's process decides: when to call for a coordinator, to stand aside, and to give up. It does no
// I/O, so the simulation runs it too.
#pragma once

#include "cluster/protocol/states.hpp"
#include "cluster/protocol/worker.hpp"

namespace slowlight {
namespace membership {

struct Seeking {
  using After = From<struct Joined, struct StandingAside>;
  bool has_joined = false;      // ever
  bool was_hung_up_on = false;  // some call reached a listener
  bool is_calling = false;
  WallDuration alone{};
  std::string last_cause;
};
struct Joined {
  using After = From<Seeking>;
};
// Its disk hangs, so it has asked to be dropped.
struct StandingAside {
  using After = From<Joined>;
};
struct Quitting {
  using After = From<Seeking>;
  std::exception_ptr error;  // none after notice
};

}  // namespace membership

class Membership : public Worker::Machine {
 protected:
  // Of the coordinator, as the user gave them.
  Membership(std::string address, WallDuration join_timeout)
      : address_(std::move(address)), join_timeout_(join_timeout) {}

  // `hang` is the complaint about a disk that does.
  void keep_up(WallDuration elapsed, const std::string& hang);
  void call();
  void on_joined() { state_.move_to(membership::Joined{}); }
  void on_closed(const std::string& cause, bool was_reached, bool is_refused);
  void on_notice();
  void keep_waiting();

  bool is_seeking() const { return state_.is<membership::Seeking>(); }
  bool is_joined() const { return state_.is<membership::Joined, membership::StandingAside>(); }
  std::exception_ptr failure() const;

 private:
  virtual Worker& worker() = 0;
  virtual void dial() = 0;  // which leads to on_joined() or on_closed()
  virtual void seek_heirs() {}
  virtual void hang_up() = 0;
  virtual void log(const std::string& text) = 0;
  virtual void die() = 0;  // without waiting for its threads

  void disconnect(const std::string& cause) final;
  void give_up(std::exception_ptr error);

  std::string address_;
  WallDuration join_timeout_;
  WallDuration since_call_{};
  States<membership::Seeking, membership::Joined, membership::StandingAside, membership::Quitting> state_;
};

}  // namespace slowlight
