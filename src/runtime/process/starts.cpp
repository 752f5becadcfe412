#include "runtime/starts.hpp"

#include <cstring>

#include "base/guest_paths.hpp"
#include "contract/report_row.hpp"
#include "contract/wait_resolver.hpp"
#include "runtime/fd/descriptors.hpp"
#include "runtime/fs/blobs.hpp"
#include "runtime/fs/builtin.hpp"
#include "runtime/sched/polling.hpp"
#include "runtime/text.hpp"

namespace slowlight::runtime {

extern "C" const SyscallEntry SYSCALL_ENTRY_NAME(0), SYSCALL_ENTRY_NAME(19);
static_assert(__NR_read == 0 && __NR_readv == 19);

namespace {

// The parts of a blob that were read last. A host works through its graph at a few places at a time.
class BlobPages {
 public:
  explicit BlobPages(const FileReply& file) : blob_(file.blob), bytes_(file.size) {
    pages_.resize(bytes_ / kBytes + 1);
  }

  void read(char* to, uint64_t bytes, uint64_t offset) {
    for (uint64_t size = 0; bytes != 0; to += size, offset += size, bytes -= size) {
      size = std::min(bytes, kBytes - offset % kBytes);
      memcpy(to, page(offset / kBytes) + offset % kBytes, size);
    }
  }

 private:
  static constexpr uint64_t kBytes = 1024, kHeldMax = 64;

  const char* page(uint64_t number) {
    if (pages_[number] != nullptr) return pages_[number];
    char* const memory = held_.size() < kHeldMax ? static_cast<char*>(arena().allocate(kBytes))
                                                 : std::exchange(pages_[held_.pop_front()], nullptr);
    read_blob(blob_, bytes_, memory, std::min(kBytes, bytes_ - number * kBytes), number * kBytes);
    held_.push_back(arena(), number);
    return pages_[number] = memory;
  }

  const BlobId blob_;
  const uint64_t bytes_;
  Vector<char*> pages_{arena()};  // null unless it is held
  Ring<uint32_t> held_;           // the oldest first
};

int64_t clock_ns() { return to_ns(since_boot()); }

// How long the host has been awake since its clock showed that.
Duration awake_since(int64_t shown_ns) {
  const Period passed{now() - std::max<int64_t>(clock_ns() - shown_ns, 0) * 1ns, now()};
  Duration awake = passed.length();
  if (const contract::Outages* outages = link::port().config.outages) {
    for (const Period& pause : outages->pauses) awake -= pause.within(passed).length();
  }
  return awake;
}

struct StartsFile;

// What one program has yet to read.
struct Inbox {
  struct Row {
    uint32_t flow;
    int64_t start_ns;
  };

  Ring<Row> rows;
  uint32_t bytes_taken = 0;          // of the first
  VirtualTime found_empty = kNever;  // when, if there has been no report since
  bool was_opened = false, was_read = false;
  List<StartsFile> files;

  // One that polls need not have read before it has a row, and a busy one not at once.
  bool is_heeded() const {
    return was_opened && (was_read || rows.empty() || awake_since(rows.front().start_ns) < 1s);
  }
};

struct StartsFile final : File, ListNode<> {
  StartsFile(Inbox& own, int flags) : File(FileKind::kStarts, flags), inbox(own) {
    inbox.was_opened = true;
    inbox.files.push_back(*this);
  }

  uint32_t poll() override { return inbox.rows.empty() ? 0 : POLLIN; }

  void stat(struct stat& status) override {
    File::stat(status);
    status.st_mode = S_IFCHR | 0444;
  }

  // One row at a time, or a reader's buffer would hide the others from its poll.
  long read(Buffers& buffers) override {
    if (buffers.left() == 0) return 0;
    while (inbox.rows.empty()) {
      if (nonblocking()) return find_nothing();
      if (const long error = await(POLLIN)) return error;
    }
    inbox.was_read = true;
    Text text;
    std::string_view row =
        (text << inbox.rows.front().flow << "," << inbox.rows.front().start_ns << "\n").view();
    row.remove_prefix(inbox.bytes_taken);
    const size_t size = std::min<size_t>(row.size(), buffers.left());
    if (!buffers.put(row.data(), size)) return buffers.done_or(-EFAULT);
    inbox.bytes_taken = size < row.size() ? inbox.bytes_taken + size : 0;
    if (inbox.bytes_taken == 0) inbox.rows.pop_front();
    if (!inbox.rows.empty()) notify(POLLIN);  // one that waits for edges may take a short read for the last
    return buffers.done_or(0);
  }

  // A loop of nothing but free reads would stop the clock, so the second in vain at one instant is a call.
  long find_nothing() {
    if (inbox.found_empty == now()) charge_call();
    inbox.found_empty = now();
    return -EAGAIN;
  }

  Inbox& inbox;
};

}  // namespace

class Starts final : WaitResolver::Client {
 public:
  Starts() : graph_(ask_about(FileQuestion::kContent, kWaitsPath)) {
    for (uint32_t program = 0; program < link::port().config.program_count; ++program)
      inboxes_.push_back(arena().create<Inbox>());
    resolver_.begin();
    advance(now());
  }

  Inbox& inbox_of(uint32_t program) { return *inboxes_[program]; }

  bool has_queued_computations() const { return timer_.armed(); }

  void take_reports(std::string_view bytes) {
    for (const char letter : bytes) {
      if (letter != '\n') {
        if (row_bytes_ < sizeof row_) row_[row_bytes_++] = letter;
        continue;
      }
      const ReportRow row = parse_report({row_, std::exchange(row_bytes_, 0)});
      if (!row.flow || !row.done_ns || *row.done_ns > static_cast<uint64_t>(clock_ns())) continue;
      resolver_.report(static_cast<uint32_t>(*row.flow), static_cast<int64_t>(*row.done_ns));
      advance(now());
    }
    inbox_of(this_process().program).found_empty = kNever;
  }

  bool is_ignored_by(uint32_t program) {
    bool is_ignored = false;
    resolver_.for_each_audience([&](uint32_t audience) {
      bool is_among = false, is_heeded = false;
      resolver_.for_each_program(audience, [&](uint32_t each) {
        is_among |= each == program;
        is_heeded |= inbox_of(each).is_heeded();
      });
      is_ignored |= is_among && !is_heeded;
    });
    return is_ignored;
  }

 private:
  int64_t run_ns(int64_t ns) const { return std::min(ns - to_ns(current.host->uptime), to_ns(kNever)); }

  void advance(VirtualTime) { timers().arm(timer_, time_from_ns(run_ns(resolver_.advance(clock_ns())))); }

  void read_graph(void* to, uint64_t bytes, uint64_t offset) override {
    graph_.read(static_cast<char*>(to), bytes, offset);
  }

  void on_release(const Release& release, uint32_t audience) override {
    Release record = release;
    record.time_ns = run_ns(release.time_ns);
    record.host = link::port().config.id;
    link::journal(JournalRecord::Kind::kRelease, {}, 0,
                  {reinterpret_cast<const char*>(&record), sizeof record});
    if (release.role != WaitRole::kFlow) return;
    ++this_host().happenings;
    resolver_.for_each_program(audience, [&](uint32_t program) {
      inbox_of(program).rows.push_back(arena(), {release.id, release.time_ns});
      for (StartsFile& file : inbox_of(program).files) file.notify(POLLIN);
    });
  }

  BlobPages graph_;
  WaitResolver resolver_{arena(), *this};
  Timer timer_ = Timer::calling<&Starts::advance>(this, Timer::InPause::kGoesOn);
  Vector<Inbox*> inboxes_{arena()};  // by program
  char row_[kReportBytesMax];        // that has no newline yet
  size_t row_bytes_ = 0;
};

namespace {

long open_starts(Node&, int flags, FileRef& file) {
  if ((flags & O_ACCMODE) != O_RDONLY) return -EACCES;
  file = FileRef(new StartsFile(current.host->starts->inbox_of(this_process().program), flags));
  return 0;
}

constexpr Builtin kFiles[] = {{.path = kStartsPath, .type = NodeType::kDevice, .open = open_starts}};

template <const SyscallEntry& Charged>
long call_for_free(uint64_t fd, uint64_t to, uint64_t count, uint64_t, uint64_t, uint64_t) {
  return Charged.handler(fd, to, count, 0, 0, 0);
}

constexpr SyscallEntry kFreeRead{call_for_free<SYSCALL_ENTRY_NAME(0)>, CallKind::kSelfCharging};
constexpr SyscallEntry kFreeReadv{call_for_free<SYSCALL_ENTRY_NAME(19)>, CallKind::kSelfCharging};

}  // namespace

void begin_starts() { current.host->starts = arena().create<Starts>(); }

std::span<const Builtin> starts_files() { return {kFiles, current.host->starts != nullptr ? 1U : 0U}; }

void take_reports(std::string_view bytes) {
  if (current.host->starts != nullptr) current.host->starts->take_reports(bytes);
}

bool has_queued_computations() {
  return current.host->starts != nullptr && current.host->starts->has_queued_computations();
}

const SyscallEntry* free_read(uint64_t number, uint64_t first_argument) {
  if (number != __NR_read && number != __NR_readv) return nullptr;
  const File* file = descriptors().find(static_cast<int>(first_argument));
  if (file == nullptr || file->kind != FileKind::kStarts || !file->readable()) return nullptr;
  return number == __NR_read ? &kFreeRead : &kFreeReadv;
}

bool ignores_starts(uint32_t program) {
  return current.host->starts != nullptr && link::port().config.programs[program].plays_flows &&
         current.host->starts->is_ignored_by(program);
}

void require_starts_opened(VirtualTime started_by) {
  const nic::Nic& nic = this_host().devices[0].nic;
  if (nic.is_mute()) return;  // it has crashed
  const HostConfig& config = link::port().config;
  for (uint32_t program = 0; program < config.program_count; ++program) {
    if (nic.awake_from(config.programs[program].start) <= started_by && ignores_starts(program))
      fail_host((Text() << config.programs[program].argv[0] << " " << kIgnoredStartsComplaint).view());
  }
}

}  // namespace slowlight::runtime
