#include "fabric/sctp_messages.hpp"

namespace slowlight {
namespace {

constexpr size_t kPartsMax = 1 << 14;  // a message may be endless, and is then read in pieces

}  // namespace

void SctpMessages::add(Place place, const Part& part, Verdicts& verdicts) {
  if (parts_.size() == kPartsMax) keep(parts_.begin(), std::next(parts_.begin()), verdicts);
  const auto [own, is_new] = parts_.emplace(place, part);
  if (!is_new) return verdicts.push_back({part.packet, 0});
  auto first = own, last = own;
  while (is_continued(last)) ++last;
  if ((last->second.flags & kLast) == 0) return;
  while (first != parts_.begin() && is_continued(std::prev(first))) --first;
  if ((first->second.flags & kFirst) != 0) keep(first, std::next(last), verdicts);
}

void SctpMessages::abandon_through(int64_t number, Verdicts& verdicts) {
  std::erase_if(parts_, [&](const auto& entry) {
    const Part& part = entry.second;
    if (part.number <= number) verdicts.push_back({part.packet, part.bytes});
    return part.number <= number;
  });
}

// The parts that were read stay behind, and must not crowd out later ones.
void SctpMessages::abandon_only(const std::set<int64_t>& numbers, int64_t latest, Verdicts& verdicts) {
  std::erase_if(parts_, [&](const auto& entry) {
    const Part& part = entry.second;
    const bool is_abandoned = numbers.contains(part.number);
    if (!is_abandoned && latest - part.number < int64_t{kPartsMax / 2}) return false;
    verdicts.push_back({part.packet, is_abandoned ? part.bytes : 0});
    return true;
  });
}

bool SctpMessages::is_continued(Parts::iterator part) {
  const auto next = std::next(part);
  return (part->second.flags & kLast) == 0 && next != parts_.end() && (next->second.flags & kFirst) == 0 &&
         next->first == Place{part->first.first, part->first.second + 1};
}

void SctpMessages::keep(Parts::iterator from, Parts::iterator to, Verdicts& verdicts) {
  for (; from != to; from = parts_.erase(from)) verdicts.push_back({from->second.packet, 0});
}

}  // namespace slowlight
