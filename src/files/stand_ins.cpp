#include "files/stand_ins.hpp"

#include <sstream>

#include "base/percent_escape.hpp"
#include "files/policy.hpp"

namespace slowlight {

std::string StandIns::line_for(const Path& within_pack, Kept kept) {
  return fmt::format("{} {}\n", static_cast<char>(kept), percent_escaped(within_pack));
}

StandIns::StandIns(const Path& pack) {
  if (pack.empty()) return;
  std::istringstream lines(read_file(pack / kPackMarker));
  for (std::string line; std::getline(lines, line);) {
    if (line.ends_with('\r')) line.pop_back();  // as git may give it
    if (line.size() > 2) kept_[pack / percent_unescaped(line.substr(2))] = static_cast<Kept>(line[0]);
  }
}

bool StandIns::lacks_entry(const Path& real, const struct stat& status) const {
  const auto found = kept_.find(real);
  return found != kept_.end() && found->second == Kept::kName && S_ISREG(status.st_mode) &&
         status.st_size == 0;
}

bool StandIns::lacks_content(const Path& real, ByteView bytes) const {
  const auto found = kept_.find(real);
  if (found == kept_.end()) return false;
  if (found->second == Kept::kName) return bytes.empty();
  return !bytes.empty() && kStandInText.starts_with(bytes.substr(0, kStandInText.size()));
}

}  // namespace slowlight
