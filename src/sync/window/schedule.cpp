#include "sync/window/schedule.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

namespace slowlight::window {
namespace {

constexpr uint32_t kShapesMatterFrom = 8;  // below this, one hop always wins
constexpr uint32_t kStarUpTo = 128;        // above this, N messages at one partition always lose

// The members of first, first + stride... tell each other. Each stands for the `covers` partitions from
// itself on.
Schedule::Step among(PartitionId self, uint32_t partitions, uint32_t first, uint32_t stride,
                     uint32_t covers) {
  Schedule::Step step;
  for (PartitionId peer{first}; peer < partitions; peer += stride) {
    if (peer == self) continue;
    step.to.push_back({peer, peer, std::min<uint32_t>(peer + covers, partitions)});
    step.from.push_back(peer);
  }
  // Each starts with the member after itself, so that nobody is everyone's last.
  std::rotate(step.to.begin(), std::ranges::upper_bound(step.to, self, {}, &Schedule::Send::peer),
              step.to.end());
  return step;
}

// Where the last row is short, the row above it stands in for the missing cells.
Schedule grid(PartitionId self, uint32_t partitions, uint32_t width) {
  const uint32_t row = self - self % width;
  Schedule::Step along_row;
  for (uint32_t offset = 1; offset < width; ++offset) {
    const uint32_t column = (self + offset) % width;
    const PartitionId cell{row + column};
    along_row.to.push_back({cell < partitions ? cell : PartitionId{cell - width}, column, partitions, width});
    if (cell < partitions) along_row.from.push_back(cell);
  }
  if (self + width >= partitions) {
    for (PartitionId below{row + width}; below < partitions; ++below) along_row.from.push_back(below);
  }
  return {{along_row, among(self, partitions, self % width, width, 1)}};
}

// Each step settles one digit of the distance to a destination, the lowest first.
Schedule ring(PartitionId self, uint32_t partitions, uint32_t radix) {
  Schedule schedule;
  for (uint32_t stride = 1; stride < partitions || schedule.steps.empty(); stride *= radix) {
    Schedule::Step& step = schedule.steps.emplace_back();
    for (uint32_t ahead = stride; ahead < std::min(stride * radix, partitions); ahead += stride) {
      step.to.push_back(
          {PartitionId{(self + ahead) % partitions}, self + ahead, self + partitions, stride * radix});
      step.from.emplace_back((self + partitions - ahead) % partitions);
    }
  }
  return schedule;
}

// At each level the first of `fan_in` members leads them, until at most `top` are left.
Schedule tree(PartitionId self, uint32_t partitions, uint32_t fan_in, uint32_t top) {
  Schedule schedule;
  std::vector<Schedule::Step> descent;
  uint32_t span = 1;  // how many partitions a member of this level stands for
  for (; span * top < partitions; span *= fan_in) {
    Schedule::Step& up = schedule.steps.emplace_back();
    Schedule::Step& down = descent.emplace_back();
    if (self % span != 0) continue;
    const PartitionId leader{self - self % (span * fan_in)};
    if (leader != self) {
      up.to.push_back({leader, std::min<uint32_t>(self + span, partitions), partitions + self});
      down.from.push_back(leader);
      continue;
    }
    down.to = among(self, std::min<uint32_t>(self + span * fan_in, partitions), self, span, span).to;
    for (const Schedule::Send& send : down.to) up.from.push_back(send.peer);
  }
  schedule.steps.push_back(self % span == 0 ? among(self, partitions, 0, span, span) : Schedule::Step{});
  schedule.steps.insert(schedule.steps.end(), descent.rbegin(), descent.rend());
  schedule.funnel = span;
  return schedule;
}

uint32_t root_of(uint32_t number, double degree) { return std::ceil(std::pow(number, 1 / degree) - 1e-9); }

}  // namespace

std::string Shape::name() const {
  constexpr const char* kNames[] = {"all-to-all", "grid", "ring", "star", "tree"};
  const char* name = kNames[static_cast<size_t>(kind)];
  return width == 0 ? name : fmt::format("{}-{}", name, width);
}

bool Schedule::sends_to(PartitionId peer) const {
  return std::ranges::any_of(steps, [&](const Step& step) {
    return std::ranges::find(step.to, peer, &Send::peer) != step.to.end();
  });
}

std::vector<PartitionId> Schedule::next_hops(uint32_t partitions) const {
  std::vector<PartitionId> hops(partitions);
  for (const Step& step : steps) {
    for (const Send& send : step.to) {
      for (uint32_t at = send.first; at < send.end; at += send.stride) hops[at % partitions] = send.peer;
    }
  }
  return hops;
}

std::vector<PartitionId> Schedule::peers() const {
  std::vector<PartitionId> peers;
  for (const Step& step : steps) {
    for (const Send& send : step.to) peers.push_back(send.peer);
    peers.insert(peers.end(), step.from.begin(), step.from.end());
  }
  std::ranges::sort(peers);
  peers.erase(std::unique(peers.begin(), peers.end()), peers.end());
  return peers;
}

Schedule make_schedule(Shape shape, PartitionId self, uint32_t partitions) {
  switch (shape.kind) {
    case Shape::Kind::kGrid:
      return grid(self, partitions, std::min(shape.width, partitions));
    case Shape::Kind::kRing:
      return ring(self, partitions, shape.width);
    case Shape::Kind::kStar:
      return tree(self, partitions, partitions, 1);
    case Shape::Kind::kTree:
      return tree(self, partitions, shape.width, shape.width);
    default:
      return {{among(self, partitions, 0, 1, 1)}};
  }
}

std::optional<Shape> nearest_shape(std::span<const Shape> candidates, std::string_view name) {
  if (name.empty()) return std::nullopt;
  return std::ranges::max(candidates, {}, [name](const Shape& shape) {
    return std::pair(shape.name() == name, name.starts_with(Shape{shape.kind}.name()));
  });
}

Shape shape_for_one_machine(uint32_t partitions) { return {Shape::Kind::kTree, root_of(partitions, 2)}; }

std::vector<Shape> candidate_shapes(uint32_t partitions, uint32_t row_hint) {
  using enum Shape::Kind;
  if (partitions < kShapesMatterFrom) return {{kAllToAll}};
  const uint32_t side = root_of(partitions, 2);
  std::vector<Shape> shapes = {{kTree, side}, {kRing, root_of(partitions, 3)}};
  shapes.push_back(partitions > kStarUpTo ? Shape{kTree, root_of(partitions, 3)} : Shape{kStar});
  shapes.push_back({kGrid, side});
  if (partitions <= kFullMeshUpTo) shapes.push_back({kAllToAll});
  if (row_hint > 1 && row_hint < side) shapes.push_back({kGrid, row_hint});
  return shapes;
}

}  // namespace slowlight::window
