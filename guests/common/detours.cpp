#include "common/detours.hpp"

#include <cstdlib>
#include <tuple>

#include "common/rows.hpp"

namespace guest {
namespace {

constexpr size_t kRowsMax = 1 << 26;

int64_t peers_key(int64_t nic, int64_t peer_nic, uint32_t host) { return nic << 40 | peer_nic << 32 | host; }

// Without a branch.
int64_t choose(bool is_first, int64_t first, int64_t second) {
  int64_t mask = -static_cast<int64_t>(is_first);
  asm("" : "+r"(mask));  // or the compiler might make one
  return (first & mask) | (second & ~mask);
}

}  // namespace

std::span<const Detours::Row> Detours::read_rows() {
  const char* file = getenv("SLOWLIGHT_DETOURS");
  std::string_view text = file != nullptr ? map_file(file) : "";
  const size_t room = std::ranges::count(text, '\n') + 2;
  void* memory =
      mmap(nullptr, room * sizeof(Row), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (room > kRowsMax || memory == MAP_FAILED) die("there is no room for %zu rows of detours", room - 2);
  Row *const first = static_cast<Row*>(memory), *end = first;
  *end++ = {.peers = -1};
  for (take_row(text); !text.empty();) {
    std::string_view cells = take_row(text);
    if (cells.empty()) continue;
    uint8_t nic = 0, peer_nic = 0;
    uint32_t last = 0;
    Row& row = *end++;
    if (!take_number(cells, nic) || !take_number(cells, peer_nic) || !take_number(cells, row.first_host) ||
        !take_number(cells, last) || !take_number(cells, row.from) || !take_number(cells, row.longer) ||
        row.longer < 0)
      die("the rows of %s are not nic,peer_nic,first_host,last_host,from_ns,longer_ns", file);
    row.peers = peers_key(nic, peer_nic, last);
  }
  *end++ = {.peers = INT64_MAX / 2};
  std::ranges::sort(first, end, {}, [](const Row& row) { return std::pair(row.peers, row.from); });
  return {first, end};
}

Detours::Detours(const Settings& settings) : settings_(settings) {
  static const std::span<const Row> rows = read_rows();
  rows_ = rows;
}

Nanos Detours::longest() const { return std::ranges::max(rows_, {}, &Row::longer).longer; }

const Detours::Row* Detours::last_up_to(int64_t peers, Nanos time) const {
  const auto last = std::ssize(rows_) - 1;
  int64_t place = 0;
  for (int64_t step = kRowsMax / 2; step != 0; step /= 2) {
    const int64_t next = choose(place + step < last, place + step, last);
    const Row& row = rows_[next];
    place = choose(choose(row.peers == peers, row.from - time, row.peers - peers) <= 0, next, place);
  }
  return &rows_[place];
}

Detours::RoundTrip Detours::round_trip(const Flow& flow, Nanos now) const {
  const auto [nic, peer_nic, peer] = flow.src == settings_.index
                                         ? std::tuple(flow.src_nic, flow.dst_nic, flow.dst)
                                         : std::tuple(flow.dst_nic, flow.src_nic, flow.src);
  const int64_t key = peers_key(nic, peer_nic, peer);
  const Row& nearest = last_up_to(key - 1, kNever)[1];
  const bool covers = choose(nearest.peers >> 32 == key >> 32, nearest.first_host, INT64_MAX) <= peer;
  const int64_t peers = choose(covers, nearest.peers, key);  // otherwise no row has that key
  const Row* const row = last_up_to(peers, now);
  return {path_of(settings_, flow).round_trip + choose(row->peers == peers, row->longer, 0),
          choose(row[1].peers == peers, row[1].from, kNever)};
}

}  // namespace guest
