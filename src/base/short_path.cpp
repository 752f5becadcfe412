#include "base/short_path.hpp"

#include <fcntl.h>
#include <fmt/format.h>

namespace slowlight {
namespace {

// create_directories() makes at most 1,000 at once.
constexpr size_t kBytesMax = 1900;

}  // namespace

bool ShortPath::is_short(std::string_view path) { return path.size() <= kBytesMax; }

ShortPath::ShortPath(std::string path, bool makes_folders) : path_(std::move(path)) {
  while (!is_short(path_)) {
    const size_t cut = path_.rfind('/', kBytesMax - 1);
    if (cut == std::string::npos || cut < kBytesMax / 2) return;  // no file has such a name
    const std::string head = path_.substr(0, cut);
    std::error_code reported_later;
    if (makes_folders) fs::create_directories(head, reported_later);
    Fd folder(open(head.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
    if (!folder) {
      path_ = head + "/.../...";
      return;
    }
    folder_ = std::move(folder);
    path_ = fmt::format("/proc/self/fd/{}{}", folder_.get(), path_.substr(cut));
  }
}

}  // namespace slowlight
