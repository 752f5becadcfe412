#include "runtime/verbs/registered_memory.hpp"

#include <sys/sysinfo.h>

#include <cstring>

#include "runtime/memory/address_space.hpp"
#include "runtime/sched/scheduler.hpp"

namespace slowlight::runtime::verbs {
namespace {

constexpr uint32_t kAccessFlags =
    rdma::kLocalWrite | rdma::kRemoteWrite | rdma::kRemoteRead | rdma::kRemoteAtomic;

bool is_all_zeros(const uint8_t* bytes, size_t length) {
  constexpr size_t kLineWords = 8;
  for (; length >= kLineWords * 8; bytes += kLineWords * 8, length -= kLineWords * 8) {
    uint64_t bits = 0;
#pragma GCC unroll 8
    for (size_t i = 0; i < kLineWords; ++i) bits |= reinterpret_cast<const uint64_t*>(bytes)[i];
    if (bits != 0) return false;
  }
  return std::all_of(bytes, bytes + length, [](uint8_t byte) { return byte == 0; });
}

// To mincore, a page that is swapped out looks like one that was never touched.
bool is_any_page_swapped() {
  struct sysinfo machine {};
  return link::real_syscall(SYS_sysinfo, &machine) != 0 || machine.freeswap != machine.totalswap;
}

// Cuts some of the running process's memory into runs, and says of each whether it is known to be untouched,
// and so zeros. That depends on the machine, and must decide nothing but the work done.
void for_each_run(uint64_t begin, uint64_t end, const auto& visit) {
  constexpr uint64_t kAskedBytesMin = 1024, kAskedPagesMax = 512;
  if (current.space->zeros.contains(begin, end)) return visit(begin, end - begin, true);
  while (begin < end) {
    const Mapping& mapping = *current.space->find(begin);
    const uint64_t first = page_floor(begin);
    const uint64_t stop = std::min({end, mapping.end, first + kAskedPagesMax * kPageBytes});
    uint8_t states[kAskedPagesMax];
    const auto is_absent = [&](uint64_t place) { return (states[(place - first) / kPageBytes] & 1) == 0; };
    if (stop - begin < kAskedBytesMin || mapping.file ||
        link::real_syscall(SYS_mincore, first, stop - first, &states[0]) != 0 ||
        !memchr(states, 0, (page_ceil(stop) - first) / kPageBytes) || is_any_page_swapped()) {
      visit(begin, stop - begin, false);
      begin = stop;
    }
    for (uint64_t next = begin; begin < stop; begin = next) {
      while (next < stop && is_absent(next) == is_absent(begin))
        next = std::min(page_floor(next) + kPageBytes, stop);
      visit(begin, next - begin, is_absent(begin));
    }
  }
}

// Cuts registered memory into the ranges that the process still has, and the parts of kept pages.
void for_each_part(const Registration& memory, uint64_t begin, uint64_t end, const auto& visit,
                   const auto& visit_kept) {
  auto* page = std::ranges::lower_bound(memory.kept, page_floor(begin), {}, &Registration::KeptPage::place);
  for (; page != memory.kept.end() && page->place < end; ++page) {
    if (begin < page->place) visit(begin, page->place);
    const uint64_t from = std::max(begin, page->place);
    begin = std::min(end, page->place + kPageBytes);
    visit_kept(from, begin - from, page->bytes);
  }
  if (begin < end) visit(begin, end);
}

auto by_runs(const auto& visit) {
  return [visit](uint64_t begin, uint64_t end) { for_each_run(begin, end, visit); };
}

template <class T>
T* reach(Checked<T> memory) {
  if (!memory) {
    fail_host(
        "its RDMA device must use registered memory that was protected, or whose file was cut short, after "
        "it was registered. That is not supported");
  }
  return memory.data;
}

const uint8_t* readable_at(uint64_t place, size_t length) {
  return reach(guest_readable(GuestPtr<uint8_t>(place), length));
}
uint8_t* writable_at(uint64_t place, size_t length) {
  return reach(guest_writable(GuestPtr<uint8_t>(place), length));
}

// Gives `take` the bytes of each run, or null for zeros.
void load(const Registration& memory, const rdma::Piece& from, const auto& take) {
  const uint64_t begin = memory.place_of(from.address);
  for_each_part(memory, begin, begin + from.bytes,
                by_runs([&](uint64_t place, size_t length, bool is_untouched) {
                  const uint8_t* bytes = is_untouched ? nullptr : readable_at(place, length);
                  take(bytes && !is_all_zeros(bytes, length) ? bytes : nullptr, length);
                }),
                [&](uint64_t place, size_t length, const uint8_t* page) {
                  take(page ? page + place % kPageBytes : nullptr, length);
                });
}

// A page that was only read has no memory of its own, and gets none.
void store_zeros(uint64_t place, size_t bytes, bool is_untouched) {
  if (is_untouched) return;
  const uint64_t end = place + bytes;
  for (size_t length = 0; place < end; place += length) {
    length = std::min(end, page_floor(place) + kPageBytes) - place;
    if (!is_all_zeros(readable_at(place, length), length)) memset(writable_at(place, length), 0, length);
  }
}

void store_now(const Registration& memory, const rdma::Piece& to, const uint8_t* bytes) {
  const uint64_t begin = memory.place_of(to.address);
  for_each_part(
      memory, begin, begin + to.bytes,
      [&](uint64_t first, uint64_t end) {
        if (!bytes) return for_each_run(first, end, store_zeros);
        memcpy(writable_at(first, end - first), bytes + (first - begin), end - first);
      },
      [&](uint64_t place, size_t length, uint8_t*& page) {
        if (!page) page = static_cast<uint8_t*>(memset(arena().allocate(kPageBytes), 0, kPageBytes));
        uint8_t* part = page + place % kPageBytes;
        bytes ? memcpy(part, bytes + (place - begin), length) : memset(part, 0, length);
      });
}

void in_process_of(const Registration& memory, const auto& action) {
  run_in(*memory.context.space, [action] {
    registered_memory().catch_up();
    action();
  });
}

// A busy host stores zeros packet by packet, and to ask the kernel each time would double its cost.
void seal_if_untouched(uint64_t begin, uint64_t end) {
  constexpr uint64_t kSealedBytesMin = 64 << 10;
  if (end < begin + kSealedBytesMin || current.space->zeros.contains(begin, end)) return;
  const Mapping& mapping = *current.space->find(begin);
  if (mapping.end < end || mapping.file || mapping.protection != (PROT_READ | PROT_WRITE)) return;
  // Where the kernel cannot say, a small range is worth reading.
  constexpr uint64_t kReadBytesMax = 4 << 20;
  bool is_zeros = true;
  for_each_run(begin, end, [&](uint64_t place, size_t length, bool is_untouched) {
    is_zeros =
        is_zeros &&
        (is_untouched || (end - begin <= kReadBytesMax && is_all_zeros(readable_at(place, length), length)));
  });
  if (is_zeros) current.space->zeros.seal(begin, end);
}

void keep_pages_of(Registration& memory, uint64_t begin, uint64_t end) {
  Vector<Registration::KeptPage> added(arena());
  for_each_part(memory, begin, end, by_runs([&](uint64_t first, size_t length, bool is_untouched) {
                  for (uint64_t place = first; place < first + length; place += kPageBytes) {
                    added.push_back({place});
                    if (is_untouched) continue;
                    const auto page = guest_readable(GuestPtr<uint8_t>(place), kPageBytes);
                    if (page && !is_all_zeros(page.data, kPageBytes))
                      added.back().bytes =
                          static_cast<uint8_t*>(memcpy(arena().allocate(kPageBytes), page.data, kPageBytes));
                  }
                }),
                [](uint64_t, size_t, const uint8_t*) {});
  memory.kept.append(added.data(), added.size());
  std::ranges::sort(memory.kept, {}, &Registration::KeptPage::place);
}

}  // namespace

long Registration::check(const ib_uverbs_reg_mr& request) {
  const uint32_t access = request.access_flags;
  if (access & IBV_ACCESS_ON_DEMAND) note_unsupported("RDMA: IBV_ACCESS_ON_DEMAND");
  if (access & IBV_ACCESS_ZERO_BASED) note_unsupported("RDMA: IBV_ACCESS_ZERO_BASED");
  if (access & ~(kAccessFlags | IBV_ACCESS_MW_BIND | IBV_ACCESS_HUGETLB | IBV_ACCESS_OPTIONAL_RANGE))
    return -EOPNOTSUPP;
  const bool writes = access & rdma::kLocalWrite;
  const uint64_t end = request.start + request.length;
  if (end <= request.start || request.hca_va + request.length < request.hca_va ||
      (request.start - request.hca_va) % kPageBytes != 0 ||
      (!writes && (access & (rdma::kRemoteWrite | rdma::kRemoteAtomic))))
    return -EINVAL;
  for (uint64_t place = request.start; place < end;) {
    const Mapping* mapping = current.space->find(place);
    if (!mapping || !(mapping->protection & (writes ? PROT_WRITE : ~0))) return -EFAULT;
    place = mapping->end;
  }
  return 0;
}

Registration::Registration(Domain& domain, const ib_uverbs_reg_mr& request)
    : ObjectOf(domain.context),
      domain(&domain),
      begin(request.start),
      end(begin + request.length),
      first_address(request.hca_va) {
  for (uint64_t place = begin; place < end; place = current.space->find(place)->end)
    is_shared |= current.space->find(place)->shared;
  seal_if_untouched(page_ceil(begin), page_floor(end));
  registered_memory().registrations.push_back(*this);
  auto& told = command<rdma::Register>(context.device);
  told.address = first_address;
  told.length = request.length;
  told.key = number;
  told.domain = domain.number;
  told.access = request.access_flags & kAccessFlags;
}

Registration::~Registration() {
  // The last holder of a context may be another process.
  in_process_of(*this, [] {});
  command<rdma::Deregister>(context.device).key = number;
}

Registration* Registration::covering(uint8_t device, const rdma::Piece& piece) {
  auto* memory = objects().find<Registration>(device, piece.key);
  if (!memory) return nullptr;
  const uint64_t offset = piece.address - memory->first_address, length = memory->end - memory->begin;
  return offset <= length && piece.bytes <= length - offset ? memory : nullptr;
}

void send_data(const rdma::Record& pattern, const uint8_t* bytes, uint64_t length) {
  for (uint64_t done = 0; done < length;) {
    const uint32_t spelled = bytes ? std::min<uint64_t>(length - done, rdma::Data::kSpelledBytesMax) : 0;
    auto& data = command<rdma::Carried>(pattern.nic, spelled, pattern.time);
    data.kind = pattern.kind;
    data.length = bytes ? spelled : length;
    if (bytes) memcpy(rdma::after(data), bytes + done, spelled);
    done += data.length;
  }
}

void RegisteredMemory::store(uint8_t device, const rdma::Piece& to, const uint8_t* bytes) {
  constexpr size_t kLoggedBytesMax = 1 << 20;
  const Registration* memory = Registration::covering(device, to);
  if (!memory) return;
  AddressSpace* space = memory->context.space;
  if (space == current.space || memory->is_shared)
    return in_process_of(*memory, [=] { store_now(*memory, to, bytes); });
  if (space != logged_space_ || logged_bytes_.size() + log_.size() * sizeof(LoggedStore) > kLoggedBytesMax)
    empty_log();
  logged_space_ = space;
  log_.push_back({to, device, bytes == nullptr});
  if (bytes) logged_bytes_.append(bytes, to.bytes);
}

void RegisteredMemory::empty_log() {
  if (logged_space_) run_in(*logged_space_, [this] { catch_up(); });
}

void RegisteredMemory::catch_up() {
  if (logged_space_ != current.space) return;
  const uint8_t* bytes = logged_bytes_.data();
  for (const LoggedStore& store : log_) {
    store_now(*Registration::covering(store.device, store.to), store.to, store.is_zeros ? nullptr : bytes);
    if (!store.is_zeros) bytes += store.to.bytes;
  }
  logged_space_ = nullptr;
  log_.clear();
  logged_bytes_.clear();
}

void RegisteredMemory::send(const rdma::Piece& from, const rdma::Record& pattern) {
  const auto take = [pattern](const uint8_t* bytes, size_t length) { send_data(pattern, bytes, length); };
  const Registration* memory = Registration::covering(pattern.nic, from);
  if (!memory) return take(nullptr, from.bytes);
  in_process_of(*memory, [=] { load(*memory, from, take); });
}

void RegisteredMemory::run_atomic(const rdma::Atomic& atomic) {
  const rdma::Piece word{atomic.at.address, sizeof(uint64_t), atomic.at.key};
  const rdma::Record answer{.time = atomic.time, .kind = rdma::Kind::kFetched, .nic = atomic.nic};
  const Registration* memory = Registration::covering(atomic.nic, word);
  if (!memory) return send_data(answer, nullptr, word.bytes);
  in_process_of(*memory, [=] {
    uint64_t before = 0;
    load(*memory, word, [&](const uint8_t* bytes, size_t length) {
      if (bytes) memcpy(&before, bytes, length);  // it is aligned, and so one run
    });
    const uint64_t after = atomic.verb == rdma::Verb::kFetchAdd ? before + atomic.compare_or_add
                           : before == atomic.compare_or_add    ? atomic.swap
                                                                : before;
    store_now(*memory, word, reinterpret_cast<const uint8_t*>(&after));
    send_data(answer, reinterpret_cast<const uint8_t*>(&before), word.bytes);
  });
}

void RegisteredMemory::keep_pages(uint64_t begin, uint64_t end) {
  for (Registration& memory : registrations) {
    if (memory.context.space == current.space && memory.begin < end && begin < memory.end)
      keep_pages_of(memory, std::max(begin, page_floor(memory.begin)), std::min(end, page_ceil(memory.end)));
  }
}

}  // namespace slowlight::runtime::verbs
