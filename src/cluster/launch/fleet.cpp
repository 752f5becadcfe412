#include "cluster/launch/fleet.hpp"

#include <algorithm>
#include <future>

#include "base/side_by_side.hpp"
#include "base/system.hpp"
#include "cluster/net/event_loop.hpp"
#include "cluster/net/token_source.hpp"

namespace slowlight {
namespace {

constexpr WallDuration kExitPatience = 3s;
constexpr WallDuration kTidyPatience = 30s;  // for a worker that is still heard from

}  // namespace

Fleet::Fleet(asio::io_context& io, const ClusterOptions& options, const Path& scratch, Handlers handlers)
    : io_(io),
      options_(options),
      handlers_(std::move(handlers)),
      pool_(*this, options.policy.failure_timeout),
      muster_(options, pool_),
      scratch_(muster_.is_local() && options.state.empty() ? absolute(scratch) : Path()),
      secret_(options.inherited       ? options.inherited->secret
              : muster_.starts_them() ? transport::Token::generate_secret()
                                      : read_secret(options.token_file)),
      token_(secret_),
      port_(io, muster_.address(), token_,
            {.on_heard = std::bind_front(&WorkerPool::on_heard, &pool_),
             .on_message = std::bind_front(&Fleet::on_message, this),
             .on_closed =
                 [this](WorkerId worker, const std::string& cause) {
                   note_gone(worker, /*may_be_cut_off=*/true);
                   pool_.on_closed(worker, cause);
                 },
             .on_refusal = handlers_.warn_once,
             .on_out_of_memory =
                 std::bind_front(handlers_.stop, Outcome{Outcome::Status::kAborted, kCoordinatorOutOfMemory}),
             .on_caller = handlers_.on_caller,
             .token_of_run = handlers_.token_of_run}) {
  // A connection to each worker, and a pipe to each that we start.
  const uint64_t needed = uint64_t{muster_.size()} * (muster_.starts_them() ? 2 : 1) + kOwnDescriptors;
  if (const uint64_t limit = raise_soft_limit(RLIMIT_NOFILE); needed > limit) {
    throw InputError(
        "{} workers need {} descriptors here, but the hard limit on open files (ulimit -Hn) is {}. Raise "
        "that, or use fewer workers.",
        muster_.size(), needed, limit);
  }
}

void Fleet::launch() {
  if (std::exchange(has_launched_, true)) return;
  scratch_.note_launch();
  if (muster_.is_local()) {
    const Path& state = scratch_.path().empty() ? options_.state : scratch_.path();
    launcher_.emplace(io_, local_recipes(options_, state, address(), secret_));
  } else if (!muster_.listed().empty()) {
    launcher_.emplace(io_, ssh_recipes(options_, muster_.listed(), address(), secret_));
  } else if (options_.inherited && !options_.inherited->machines.empty()) {
    launcher_.emplace(io_, ssh_recipes(options_, options_.inherited->machines, address(), secret_));
  }
}

void Fleet::tend(bool has_standby) {
  if (!launcher_) return;
  launcher_->note_standby(has_standby);
  launcher_->tick();
  for (const Recipe::Kind kind : {Recipe::Kind::kInherited, Recipe::Kind::kStandby}) {
    for (const std::string& line : launcher_->hopeless(kind))
      handlers_.warn_once(line + "; going on without it");
  }
}

void Fleet::stop_restarting() {
  if (launcher_) launcher_->stop_restarting();
}

std::vector<std::string> Fleet::hopeless() const {
  return launcher_ ? launcher_->hopeless() : std::vector<std::string>();
}

Latecomers Fleet::latecomers() const {
  if (!muster_.starts_them()) return Latecomers::kPossible;
  const bool are_all_here = launcher_ && pool_.size() + hopeless().size() >= launched();
  return are_all_here ? Latecomers::kNone : Latecomers::kExpected;
}

void Fleet::name_missing(WallDuration patience) {
  if (muster_.joined().size() >= muster_.listed().size()) return;
  for (const std::string& line : launcher_->missing(muster_.joined(), patience)) handlers_.warn_once(line);
}

void Fleet::on_message(WorkerId worker, Message message) {
  auto* hello = std::get_if<message::Hello>(&message.body);
  if (hello && launcher_) {
    launcher_->adopt(hello->machine.name, hello->family);
    if (launcher_->is_orphan(hello->family)) return send(worker, {.body = message::Dismiss{}});
    launcher_->on_joined(families_[worker] = hello->family);
  }
  if (hello && hello->threads_are_default && options_.threads > 0) hello->machine.threads = options_.threads;
  if (hello) muster_.on_joined(hello->machine.name);
  if (std::holds_alternative<message::Leave>(message.body)) note_gone(worker, /*may_be_cut_off=*/false);
  if (pool_.has(worker)) handlers_.overhear(worker, message);
  pool_.on_message(worker, std::move(message));
  if (hello) handlers_.on_joined(worker);
}

void Fleet::close(WorkerId worker) {
  port_.close(worker);
  note_gone(worker, /*may_be_cut_off=*/true);
}

void Fleet::note_gone(WorkerId worker, bool may_be_cut_off) {
  if (const auto family = families_.extract(worker)) launcher_->on_left(family.mapped(), may_be_cut_off);
}

// Workers whose state we remove ourselves have nothing to finish, and are not waited for.
void Fleet::await_exits(bool success) {
  stop_restarting();
  if (launcher_) launcher_->drop_unstarted();
  pool_.dismiss(success);
  const WallDuration start = wall_now();
  const auto is_tidying = [this](WorkerId worker) { return pool_.silence(worker) < kExitPatience; };
  const auto is_worth_waiting = [&] {
    if (std::ranges::any_of(pool_.ids(), is_tidying)) return wall_now() < start + kTidyPatience;
    return launcher_ && launcher_->running() > 0 && wall_now() < start + kExitPatience;
  };
  while (scratch_.path().empty() && is_worth_waiting()) io_.run_one();
}

void Fleet::dismiss(bool success) {
  try {
    if (!is_disowned_) await_exits(success);
  } catch (const std::exception&) {  // They then find the connection closed.
  }
  if (launcher_) launcher_->kill_all();
  // Beside the wait for the guests to die, and again for whatever a dying worker still wrote.
  auto removal = on_thread_or_later([&] { scratch_.remove_if_unneeded(); });
  launcher_.reset();
  removal.wait();
  scratch_.remove_if_unneeded();
}

}  // namespace slowlight
