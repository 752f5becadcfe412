#include "cluster/monitor/status.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/system.hpp"
#include "cluster/monitor/machine_facts.hpp"
#include "cluster/net/event_loop.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/local_disk.hpp"
#include "cluster/store/stored.hpp"
#include "transport/connection.hpp"

namespace slowlight {
namespace {

constexpr WallDuration kFirstPatience = 1100ms;
constexpr WallDuration kSecondPatience = 400ms;
constexpr WallDuration kRetryPatience = 200ms;

enum class Life : uint8_t { kAwake, kStopped, kGone };

Life life_of(int32_t pid) {
  const char state = process_state(pid).value_or('Z');
  return state == 'Z' || state == 'X'   ? Life::kGone
         : state == 'T' || state == 't' ? Life::kStopped
                                        : Life::kAwake;
}

// Asks twice: all for their clocks, and then all for their next times. Clocks only grow, so the bound of
// promise 2 then holds for the answers together, though they are not of one instant.
class Survey {
 public:
  Survey(const Roster& roster, std::vector<RunStatus::Partition>& partitions)
      : roster_(roster),
        partitions_(partitions),
        connections_(partitions.size()),
        answers_(partitions.size()) {
    raise_soft_limit(RLIMIT_NOFILE);
    for (size_t id = 0; id < partitions.size(); ++id) {
      if (!is_vacant(id) && (!is_local(id) || life_of(partitions[id].machine.pid) != Life::kStopped))
        dial(id, transport::Token(roster.secret));
    }
    const WallDuration deadline = wall_now() + kFirstPatience;
    ask(kFirstPatience);
    const int64_t first_clock_ns = latest_clock_ns();
    while (roster.state == "running" && lacks_any_but(roster.vacant) && may_advance()) {
      std::this_thread::sleep_for(20ms);
      ask(kSecondPatience);
      if (wall_now() >= deadline) break;
    }
    for (size_t id = 0; id < partitions.size(); ++id) partitions[id].times = reading(id);
    ask(kSecondPatience);
    goes_on_ = may_advance() && (!lacks_any_but(roster.idle) || latest_clock_ns() > first_clock_ns);
    for (size_t id = 0; id < partitions.size(); ++id) {
      auto& times = partitions[id].times;
      const std::optional<ClockReading> later = reading(id);
      if (!times || !later) {  // If it has just fallen silent, its answer is older than the others' clocks.
        times.reset();
        partitions[id].answer.reset();
        continue;
      }
      times->next_ns = later->next_ns;
      if (times->incarnation == roster.incarnation && later->incarnation == roster.incarnation) continue;
      times.reset();
      is_mixed_ = true;
    }
  }

  // Some worker is in another incarnation, whose times say nothing about the roster's.
  bool is_mixed() const { return is_mixed_; }

  // Whoever has not answered is missed by neither the coordinator nor the team, and so is only out of reach
  // from here.
  bool goes_on() const { return goes_on_; }

 private:
  bool is_idle(size_t id) const { return std::ranges::binary_search(roster_.idle, id); }
  bool is_vacant(size_t id) const { return std::ranges::binary_search(roster_.vacant, id); }
  bool is_local(size_t id) const { return partitions_[id].machine.boot_id == here_; }

  bool lacks_any_but(const std::vector<PartitionId>& excused) const {
    for (size_t id = 0; id < answers_.size(); ++id) {
      if (!answers_[id] && !std::ranges::binary_search(excused, id)) return true;
    }
    return false;
  }

  // The team stops for one that sits out only once the coordinator has missed it. The clocks that go with
  // `frozen` must be those at which it has.
  bool may_advance() const {
    bool any_may = false;
    for (size_t id = 0; id < answers_.size(); ++id) {
      if (is_idle(id)) continue;
      if (!answers_[id] && is_local(id) && life_of(partitions_[id].machine.pid) != Life::kAwake) return false;
      if (!answers_[id]) continue;
      const WorkerStatus& answer = partitions_[id].answer.value();
      if (answer.times.incarnation != roster_.incarnation || !answer.may_advance || answer.cut_off ||
          answer.disk_is_stalled || answer.is_held_up)
        return false;
      any_may = true;
    }
    return any_may;
  }

  int64_t latest_clock_ns() const {
    int64_t latest_ns = 0;
    for (const auto& times : answers_) latest_ns = std::max(latest_ns, times ? times->clock_ns : 0);
    return latest_ns;
  }

  // By all its addresses at once.
  void dial(size_t id, const transport::Token& token) {
    const MachineInfo& machine = partitions_[id].machine;
    std::vector<std::string> addresses = machine.aliases;
    addresses.push_back(machine.address);
    for (const std::string& address : addresses) {
      const auto connection = std::make_shared<transport::Connection>(io_.get_executor());
      connections_[id].push_back(connection);
      connection->handlers.on_message = [this, id, way = connection.get()](const Bytes& bytes) {
        const auto status = decode<WorkerStatus>(bytes);
        if (status.clock_file != partitions_[id].machine.clock_file) throw Error("it is another worker");
        answers_[id] = status.times;
        partitions_[id].answer = status;
        --awaited_;
        hang_up(id, way);
      };
      connection->handlers.on_closed = [this, id, way = connection.get()](const std::string&, bool) {
        std::erase_if(connections_[id], [way](const auto& each) { return each.get() == way; });
        awaited_ -= connections_[id].empty() && !answers_[id];
      };
      connection->dial(transport::NetAddress::parse(address), transport::Service::kStatus, token,
                       kFirstPatience);
    }
  }

  void hang_up(size_t id, const transport::Connection* but = nullptr) {
    std::erase_if(connections_[id], [but](const auto& each) {
      if (each.get() != but) each->close();
      return each.get() != but;
    });
  }

  void ask(WallDuration patience) {
    awaited_ = 0;
    for (size_t id = 0; id < connections_.size(); ++id) {
      answers_[id].reset();
      for (const auto& connection : connections_[id]) connection->send("");
      awaited_ += !connections_[id].empty();
    }
    const auto deadline = std::chrono::steady_clock::now() + patience;
    while (awaited_ > 0 && io_.run_one_until(deadline) > 0) {
    }
    for (size_t id = 0; id < connections_.size(); ++id) {
      if (!answers_[id]) hang_up(id);
    }
  }

  std::optional<ClockReading> reading(size_t id) const {
    const MachineInfo& machine = partitions_[id].machine;
    if (answers_[id] || is_vacant(id) || !is_local(id) || life_of(machine.pid) == Life::kGone)
      return answers_[id];
    return ClockFile::read(machine.clock_file);
  }

  const Roster& roster_;
  std::vector<RunStatus::Partition>& partitions_;
  std::string here_ = boot_id();
  asio::io_context io_{1};
  std::vector<std::vector<transport::ConnectionPtr>> connections_;
  std::vector<std::optional<ClockReading>> answers_;
  int64_t awaited_ = 0;
  bool is_mixed_ = false, goes_on_ = false;
};

// Empty if nothing holds the run up.
std::string hindrance(const Roster& roster, const std::vector<RunStatus::Partition>& partitions) {
  std::vector<std::string> silent;
  std::vector<size_t> cut_off;
  std::vector<size_t> stalled;
  size_t held_up = 0;
  for (size_t id = 0; id < partitions.size(); ++id) {
    if (std::ranges::binary_search(roster.vacant, id)) continue;
    const MachineInfo& machine = partitions[id].machine;
    const WorkerStatus answer = partitions[id].answer.value_or(WorkerStatus{});
    if (!partitions[id].answer)
      silent.push_back(fmt::format("{} ({}, pid {})", id, machine.address, machine.pid));
    if (answer.cut_off) cut_off.push_back(id);
    if (answer.disk_is_stalled) stalled.push_back(id);
    held_up += answer.is_held_up;
  }
  if (!silent.empty()) return fmt::format("no answer from worker {}", fmt::join(silent, ", "));
  if (!cut_off.empty())
    return fmt::format("worker {} cannot hear the coordinator or a peer", fmt::join(cut_off, ", "));
  if (!stalled.empty()) return fmt::format("the disk of worker {} does not answer", fmt::join(stalled, ", "));
  if (held_up > 0 && held_up == partitions.size() - roster.vacant.size())
    return "the workers wait for a commit: a disk is slow, or hangs";
  return "";
}

// The roster and the workers change one after the other, so a survey that falls between is made again.
std::optional<Roster> survey(ReadableDisk& folder, std::vector<RunStatus::Partition>& partitions) {
  for (const WallDuration start = wall_now();; std::this_thread::sleep_for(20ms)) {
    auto roster = load_record<Roster>(folder, kRosterFile);
    partitions.clear();
    if (!roster) return roster;
    for (const MachineInfo& machine : roster->partitions) partitions.push_back({partitions.size(), machine});
    if (const Survey survey(*roster, partitions); !survey.is_mixed()) {
      if (roster->state == "running" && roster->hindrance.empty() && !survey.goes_on())
        roster->hindrance = hindrance(*roster, partitions);
      return roster;
    }
    if (wall_now() - start < kRetryPatience) continue;
    if (roster->state == "running") roster->state = "recovering";
    return roster;
  }
}

// Its workers would not answer either.
void refuse_other_release(LocalDisk& folder) {
  const Bytes roster = folder.read_or_none(kRosterFile);
  if (unseal(roster) && !parse_record<Roster>(roster))
    throw InputError("another release of Slowlight is running {}. Ask that one.", folder.path().string());
}

void read_summary(const Path& output, RunStatus& status) {
  const nlohmann::json summary = summary_at_hand(output);
  // A disk that goes away while the workers are asked does not say that nothing is committed.
  if (summary.empty() && !is_directory(output / kLedgerFolder))
    throw Error("cannot read {}: {}", (output / "summary.json").string(),
                std::generic_category().message(ENOENT));
  status.state = summary.value("status", "");
  if (summary.contains("reason") && summary["reason"].is_string()) status.reason = summary["reason"];
  status.committed_ns = summary.value("virtual_ns", int64_t{0});
  status.recoveries = summary.value("recoveries", 0U);
  if (summary.contains("lookahead_ns") && summary["lookahead_ns"].is_number())
    status.lookahead_ns = summary["lookahead_ns"];
}

// The summary is behind the ledger for a moment after each commit, and for as long as `resume` rebuilds it.
void catch_up(Disk& ledger, RunStatus& status, bool is_under_way) {
  const auto newest =
      load_newest_manifest(ledger, kTimeZero + std::chrono::nanoseconds(status.committed_ns), is_under_way);
  // An epoch may have no length.
  if (!newest || std::pair(to_ns(newest->end), newest->timing.recoveries) <=
                     std::pair(status.committed_ns, status.recoveries))
    return;
  ledger.sync("");  // in case its writer has not yet
  status.committed_ns = to_ns(newest->end);
  status.recoveries = std::max(status.recoveries, newest->timing.recoveries);
}

}  // namespace

nlohmann::json summary_at_hand(const Path& output) {
  const Path path = output / "summary.json";
  const std::string action = "read " + path.string();
  const int fd = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (fd < 0 && (errno == ENOENT || errno == ENOTDIR)) return nlohmann::json::object();
  const std::unique_ptr<FILE, int (*)(FILE*)> file(fdopen(or_throw(fd, action), "r"), fclose);
  if (!file) or_throw(-1, action);
  auto summary = nlohmann::json::parse(file.get(), nullptr, false);
  if (ferror(file.get()) != 0) or_throw(-1, action);
  return summary.is_object() ? summary : nlohmann::json::object();
}

RunStatus ask_status(const Path& output) {
  if (!is_directory(output / kLedgerFolder)) {
    throw InputError("{} holds no run. Give the folder that `slowlight run -o` was given.", output.string());
  }
  LocalDisk folder(output);
  EpochDisk ledger(output / kLedgerFolder);
  const auto holder = ledger.lock_holder();
  const bool has_coordinator = holder.has_value();
  const bool has_standby =
      holder == LocalDisk::Holder::kStandby;  // so roster and summary are an earlier holder's
  // In this order, since `resume` makes the mark before the record, and removes it after the last epoch came.
  const bool is_lost = !has_standby && !folder.status_of(kStartingFile) && !ledger.status_of(kRunFile);
  const bool is_marked = ledger.status_of(kMayLackCommitsFile).has_value();
  RunStatus status;
  const auto roster = has_standby ? std::nullopt : survey(folder, status.partitions);
  if (!roster && holder == LocalDisk::Holder::kOwner) refuse_other_release(folder);
  read_summary(output, status);
  catch_up(ledger, status, has_coordinator);
  const bool was_cut_short = status.state == "aborted" || status.state == "detached";
  const bool has_ended = status.state == "complete" || (was_cut_short && !has_standby);
  if (has_ended && !(has_coordinator && !has_standby && folder.read_whole(kRosterFile))) {
    status.partitions.clear();
    status.may_lack_commits = is_marked && was_cut_short;
    return status;
  }
  status.state = roster ? roster->state : "starting";
  status.may_lack_commits = is_lost || is_marked;
  status.reason.clear();
  if (status.state == "frozen") status.reason = "the workers are being called to take new shares";
  if (roster && !roster->hindrance.empty()) status.reason = roster->hindrance;
  if (!has_coordinator)
    status.reason = fmt::format("the coordinator is gone; `slowlight resume {}` goes on", output.string());
  if (!status.reason.empty()) status.state = "frozen";
  if (roster) {
    std::erase_if(status.partitions, [&](const RunStatus::Partition& each) {
      return std::ranges::binary_search(roster->vacant, each.id);
    });
    status.spares = roster->spares;
    status.lookahead_ns = roster->lookahead ? std::optional(to_ns(*roster->lookahead)) : std::nullopt;
  }
  return status;
}

}  // namespace slowlight
