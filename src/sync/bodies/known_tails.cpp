#include "sync/bodies/known_tails.hpp"

#include <algorithm>
#include <cstring>

#include "base/prefetch.hpp"
#include "base/random.hpp"

namespace slowlight::bodies {

KnownTails::Tail& KnownTails::Tails::at(const char* place) {
  if (latest.place == nullptr) latest.place = place;
  if (latest.place == place) return latest;
  const auto found = std::ranges::find(others, place, &Tail::place);
  std::swap(latest, found != others.end() ? *found : others.emplace_back(Tail{.place = place}));
  return latest;
}

void KnownTails::prefetch(HostId source) const {
  const Tail& tail = by_host_[source].latest;
  const size_t before = std::min<size_t>(tail.match.from, supervisor::Body::kHeadBytes);
  prefetch_bytes(dictionary_.place(tail.match) - before, before);
}

Matches KnownTails::search(Tails& host, ByteView body) {
  constexpr uint32_t kFruitlessMax = 64, kSampleOneIn = 16;
  if (body.size() < Dictionary::kBodyBytesMin) return {};
  if (++host.fruitless > kFruitlessMax && mix(host.fruitless) % kSampleOneIn != 0) return {};
  const Matches matches = dictionary_.match(body);
  if (matches.count > 0) host.fruitless = 0;
  return matches;
}

KnownTails::Matched KnownTails::match(HostId source, supervisor::Body body, size_t bytes) {
  constexpr uint16_t kHeadBytes = supervisor::Body::kHeadBytes;
  if (body.tail == nullptr || bytes <= kHeadBytes)
    return {{body.head, bytes}, search(by_host_[source], {body.head, bytes})};

  Tail& tail = by_host_[source].at(body.tail);
  uint64_t name = 0;
  std::memcpy(&name, body.tail_name(), sizeof name);
  const auto tail_bytes = static_cast<uint16_t>(bytes - kHeadBytes);
  if (tail.name == name && tail.generation == dictionary_.generation() && tail_bytes <= tail.match.bytes) {
    const ByteView head(body.head, kHeadBytes);
    const Match& known = tail.match;
    const uint16_t before = dictionary_.match_before(head, known), matched = before + tail_bytes;
    return {head,
            {{Match{known.chunk, known.chunk_start, static_cast<uint16_t>(known.from - before),
                    static_cast<uint16_t>(kHeadBytes - before), matched}},
             1,
             matched}};
  }

  const ByteView whole = body.joined(bytes);
  const Matches matches = dictionary_.match(whole);
  for (const Match& match : matches.all()) {
    if (match.at > kHeadBytes || match.at + match.bytes != bytes) continue;
    const auto from = static_cast<uint16_t>(match.from + kHeadBytes - match.at);
    tail = {body.tail,
            name,
            dictionary_.generation(),
            {match.chunk, match.chunk_start, from, kHeadBytes, tail_bytes}};
  }
  return {whole, matches};
}

}  // namespace slowlight::bodies
