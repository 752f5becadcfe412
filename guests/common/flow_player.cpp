#include "common/flow_player.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <charconv>
#include <cstdlib>
#include <cstring>

#include "common/rows.hpp"

namespace guest {
namespace {

constexpr uint32_t kNoId = UINT32_MAX;

// Every finished flow looks at each backlog, so there are few, and only where they save much.
constexpr size_t kBacklogRowsMin = 64, kBacklogsMax = 256;

void delay_from(Nanos done, Nanos lead, Flow& waiter) {
  if (waiter.delay != 0 || waiter.has_timing)
    waiter.start = std::max(waiter.start, done + waiter.delay - lead);
}

// The row cannot begin until this flow, or one with a greater id, is done.
uint32_t key_of(const Flow& row) {
  uint32_t least = kNoId, most = 0, listed = 0;
  for (std::string_view ids = row.after; const std::optional<uint32_t> id = take_id(ids); ++listed) {
    least = std::min(least, *id);
    most = std::max(most, *id);
  }
  return listed != 0 && (row.awaited == 0 || row.awaited == listed) ? most : least;
}

int open_report(const char* name) {
  const int fd = open(name, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666);
  if (fd < 0) die("cannot open %s: %s", name, strerror(errno));
  return fd;
}

void report(int fd, uint32_t id, Nanos time) {
  std::array<char, 40> row{};
  char* end = std::to_chars(row.data(), &row[12], id).ptr;
  *end++ = ',';
  end = std::to_chars(end, &row.back(), time).ptr;
  *end++ = '\n';
  if (write(fd, row.data(), end - row.data()) != end - row.data())
    die("cannot report flow %u: %s", id, strerror(errno));
}

}  // namespace

FlowPlayer::FlowPlayer(const Settings& settings)
    : host_(settings.index),
      sender_reports_(settings.sender_reports),
      completions_(open_report("completions.csv")),
      wait_ends_(getenv("SLOWLIGHT_WAIT_ENDS") != nullptr ? open_report("wait_ends.csv") : -1),
      list_(settings.flows_path, host_) {
  look_ahead();
}

Flow* FlowPlayer::find_incoming(uint32_t id) {
  if (const auto held = held_.find(id); held != held_.end())
    return held->second.dst == host_ ? &held->second : nullptr;
  const std::optional<Flow> flow = list_.find(id);
  return flow && flow->dst == host_ && !is_finished_[list_.place_of(*flow)] ? &hold(*flow) : nullptr;
}

std::optional<Flow> FlowPlayer::find_finished(uint32_t id) const {
  const std::optional<Flow> flow = id <= last_finished_ ? list_.find(id) : std::nullopt;
  return flow && is_finished_[list_.place_of(*flow)] ? flow : std::nullopt;
}

bool FlowPlayer::counts_as_done(uint32_t id) const {
  const std::optional<Flow> flow =
      id <= last_finished_ && !waiters_.contains(id) ? list_.find(id) : std::nullopt;
  return flow && counts_as_done_[list_.place_of(*flow)];
}

bool FlowPlayer::has_received(uint32_t id) const {
  const std::optional<Flow> flow = find_finished(id);
  return flow && flow->dst == host_;
}

// A delay can put a flow behind later rows, so the list is read until the next to start is certain.
void FlowPlayer::look_ahead() {
  while (read_until_ != kNever && (ready_.empty() || ready_.top()->start > read_until_)) {
    const std::optional<Flow> row = sending_.next_from(host_);
    read_until_ = row ? row->start : kNever;
    if (row && !admit(*row)) put_off_next_rows();
  }
  next_start_ = ready_.empty() ? kNever : ready_.top()->start;
}

// Returns whether it waits for no more flows.
bool FlowPlayer::admit(const Flow& row) {
  Flow& flow = hold(row);
  uint32_t listed = 0, done = 0;
  std::string_view leads = flow.leads;
  for (std::string_view ids = flow.after; const std::optional<uint32_t> id = take_id(ids); ++listed) {
    Nanos lead = 0;
    take_number(leads, lead, ' ');
    if (!counts_as_done(*id)) {
      waiters_[*id].push_back({flow.id, lead});
      continue;
    }
    ++done;
    if (const auto timed = done_at_.find(*id); timed != done_at_.end()) delay_from(timed->second, lead, flow);
  }
  const uint32_t needed = flow.awaited != 0 ? flow.awaited : listed;
  flow.awaited = needed - std::min(done, needed);
  return flow.awaited == 0 && release(flow);
}

// All of `after` is done. Returns whether its entry has begun too.
bool FlowPlayer::release(Flow& flow) {
  if (const std::optional<uint32_t> entry = flow.entry) {
    const auto held = held_.find(*entry);
    if (held != held_.end() ? !held->second.has_begun : !find_finished(*entry)) {
      followers_[*entry].push_back(&flow);
      return false;
    }
  }
  ready_.push(&flow);
  return true;
}

void FlowPlayer::put_off_next_rows() {
  Backlog backlog{sending_};
  uint32_t key_before = 0;
  for (FlowList::Cursor ahead = sending_; const std::optional<Flow> row = ahead.next_from(host_);
       sending_ = ahead) {
    bool fits = row->start == read_until_;
    uint32_t most = 0;
    for (std::string_view ids = fits ? row->after : ""; const std::optional<uint32_t> id = take_id(ids);) {
      most = std::max(most, *id);
      fits = fits && !counts_as_done(*id);
    }
    const uint32_t key = key_of(*row);
    if (!fits || key == kNoId || key < key_before) break;
    key_before = key;
    backlog.last_awaited = std::max(backlog.last_awaited, most);
    ++backlog.count;
  }
  if (backlog.count >= kBacklogRowsMin && backlogs_.size() < kBacklogsMax)
    return backlogs_.push_back(backlog);
  admit_from(backlog, kNoId);
}

// Takes the rows that this flow may release.
void FlowPlayer::admit_from(Backlog& backlog, uint32_t id) {
  for (FlowList::Cursor ahead = backlog.rows; backlog.count != 0; backlog.rows = ahead, --backlog.count) {
    const Flow row = ahead.next_from(host_).value();
    backlog.next_awaited = key_of(row);
    if (backlog.next_awaited > id) return;
    admit(row);
  }
}

// With one delay for all that a row awaits, only the last counts, and that finds the row read.
void FlowPlayer::keep_time(uint32_t id, Nanos done, Nanos now) {
  done_at_.emplace(id, done);
  timed_.push_back(id);
  const Nanos unread_from = list_.has_timing() ? std::min(read_until_, now) : read_until_;
  for (; !timed_.empty() && done_at_[timed_.front()] + list_.longest_delay() <= unread_from;
       timed_.pop_front())
    done_at_.erase(timed_.front());
}

Flow* FlowPlayer::take_next(Nanos now) {
  Flow* flow = ready_.top();
  ready_.pop();
  flow->has_begun = true;
  if (const auto followers = followers_.extract(flow->id)) {
    for (Flow* follower : followers.mapped()) ready_.push(follower);
  }
  if (flow->span >= 0) count_as_done(*flow, std::max(now, flow->start + flow->span), now, true);
  look_ahead();
  return flow;
}

void FlowPlayer::finish(const Flow& flow, Nanos now) {
  const uint32_t id = flow.id;
  --unfinished_;
  const bool is_reporter = flow.is_inside() || (flow.src == host_) == sender_reports_;
  if (is_reporter) report(completions_, id, now);
  if (flow.span < 0) count_as_done(flow, now, now, sender_reports_ || !is_reporter);
  is_finished_[list_.place_of(flow)] = true;
  last_finished_ = std::max(last_finished_, id);
  held_.erase(id);
  look_ahead();
}

void FlowPlayer::count_as_done(const Flow& flow, Nanos done, Nanos now, bool reports_waits) {
  const uint32_t id = flow.id;
  for (Backlog& backlog : backlogs_) {
    if (backlog.next_awaited <= id && id <= backlog.last_awaited) admit_from(backlog, id);
  }
  std::erase_if(backlogs_, [](const Backlog& backlog) { return backlog.count == 0; });
  counts_as_done_[list_.place_of(flow)] = true;
  last_finished_ = std::max(last_finished_, id);
  if (list_.longest_delay() != 0) keep_time(id, done, now);
  if (const auto waiters = waiters_.extract(id)) {
    for (const auto& [waiter, lead] : waiters.mapped()) {
      // One that needed only some of its flows may have begun, or even ended.
      const auto held = held_.find(waiter);
      if (held == held_.end() || held->second.awaited == 0) continue;
      delay_from(done, lead, held->second);
      if (--held->second.awaited != 0) continue;
      if (wait_ends_ >= 0 && (reports_waits || !held->second.leads.empty()))
        report(wait_ends_, waiter, std::max(now, held->second.start));
      release(held->second);
    }
  }
}

}  // namespace guest
