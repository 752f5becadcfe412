#include "files/stand_ins.hpp"

#include <algorithm>
#include <sstream>

#include "base/percent_escape.hpp"
#include "files/policy.hpp"

namespace slowlight {

std::string StandIns::line_for(const Path& within_pack, Kept kept) {
  return fmt::format("{} {}\n", static_cast<char>(kept), percent_escaped(within_pack));
}

std::string StandIns::line_for_folder(const Path& within_pack, size_t names) {
  return fmt::format("{} {}\n", names, percent_escaped(within_pack));
}

StandIns::StandIns(const Path& pack) {
  if (pack.empty()) return;
  std::istringstream lines(read_file(pack / kPackMarker));
  for (std::string line; std::getline(lines, line);) {
    if (line.ends_with('\r')) line.pop_back();  // as git may give it
    const size_t space = line.find(' ');
    if (space == line.npos) continue;
    const Path path = pack / percent_unescaped(line.substr(space + 1));
    if (size_t names = 0; std::istringstream(line) >> names) {
      names_[path] = names;
    } else {
      kept_[path] = static_cast<Kept>(line[0]);
    }
  }
}

bool StandIns::lacks_entry(const Path& real, const struct stat& status) const {
  const auto found = kept_.find(real);
  return found != kept_.end() && found->second == Kept::kName && S_ISREG(status.st_mode) &&
         status.st_size == 0;
}

bool StandIns::lacks_content(const Path& real, ByteView bytes) const {
  if (const auto folder = names_.find(real); folder != names_.end())
    return static_cast<size_t>(std::ranges::count(bytes, '\0')) <= folder->second;
  const auto found = kept_.find(real);
  if (found == kept_.end()) return false;
  if (found->second == Kept::kName) return bytes.empty();
  return !bytes.empty() && kStandInText.starts_with(bytes.substr(0, kStandInText.size()));
}

}  // namespace slowlight
