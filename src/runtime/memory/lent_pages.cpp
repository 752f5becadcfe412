#include "runtime/memory/lent_pages.hpp"

#include <cstring>

#include "runtime/memory/real_memory.hpp"
#include "runtime/sched/host.hpp"

namespace slowlight::runtime {
namespace {

class LentPages final : public File {
 public:
  explicit LentPages(uint64_t bytes) : File(FileKind::kOther, O_RDWR), pages_(make_shared_memory(bytes)) {}

  long backing(uint64_t offset, bool shared_write, Backing& backing) override {
    return pages_->backing(offset, shared_write, backing);
  }
  bool fill_hole(uint64_t offset) override { return pages_->fill_hole(offset); }

  uint32_t loans = 0;

 private:
  FileRef pages_;
};

uint32_t& loans_of(File& pages) { return static_cast<LentPages&>(pages).loans; }

// So that zeros take no memory at the destination.
bool is_zero_page(const void* page) {
  return std::ranges::all_of(std::span(static_cast<const uint64_t*>(page), kPageBytes / 8),
                             std::logical_not{});
}

void take_back(const Mapping& lent) {
  const FileRef pages(lent.file);
  const Backing from = backing_at(lent, lent.begin);
  if (current.space->map({.begin = lent.begin,
                          .end = lent.end,
                          .protection = PROT_READ | PROT_WRITE,
                          .is_inherited = lent.is_inherited,
                          .is_locked = lent.is_locked}) != 0)
    link::exhausted("map a guest's memory", ENOMEM);
  for (uint64_t done = 0; done < std::min<uint64_t>(lent.bytes(), from.bytes); done += kPageBytes) {
    if (!is_zero_page(from.memory + done))
      memcpy(guest_writable(GuestPtr<char>(lent.begin + done), kPageBytes).data, from.memory + done,
             kPageBytes);
  }
  current.space->protect(lent.begin, lent.end, lent.protection);
  if (Rdma* rdma = current.host->rdma) rdma->take_back_pages(lent);
}

long map_lent(const Mapping& lent) {
  if (Rdma* rdma = current.host->rdma) rdma->lend_pages(lent);
  return current.space->map(lent);
}

// `visit` may change the mappings.
void for_each_lent(uint64_t begin, uint64_t end, const auto& visit) {
  while (begin < end) {
    const auto mappings = current.space->mappings();
    auto next = std::ranges::upper_bound(mappings, begin, {}, &Mapping::end);
    while (next != mappings.end() && next->begin < end && !next->is_lent) ++next;
    if (next == mappings.end() || next->begin >= end) return;
    const Mapping piece = next->part(std::max(begin, next->begin), end, next->protection);
    visit(piece);
    begin = piece.end;
  }
}

}  // namespace

long lend_pages(uint64_t begin, uint64_t end) {
  const FileRef file(new LentPages(end - begin));
  Backing to;
  file->backing(0, true, to);
  for (uint64_t at = begin; at < end; at += kPageBytes) {
    const auto page = guest_readable(GuestPtr<const char>(at), kPageBytes);
    if (!page) return -EFAULT;
    if (!is_zero_page(page.data)) memcpy(to.memory + (at - begin), page.data, kPageBytes);
  }
  return map_lent({.begin = begin,
                   .end = end,
                   .protection = PROT_READ | PROT_WRITE,
                   .shared = true,
                   .file = file.get(),
                   .is_lent = true});
}

Loan::Loan(const Mapping& mapping) : pages_(mapping.is_lent ? mapping.file : nullptr) {
  if (pages_) ++loans_of(*pages_);
}

Loan::Loan(const Loan& other) : pages_(other.pages_.get()) {
  if (pages_) ++loans_of(*pages_);
}

Loan& Loan::operator=(Loan other) noexcept {
  std::swap(pages_, other.pages_);
  return *this;
}

Loan::~Loan() {
  if (pages_) --loans_of(*pages_);
}

void take_back_idle_pages(uint64_t begin, uint64_t end) {
  for_each_lent(begin, end, [](const Mapping& lent) {
    if (loans_of(*lent.file) == 0) take_back(lent);
  });
}

void take_back_pages(uint64_t begin, uint64_t end) { for_each_lent(begin, end, take_back); }

// Neither a guest nor the kernel runs meanwhile, and a Loan keeps each file.
AddressSpace* fork_own_space() {
  Vector<Mapping> in_use{arena()};
  for_each_lent(0, layout::kTop, [&](const Mapping& lent) {
    if (loans_of(*lent.file) != 0) in_use.push_back(lent);
    take_back(lent);
  });
  AddressSpace* copy = current.space->fork();
  for (const Mapping& lent : in_use) {
    if (map_lent(lent) != 0) link::exhausted("map a guest's memory", ENOMEM);
  }
  return copy;
}

}  // namespace slowlight::runtime
