#include "results/file_asks.hpp"

#include <utility>

#include "base/codec.hpp"

namespace slowlight {
namespace {

constexpr const char* kAsksKind = "files.asked";  // in Segment::measurements

}  // namespace

bool FileAsks::keep_if_first(const Ask& ask) {
  VirtualTime& first = first_.try_emplace({ask.question, ask.path}, kNever).first->second;
  return std::exchange(first, std::min(first, ask.time)) > ask.time;
}

void FileAsks::note(const Ask& ask) {
  const std::lock_guard lock(mutex_);
  if (keep_if_first(ask)) unrecorded_ += encode(ask);
}

void FileAsks::close_epoch(Segment& segment) {
  const std::lock_guard lock(mutex_);
  if (!unrecorded_.empty()) segment.measurements[kAsksKind] += std::exchange(unrecorded_, {});
}

bool FileAsks::add_epoch(const Segment& segment) {
  const auto found = segment.measurements.find(kAsksKind);
  if (found == segment.measurements.end()) return false;
  const std::lock_guard lock(mutex_);
  for (Decoder decoder(found->second); decoder.remaining() != 0;) {
    Ask ask;
    decoder(ask);
    keep_if_first(ask);
  }
  return true;
}

bool FileAsks::was_asked_by(VirtualTime time, contract::FileQuestion question,
                            const std::string& path) const {
  const std::lock_guard lock(mutex_);
  const auto found = first_.find({question, path});
  return found != first_.end() && found->second <= time;
}

}  // namespace slowlight
