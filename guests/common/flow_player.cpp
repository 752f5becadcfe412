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

constexpr size_t kRowBytesMax = 32;  // of a report or a start

int must_open(const char* name, int flags) {
  const int fd = open(name, flags | O_CLOEXEC, 0666);
  if (fd < 0) die("cannot open %s: %s", name, strerror(errno));
  return fd;
}

void report(int fd, uint32_t id, Nanos time) {
  std::array<char, kRowBytesMax> row{};
  char* end = std::to_chars(row.data(), &row[10], id).ptr;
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
      both_report_(getenv("SLOWLIGHT_STARTS") != nullptr),
      completions_(must_open("completions.csv", O_WRONLY | O_CREAT | O_APPEND)),
      list_(settings.flows_path, host_) {
  if (unreleased_ != 0 && !both_report_)
    die("%s has flows without a start_ns, which only Slowlight can release", settings.flows_path);
  if (unreleased_ != 0) starts_ = must_open(getenv("SLOWLIGHT_STARTS"), O_RDONLY | O_NONBLOCK);
  look_ahead();
}

Flow* FlowPlayer::find_incoming(uint32_t id) {
  if (const auto held = held_.find(id); held != held_.end())
    return held->second.dst == host_ ? &held->second : nullptr;
  const std::optional<Flow> flow = list_.find(id);
  return flow && flow->dst == host_ && !is_finished_[list_.place_of(*flow)] ? &hold(*flow) : nullptr;
}

bool FlowPlayer::has_received(uint32_t id) const {
  const std::optional<Flow> flow = id <= last_finished_ ? list_.find(id) : std::nullopt;
  return flow && flow->dst == host_ && is_finished_[list_.place_of(*flow)];
}

// A released flow may start after later rows, so the list is read until the next to start is certain.
void FlowPlayer::look_ahead() {
  while (read_until_ != kNever && (ready_.empty() || ready_.top()->start > read_until_)) {
    const std::optional<Flow> row = sending_.next_from(host_);
    if (row && row->waits) continue;
    read_until_ = row ? row->start : kNever;
    if (row) ready_.push(&hold(*row));
  }
  next_start_ = ready_.empty() ? kNever : ready_.top()->start;
}

// A read takes no time, and gives one row.
void FlowPlayer::read_starts(Nanos now) {
  starts_read_at_ = now;
  std::array<char, kRowBytesMax> text;
  for (ssize_t bytes = 0; (bytes = read(starts_, text.data(), text.size())) > 0; --unreleased_) {
    std::string_view row(text.data(), bytes);
    uint32_t id = 0;
    take_number(row, id);
    const std::optional<Flow> listed = list_.find(id);
    if (!listed) die("flow %u is released, but is not in the list; give the program {flows}", id);
    Flow& flow = hold(*listed);
    take_number(row, flow.start, '\n');
    ready_.push(&flow);
  }
  look_ahead();
}

Flow* FlowPlayer::take_next() {
  Flow* flow = ready_.top();
  ready_.pop();
  look_ahead();
  return flow;
}

void FlowPlayer::finish(const Flow& flow, Nanos now) {
  const uint32_t id = flow.id;
  --unfinished_;
  if (both_report_ || flow.is_inside() || (flow.src == host_) == sender_reports_)
    report(completions_, id, now);
  is_finished_[list_.place_of(flow)] = true;
  last_finished_ = std::max(last_finished_, id);
  held_.erase(id);
  if (unreleased_ != 0) read_starts(now);
}

}  // namespace guest
