#include "verify/result_list.hpp"

#include <unistd.h>

namespace slowlight::verify {

bool ResultList::has(const std::string& name) const {
  if (!exists(folder_ / name)) return false;
  std::call_once(is_read_, [this] {
    const Path list = folder_ / "files.csv";
    if (access(list.c_str(), R_OK) != 0) return;
    const Bytes text = read_file(list);
    listed_.emplace();
    for (size_t end = text.find('\n'); end != Bytes::npos; end = text.find('\n', end + 1))
      listed_->insert(text.substr(end + 1, text.find(',', end) - end - 1));
  });
  return !listed_ || listed_->contains(name);
}

}  // namespace slowlight::verify
