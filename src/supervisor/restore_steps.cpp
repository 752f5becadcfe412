#include "supervisor/restore_steps.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <deque>

#include "contract/protocol.hpp"
#include "supervisor/process/raw.hpp"

namespace slowlight::supervisor {
namespace {

using contract::kPageBytes;
using contract::protocol::RestoreStep;
using Step = RestoreStep::Kind;
using Kind = MappingImage::Kind;

constexpr int kWritable = PROT_READ | PROT_WRITE;

// Tables go by stretches of so many pages, since a node for each page would be too much memory.
constexpr uint64_t kStretchPages = 64;
constexpr uint64_t kStretchBytes = kStretchPages * kPageBytes;

// Equal pages have one place in a checkpoint.
struct PlacedPage {
  uint64_t address;
  BundleId bundle;
  uint32_t offset;

  auto operator<=>(const PlacedPage&) const = default;
};

PlacedPage page_of(const Extent& extent, size_t index) {
  return {extent.at + index * kPageBytes, extent.pages[index].bundle, extent.pages[index].offset};
}

struct Sharing {
  std::vector<PlacedPage> pages;            // that several processes have, ascending
  std::vector<std::vector<uint64_t>> held;  // for each process, a bit for each of those

  uint64_t pages_in_common(size_t first, size_t second) const {
    uint64_t count = 0;
    for (size_t word = 0; word < std::min(held[first].size(), held[second].size()); ++word)
      count += std::popcount(held[first][word] & held[second][word]);
    return count;
  }
};

Sharing find_sharing(std::span<const ProcessImage> processes) {
  if (processes.size() == 1) return {};
  std::map<uint64_t, std::vector<std::pair<const Extent*, uint16_t>>> stretches;
  for (size_t index = 0; index < processes.size(); ++index) {
    for (const MappingImage& mapping : processes[index].mappings) {
      for (const Extent& extent : mapping.changes) {
        const uint64_t end = extent.at + extent.pages.size() * kPageBytes;
        for (uint64_t stretch = extent.at / kStretchBytes; stretch * kStretchBytes < end; ++stretch)
          stretches[stretch].emplace_back(&extent, index);
      }
    }
  }
  Sharing sharing;
  sharing.held.resize(processes.size());
  for (const auto& [stretch, extents] : stretches) {
    std::map<PlacedPage, std::vector<uint16_t>> holders;
    for (const auto& [extent, process] : extents) {
      for (size_t index = 0; index < extent->pages.size(); ++index) {
        const PlacedPage page = page_of(*extent, index);
        if (page.address / kStretchBytes == stretch) holders[page].push_back(process);
      }
    }
    for (const auto& [page, group] : holders) {
      if (group.size() == 1) continue;
      const size_t number = sharing.pages.size();
      sharing.pages.push_back(page);
      for (const uint16_t process : group) {
        sharing.held[process].resize(number / 64 + 1);
        sharing.held[process].back() |= uint64_t{1} << number % 64;
      }
    }
  }
  return sharing;
}

// The forker has one page at an address, so a process is sure to share only what its neighbours have. The row
// therefore grows at either end, by the process that has most in common with that end.
std::vector<ProcessImage> in_order_of_forks(std::vector<ProcessImage> processes, const Sharing& sharing) {
  struct Candidate {
    size_t index;
    uint64_t with_first, with_last;
  };
  std::deque<size_t> order{0};
  std::vector<Candidate> rest;
  for (size_t index = 1; index < processes.size(); ++index) {
    const uint64_t common = sharing.pages_in_common(0, index);
    rest.push_back({index, common, common});
  }
  while (!rest.empty()) {
    const auto best = std::ranges::max_element(
        rest, {}, [](const Candidate& each) { return std::max(each.with_first, each.with_last); });
    const size_t index = best->index;
    const bool is_first = best->with_first > best->with_last;
    is_first ? order.push_front(index) : order.push_back(index);
    rest.erase(best);
    for (Candidate& each : rest)
      (is_first ? each.with_first : each.with_last) = sharing.pages_in_common(index, each.index);
  }
  std::vector<ProcessImage> ordered;
  ordered.reserve(order.size());
  for (const size_t index : order) ordered.push_back(std::move(processes[index]));
  return ordered;
}

// Whether an address that both have reads the same until it is written.
bool are_backed_alike(const MappingImage& a, const MappingImage& b) {
  return a.kind == b.kind && a.file == b.file &&
         (a.kind == Kind::kZeros || a.range.begin - a.offset == b.range.begin - b.offset);
}

// Writes the steps, and keeps track of the forker's memory.
class Forker {
 public:
  Forker(HostId host, std::span<const PlacedPage> shared, PageReader& pages, const SendSteps& send)
      : host_(host), shared_(shared), pages_(pages), send_(send) {}

  void restore(const ProcessImage& process, bool is_last) {
    std::vector<const MappingImage*> inherited;
    for (const MappingImage& mapping : process.mappings) {
      if (!has_shared_page(mapping)) continue;
      take_on(mapping);
      inherited.push_back(&mapping);
    }
    if (!is_last) send({.kind = Step::kFork, .offset = process.slot});
    for (auto piece = mapped_.begin(); piece != mapped_.end(); ++piece) {
      if (piece->second && !std::ranges::binary_search(inherited, piece->second))
        send({Step::kUnmap, 0, piece->first, std::next(piece)->first - piece->first});
    }
    for (const MappingImage& mapping : process.mappings) {
      const int while_filling = mapping.changes.empty() ? mapping.protection : kWritable;
      std::ranges::binary_search(inherited, &mapping) ? keep_only_shared_pages(mapping)
                                                      : map(mapping, mapping.range, while_filling);
      fill(mapping, [this](const Extent& extent, size_t index) { return !is_shared(extent, index); });
      if (mapping.protection != while_filling)
        send({Step::kProtect, mapping.protection, mapping.range.begin, mapping.range.bytes()});
    }
    if (!is_last) send({Step::kEnd});
  }

 private:
  using Mapped = std::map<uint64_t, const MappingImage*>;

  void send(const RestoreStep& step) const { send_(bytes_of(step)); }

  bool is_shared(const Extent& extent, size_t index) const {
    return std::ranges::binary_search(shared_, page_of(extent, index));
  }

  bool has_shared_page(const MappingImage& mapping) const {
    for (const Extent& extent : mapping.changes) {
      for (size_t index = 0; index < extent.pages.size(); ++index) {
        if (is_shared(extent, index)) return true;
      }
    }
    return false;
  }

  void map(const MappingImage& mapping, AddressRange part, int protection) const {
    RestoreStep step{Step::kMapZeros, protection, part.begin, part.bytes(),
                     mapping.offset + (part.begin - mapping.range.begin)};
    mapping.file.copy(step.file.data(), step.file.size() - 1);
    if (mapping.kind == Kind::kBlock) {
      step.kind = Step::kMapBlock;
      step.offset += contract::plot::block_address(host_);
    }
    if (mapping.kind == Kind::kFile) step.kind = Step::kMapFile;
    send(step);
  }

  // Asks about each page once.
  void fill(const MappingImage& mapping, const auto& is_wanted) const {
    for (const Extent& extent : mapping.changes) {
      for (size_t index = 0; index < extent.pages.size(); ++index) {
        Extent run{extent.at + index * kPageBytes};
        for (; index < extent.pages.size() && is_wanted(extent, index); ++index)
          run.pages.push_back(extent.pages[index]);
        if (run.pages.empty()) continue;
        send({Step::kFill, 0, run.at, size_of(run.pages)});
        read_extent(run, pages_, [this](uint64_t, ByteView bytes) { send_(bytes); });
      }
    }
  }

  Mapped::iterator cut_at(uint64_t address) {
    return mapped_.emplace(address, std::prev(mapped_.upper_bound(address))->second).first;
  }

  void forget_pages(AddressRange range) {
    for (auto stretch = held_.lower_bound(range.begin / kStretchBytes);
         stretch != held_.end() && stretch->first * kStretchBytes < range.end; ++stretch) {
      for (size_t index = 0; index < kStretchPages; ++index) {
        if (range.contains(stretch->first * kStretchBytes + index * kPageBytes))
          stretch->second[index] = nullptr;
      }
    }
  }

  // The forker maps all of it, because Linux would not join the parts that a child adds to those it inherits.
  void take_on(const MappingImage& mapping) {
    const auto first = cut_at(mapping.range.begin), end = cut_at(mapping.range.end);
    for (auto piece = first; piece != end; ++piece) {
      if (piece->second && are_backed_alike(*piece->second, mapping)) continue;
      const AddressRange part{piece->first, std::next(piece)->first};
      map(mapping, part, kWritable);
      forget_pages(part);
    }
    first->second = &mapping;
    mapped_.erase(std::next(first), end);
    fill(mapping, [this](const Extent& extent, size_t index) {
      if (!is_shared(extent, index)) return false;
      const PlacedPage page = page_of(extent, index);
      const PageRef* old =
          std::exchange(held_[page.address / kStretchBytes][page.address / kPageBytes % kStretchPages],
                        &extent.pages[index]);
      return !old || page != PlacedPage{page.address, old->bundle, old->offset};
    });
  }

  void keep_only_shared_pages(const MappingImage& mapping) const {
    uint64_t from = mapping.range.begin;
    const auto discard_up_to = [&](uint64_t kept) {
      if (from < kept) send({Step::kDiscard, 0, from, kept - from});
      from = kept + kPageBytes;
    };
    for (const Extent& extent : mapping.changes) {
      for (size_t index = 0; index < extent.pages.size(); ++index) {
        if (is_shared(extent, index)) discard_up_to(page_of(extent, index).address);
      }
    }
    discard_up_to(mapping.range.end);
  }

  HostId host_;
  std::span<const PlacedPage> shared_;
  PageReader& pages_;
  const SendSteps& send_;
  Mapped mapped_{{0, nullptr}};  // each from its address to the next, and writable
  std::map<uint64_t, std::array<const PageRef*, kStretchPages>> held_;  // by stretch
};

}  // namespace

RestoredProcess plan_processes(HostId host, std::vector<ProcessImage> processes, PageReader& pages) {
  Sharing sharing = find_sharing(processes);
  std::vector<ProcessImage> ordered = in_order_of_forks(std::move(processes), sharing);
  RestoredProcess spawned{ordered.back().slot};
  spawned.steps.emplace_back(
      [&pages, host, ordered = std::move(ordered), shared = std::move(sharing.pages)](const SendSteps& send) {
        Forker forker(host, shared, pages, send);
        for (const ProcessImage& process : ordered) forker.restore(process, &process == &ordered.back());
      });
  return spawned;
}

}  // namespace slowlight::supervisor
