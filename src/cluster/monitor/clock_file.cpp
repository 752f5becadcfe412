#include "cluster/monitor/clock_file.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include "base/error.hpp"
#include "base/system.hpp"
#include "cluster/monitor/machine_facts.hpp"

namespace slowlight {
namespace {

std::string name_of_clock(int pid, unsigned tag) { return fmt::format("clock-{}-{:04x}", pid, tag); }

Path descriptors_of(int pid) { return fmt::format("/proc/{}/fd", pid); }

}  // namespace

struct ClockFile::Content {
  PublishedTimes times;
  std::atomic<Incarnation> incarnation;

  static Content* map(const Fd& file, int protection) {
    void* const mapped = mmap(nullptr, sizeof(Content), protection, MAP_SHARED, file.get(), 0);
    return mapped == MAP_FAILED ? nullptr : static_cast<Content*>(mapped);
  }

  // The clock first: read in this order, two times of different instants still obey the bound.
  ClockReading read() const {
    const Incarnation before = incarnation;
    ClockReading reading{times.clock_ns, times.next_ns, incarnation};
    if (reading.incarnation != before) reading.incarnation = {};
    return reading;
  }
};

ClockFile::ClockFile(const Path& state) : path_(state / name_of_clock(getpid(), random_word() >> 48)) {
  for (const auto& entry : std::filesystem::directory_iterator(state)) {
    int pid = 0;
    unsigned tag = 0;
    std::error_code no_link;
    // The cheap test comes first, since a thousand living workers may share the folder.
    if (std::sscanf(entry.path().filename().c_str(), "clock-%d-%4x", &pid, &tag) != 2 || getsid(pid) >= 0)
      continue;
    const bool is_clock = entry.path().filename() == name_of_clock(pid, tag) &&
                          read_symlink(entry.path(), no_link).parent_path() == descriptors_of(pid);
    if (is_clock && !process_state(pid)) unlink(entry.path().c_str());
  }
  file_ = Fd(or_throw(memfd_create("slowlight-clock", MFD_CLOEXEC), "make the clock file"));
  // At a number of its own, so that a dead worker's link leads nowhere if its process id is used again.
  if (Fd moved(fcntl(file_.get(), F_DUPFD_CLOEXEC, 512 + random_word() % 500)); moved)
    file_ = std::move(moved);
  write_all(file_, Bytes(sizeof(Content), '\0'), path_);
  content_ = Content::map(file_, PROT_READ | PROT_WRITE);
  if (!content_) or_throw(-1, "map " + path_.string());
  create_symlink(descriptors_of(getpid()) / std::to_string(file_.get()), path_);
}

ClockFile::~ClockFile() {
  munmap(content_, sizeof(Content));
  unlink(path_.c_str());
}

PublishedTimes& ClockFile::start(Incarnation incarnation, VirtualTime time) {
  content_->incarnation = Incarnation{};
  content_->times.clock_ns = content_->times.next_ns = to_ns(time);
  content_->incarnation = incarnation;
  return content_->times;
}

ClockReading ClockFile::read() const { return content_->read(); }

std::optional<ClockReading> ClockFile::read(const Path& path) {
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!file || lseek(file.get(), 0, SEEK_END) != sizeof(Content)) return std::nullopt;
  Content* const content = Content::map(file, PROT_READ);
  if (!content) return std::nullopt;
  const ClockReading reading = content->read();
  munmap(content, sizeof(Content));
  return reading;
}

}  // namespace slowlight
