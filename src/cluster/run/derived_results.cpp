#include "cluster/run/derived_results.hpp"

#include <sys/eventfd.h>

#include "base/side_by_side.hpp"
#include "cluster/net/event_loop.hpp"
#include "cluster/run/old_results.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/stored.hpp"
#include "earlier/figures.hpp"

namespace slowlight {
namespace {

// Given up at the end, so that a full disk still has room: one share for the closing tables, and only then
// another for the summary.
const std::string kReserveFile = "reserve";
constexpr size_t kReserveShareBytes = 64 << 10;
constexpr size_t kReserveShareDescriptors = 2;  // likewise, for a process that has run out of them

constexpr int kMendingsMax = 3;

// After a signal. It is enough for all of a short run, and well within a batch system's notice.
constexpr WallDuration kRewritingPatience = 3s;

}  // namespace

DerivedResults::DerivedResults(OutputFolder& folder, const RunContents& run, Notify notify)
    : folder_(folder), run_(run), notify_(std::move(notify)) {
  while (spare_descriptors_.size() < 2 * kReserveShareDescriptors)
    spare_descriptors_.emplace_back(eventfd(0, EFD_CLOEXEC));
}

History DerivedResults::tidy_ledger(std::optional<History> known) {
  folder_.check_in_place();
  auto history = known ? std::move(known) : load_manifests(ledger());
  if (!history || history->run.id != run_.id())
    throw Error("{}/{} was damaged during the run", path_.string(), kLedgerFolder);
  // A run that was rebuilt from the workers' copies may since have read other files than the one whose
  // results these are.
  if (const auto shown = Identity::of_folder(path_)) {
    if (const auto file = shown->first_conflict(Identity::of(run_.inputs(), *history)))
      throw Error("the results in {} come from a run that read another {}, so they are left as they are",
                  path_.string(), *file);
  }
  remove_strays(ledger(), *history);
  return std::move(*history);
}

void DerivedResults::derive(const History& history, uint32_t recoveries) {
  folder_.check_in_place();
  if (has_begun_) return;
  recoveries_ = std::max(recoveries, run_.shown().recoveries);
  const WrittenNames written = written_names(history, [this] {
    if (is_out_of_time()) throw Error("interrupted before the tables were written again");
  });
  try {  // What fails here leaves the results as they were.
    ledger().remove(kReserveFile);
    ledger().append(kReserveFile, Bytes(2 * kReserveShareBytes, '\0'));
    if (!history.epochs.empty()) folder_.mark().keep_all();
    if (fs::exists(path_ / "summary.json")) restate_summary(path_, RunState::Status::kRunning, "");
  } catch (const std::exception&) {
    ledger().remove(kReserveFile);
    throw;
  }
  has_begun_ = is_torn_ = true;
  is_closed_ = false;
  may_hold_leftovers_ = run_.may_hold_leftovers();
  fs::remove(path_ / kStartingFile);
  remove_drafts_of(path_ / kIdentityFile);
  remove_crash_draft(history);
  holds_old_crash_ = fs::exists(path_ / "crash");
  if (!crash_report_stands(path_ / "crash", history)) remove_old_crash(history);
  folder_.mark().note_results_of([&] {
    start_afresh(history, written);
    if (backlog_ == 0) publish_summary(state_);
  });
}

void DerivedResults::hurry() {
  rewriting_until_ = std::min(rewriting_until_.load(), wall_now() + kRewritingPatience);
}

bool DerivedResults::is_out_of_time() const {
  return !needs_all_epochs_ && wall_now() > rewriting_until_.load();
}

void DerivedResults::give_up(const std::string& reason) {
  if (!is_closed_) return;
  folder_.check_in_place();
  ledger().remove(kReserveFile);
  restate_summary(path_, RunState::Status::kAborted, reason);
}

void DerivedResults::close() {
  if (has_begun_) try {
      finish(RunState::Status::kAborted);
      publish_summary(state_);
      is_closed_ = true;
    } catch (const std::exception&) {  // The next start writes them all again.
    }
  has_begun_ = is_torn_ = false;
  writer_.reset();
  laps_.reset();
  failure_.reset();
  backlog_ = 0;
}

Identity DerivedResults::identity() const {
  const Identity* earlier = last_identity_ ? &*last_identity_ : nullptr;
  // An unfinished run of an earlier model keeps the identity that it had.
  if (!failure_ && (history_.is_complete() || model_of(run_.inputs(), history_) <= 7))
    return Identity::of(run_.inputs(), history_, earlier);
  History read = history_;
  read.epochs = {Manifest{}};
  Pins& pins = read.epochs.back().pins;
  history_.epochs.add_pins_to(pins);
  if (failure_) pins.insert(pins.end(), failed_pins_.begin(), failed_pins_.end());
  const VirtualTime last = failure_.value_or(history_.end() - Duration{1});
  std::erase_if(pins, [&](const Pin& pin) { return !file_asks_.was_asked_by(last, pin.question, pin.path); });
  return Identity::of(run_.inputs(), read, earlier);
}

void DerivedResults::publish_summary(RunState state) {
  folder_.check_in_place();
  if (identity_is_stale_) {
    const Identity& identity = last_identity_.emplace(this->identity());
    replace_file_durably(path_ / kIdentityFile, identity.json());
    identity_ = identity.hash();
    identity_is_stale_ = false;
  }
  state.recoveries = std::max(state.recoveries, recoveries_);
  state.identity = identity_;
  state.model = model_of(run_.inputs(), history_);
  // An earlier model's summary keeps the bound of its last epoch.
  if (state.model > 7) state.skew_bound = std::max(state.skew_bound, skew_bound_);
  writer_->publish(state);
}

void DerivedResults::start_afresh(const History& history) {
  is_torn_ = true;
  start_afresh(history, written_names(history, [] {}));
}

void DerivedResults::start_afresh(const History& history, const WrittenNames& written) {
  clear_host_folders(history, written);
  history_ = history;
  history_.run.inputs.clear();
  last_identity_.reset();
  identity_is_stale_ = true;
  epochs_written_ = 0;
  backlog_ = history.epochs.size();
  skew_bound_ = {};
  for (const Manifest& epoch : history.epochs) skew_bound_ = std::max(skew_bound_, epoch.timing.skew_bound);
  const auto read = [&](size_t epoch) { return load_epoch(ledger(), history.epochs[epoch]); };
  writer_.emplace(path_, run_.inputs().experiment, run_.inputs().description,
                  *earlier::figures_of(model_of(run_.inputs(), history), {history.epochs.size(), read}));
  writer_->count_down_in(flows_left_);
  is_torn_ = false;
}

bool DerivedResults::catch_up() {
  if (backlog_ == 0 || !writer_ || is_out_of_time()) return false;
  try {
    const Manifest manifest = history_.epochs[history_.epochs.size() - backlog_--];
    write(manifest, load_epoch(ledger(), manifest));
  } catch (const std::exception&) {
    backlog_ = 0;
    throw;
  }
  return backlog_ > 0;
}

void DerivedResults::write(const Manifest& manifest, const Segment& epoch) {
  try {
    add_epoch(manifest, epoch);
  } catch (const Error&) {  // Other damage waits for the end, so that it costs one rewrite at most.
    if (!mend()) throw;
  }
  if (backlog_ > 0 || manifest.ending) return;
  publish_summary(state_);
  const std::optional<std::string> warning = has_told_of_polling_ ? std::nullopt : writer_->polling_warning();
  if (warning) notify_(*warning);
  has_told_of_polling_ |= warning.has_value();
}

void DerivedResults::complete_host_folders() {
  is_torn_ = true;
  try {
    writer_->complete_host_folders();
  } catch (const Error&) {
    if (!mend()) throw;
  }
  is_torn_ = false;
}

void DerivedResults::make_whole() {
  while (catch_up()) {
  }
  complete_host_folders();
  if (mend()) writer_->complete_host_folders();
}

// Whatever does the damage may still be at it, so this tries a few times.
bool DerivedResults::mend() {
  for (int attempt = 0;; ++attempt) {
    folder_.check_in_place();
    const auto damaged = writer_->find_damaged(attempt == 0);
    if (!damaged) return attempt > 0;
    if (attempt == kMendingsMax) throw Error("something else keeps changing {}", (path_ / *damaged).string());
    notify_(fmt::format("{} was changed or removed by something else, so the results are written again",
                        *damaged));
    auto history = load_history(ledger());
    if (!history || history->epochs.size() < history_.epochs.size()) {
      throw Error("{} and {}/ were both damaged during the run", (path_ / *damaged).string(), kLedgerFolder);
    }
    history->epochs.keep_first(history_.epochs.size());  // later ones are yet to be published
    try {
      start_afresh(*history);
      for (const Manifest& manifest : history_.epochs) {
        if (is_out_of_time()) break;
        add_epoch(manifest, load_epoch(ledger(), manifest));
        --backlog_;
      }
    } catch (const std::exception&) {
      backlog_ = 0;
      if (!writer_ || !writer_->find_damaged(false)) throw;
    }
  }
}

void DerivedResults::add_epoch(const Manifest& manifest, const Segment& epoch) {
  folder_.check_in_place();
  is_torn_ = true;
  writer_->add_epoch(epoch, manifest.timing);
  identity_is_stale_ |= file_asks_.add_epoch(epoch);
  is_torn_ = false;
  ++epochs_written_;
  job_progress_ = writer_->job_progress();
  state_ = {.wall_s = manifest.spent.wall_s,
            .setup_s = manifest.spent.setup_s,
            .cpu_s = manifest.spent.cpu_s,
            .partitions = static_cast<uint32_t>(manifest.segments.size()),
            .lookahead = manifest.timing.lookahead,
            .skew_bound = manifest.timing.skew_bound,
            .recoveries = manifest.timing.recoveries};
}

void DerivedResults::publish(const Manifest& manifest, std::span<const Bytes> segments) {
  folder_.mark().keep_all();
  if (!has_begun_) return;
  if (!writer_) throw Error("the results could not be started");
  folder_.check_in_place();
  history_.epochs.push_back(manifest);
  skew_bound_ = std::max(skew_bound_, manifest.timing.skew_bound);
  remove_old_crash(history_);
  identity_is_stale_ |= !manifest.pins.empty() || manifest.ending;
  if (backlog_ > 0) return void(++backlog_);
  if (manifest.ending) laps_.emplace();
  write(manifest, merge_packed(segments));
  if (!laps_) return;
  laps_->note("for the last epoch's rows");
  complete_host_folders();  // while the ledger is read through
  laps_->note("for the hosts' folders");
}

bool DerivedResults::finish(RunState::Status status) {
  if (is_torn_) throw Error("the results could not be written");
  make_whole();
  if (laps_) laps_->note("to complete and check the files");
  const bool has_all = std::exchange(backlog_, 0) == 0;
  if (!has_all) {
    history_.epochs.keep_first(epochs_written_);
    last_identity_.reset();
    identity_is_stale_ = true;
  }
  writer_->finish(has_all ? status : RunState::Status::kAborted, laps_ ? &*laps_ : nullptr);
  return has_all;
}

// A write has failed half-way, most likely for lack of room. Starting afresh frees all that the results took,
// and what fitted before is tried first.
void DerivedResults::finish_with_fewer_epochs() {
  History history = history_;
  for (size_t epochs = epochs_written_, step = 1;;
       epochs -= std::min(epochs, std::exchange(step, 2 * step))) {
    folder_.check_in_place();
    history.epochs.keep_first(epochs);
    try {
      start_afresh(history);
      backlog_ = 0;
      for (const Manifest& manifest : history_.epochs) add_epoch(manifest, load_epoch(ledger(), manifest));
      return writer_->finish(RunState::Status::kAborted);
    } catch (const std::exception&) {
      if (epochs == 0) throw;
      epochs = std::min(epochs, epochs_written_ + step);
    }
  }
}

// A summary that tells an end must be that of the tables beside it. So if even one of no epochs cannot be
// written, the last goes on saying `running`, as after a kill.
void DerivedResults::withdraw_results(const RunState& state) {
  History none = history_;
  none.epochs = {};
  start_afresh(none);
  publish_summary({});
  try {
    publish_summary(state);
  } catch (const std::exception&) {  // The disk works, and has no room for the closing tables.
    start_afresh(none);
    restate_summary(path_, state.status, state.reason);
  }
}

std::string DerivedResults::conclude(RunState state, const std::function<void()>& mend) {
  const WallDuration start = wall_now();
  const double start_cpu_s = thread_cpu_seconds();
  folder_.check_in_place();
  if (!has_begun_) {  // and the summary is as true as it was
    mend();
    return "";
  }
  laps_ ? laps_->note("more to check committed/") : void(laps_.emplace());
  spare_descriptors_.resize(kReserveShareDescriptors);
  std::error_code is_gone;
  fs::resize_file(ledger().path() / kReserveFile, kReserveShareBytes, is_gone);
  if (state.partitions == 0) {  // no workers were needed, or none came
    state.partitions = state_.partitions;
    state.lookahead = state_.lookahead;
    state.skew_bound = state_.skew_bound;
  }
  std::exception_ptr failure;
  const auto fail = [&](std::exception_ptr error) {
    failure = std::move(error);
    if (state.status != RunState::Status::kComplete) return;
    state.status = RunState::Status::kAborted;
    state.reason = describe(failure);
  };
  bool are_finished = false;
  try {
    try {
      mend();
      if (!finish(state.status)) {
        const std::string lack = fmt::format("the tables were being written again, and reach only {}",
                                             show_instant(history_.end()));
        notify_(lack);
        if (state.status == RunState::Status::kComplete) fail(std::make_exception_ptr(Error("interrupted")));
        state.reason += "; " + lack;
      }
      if (state.status == RunState::Status::kComplete && epochs_written_ != history_.epochs.size())
        throw Error("the results could not be written");
      remove_strays(ledger(), history_);
    } catch (const std::exception&) {
      fail(std::current_exception());
      finish_with_fewer_epochs();
    }
    are_finished = true;
    state.wall_s = run_.shown().final_wall_s.value_or(state.wall_s + to_seconds(wall_now() - start));
    state.cpu_s = run_.shown().final_cpu_s.value_or(state.cpu_s + thread_cpu_seconds() - start_cpu_s);
    spare_descriptors_.clear();
    ledger().remove(kReserveFile);
    publish_summary(state);
    laps_->note("for the summary");
  } catch (const std::exception&) {
    fail(std::current_exception());
    flows_left_ = 0;
    spare_descriptors_.clear();
    folder_.check_in_place();
    ledger().remove(kReserveFile);
    try {
      if (!are_finished) throw;
      publish_summary(state);
    } catch (const std::exception&) {
      withdraw_results(state);
    }
  }
  if (failure) std::rethrow_exception(failure);
  return state.status == RunState::Status::kComplete ? writer_->closing_table() : writer_->remarks();
}

}  // namespace slowlight
