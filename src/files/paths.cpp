#include "files/paths.hpp"

namespace slowlight {

std::vector<std::string> paths_in(const std::string& word) {
  std::vector<std::string> paths;
  for (size_t start = 0, end = 0; start < word.size(); start = end + 1) {
    end = std::min(word.find_first_of(" \t\n=:,;&|<>()'\"", start), word.size());
    const size_t before = start == 0 ? word.npos : word.find_last_not_of(" \t'\"", start - 1);
    if (end > start && (before == word.npos || word[before] != '>'))
      paths.push_back(word.substr(start, end - start));
  }
  return paths;
}

}  // namespace slowlight
