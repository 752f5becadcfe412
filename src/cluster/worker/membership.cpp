#include "cluster/worker/membership.hpp"

#include "cluster/net/seeker.hpp"

namespace slowlight {

using membership::Joined, membership::Quitting, membership::Seeking;

void Membership::keep_up(WallDuration elapsed, const std::string& hang) {
  since_call_ += elapsed;
  if (state_.is<Quitting>() && (failure() ? !hang.empty() : disk_stalled() >= 1s)) return die();
  if (state_.is<Joined>() && !hang.empty()) {
    log(hang);
    state_.move_to(membership::StandingAside{});
    send({.body = message::Leave{hang, disk_stalled()}});
  }
  Seeking* const seeking = state_.in<Seeking>();
  if (!seeking) return;
  if ((seeking->alone += elapsed) <= join_timeout_) {
    if (!hang.empty()) return;
    seek_heirs();
    if (!seeking->is_calling && since_call_ >= kJoinInterval) call();
  } else if (!hang.empty()) {
    log(hang + ". Giving up.");
    die();
  } else if (seeking->was_hung_up_on && !seeking->has_joined) {
    give_up(std::make_exception_ptr(
        InputError("what listens at {} hangs up on this worker ({}). It is no coordinator, or one of another "
                   "version. Check the address, and run one build of slowlight everywhere.",
                   address_, seeking->last_cause)));
  } else {
    give_up(std::make_exception_ptr(
        Error("no coordinator answered at {} for {:g} s ({}). Check the address, or raise --join-timeout.",
              address_, to_seconds(join_timeout_), seeking->last_cause)));
  }
}

void Membership::call() {
  state_.in<Seeking>()->is_calling = true;
  since_call_ = {};
  dial();
}

void Membership::on_closed(const std::string& cause, bool was_reached, bool is_refused) {
  if (is_joined()) {
    disconnect(cause);
    return worker().on_disconnected();
  }
  Seeking& seeking = *state_.in<Seeking>();
  hang_up();
  seeking.is_calling = false;
  seeking.was_hung_up_on |= was_reached;
  if (std::exchange(seeking.last_cause, cause) != cause)
    log(fmt::format("waiting for a coordinator at {}: {}", address_, cause));
  // One that was accepted before has state worth keeping at hand, so it keeps trying.
  if (is_refused && !seeking.has_joined)
    give_up(std::make_exception_ptr(InputError("cannot join {}: {}", address_, cause)));
}

void Membership::disconnect(const std::string& cause) {
  log(fmt::format("lost the coordinator: {}. Frozen, and trying to join again.", cause));
  state_.move_to(Seeking{.has_joined = true, .last_cause = cause});
  hang_up();
  if (worker().has_given_notice()) state_.move_to(Quitting{});
}

// A second changes nothing, since `timeout` and batch systems send two for one.
void Membership::on_notice() {
  if (worker().has_given_notice()) return;
  if (!is_joined()) return die();
  log("SIGTERM: handing on its work, and then leaving");
  worker().give_notice();
}

void Membership::keep_waiting() {
  if (Seeking* seeking = state_.in<Seeking>()) seeking->alone = {};
}

void Membership::give_up(std::exception_ptr error) {
  if (state_.in<Seeking>()->is_calling) hang_up();
  state_.move_to(Quitting{std::move(error)});
  worker().quit(false);
}

std::exception_ptr Membership::failure() const {
  return state_.is<Quitting>() ? state_.in<Quitting>()->error : nullptr;
}

}  // namespace slowlight
