#include "runtime/verbs/registered_memory.hpp"

#include <sys/sysinfo.h>

#include <cstring>

#include "runtime/fs/node_file.hpp"
#include "runtime/fs/process_files.hpp"
#include "runtime/memory/real_memory.hpp"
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

// Cuts private memory into ranges, each of which allows `access` during its visit. No mprotect hinders a
// device.
void for_each_opened(const Pin& part, int access, const auto& visit) {
  for (uint64_t place = part.place, end = place + part.bytes; place < end;) {
    const Mapping* whole = current.space->find(place);
    const Mapping piece = whole->part(page_floor(place), page_ceil(end), whole->protection);
    const bool is_forbidden = (piece.protection & access) == 0;
    if (is_forbidden) lift_protection(piece);
    visit(place, std::min(end, piece.end));
    if (is_forbidden) restore_protection(piece);
    place = piece.end;
  }
}

template <class T>
T* reach(Checked<T> memory) {
  if (!memory) fail_host("its RDMA device cannot reach registered memory, which is a bug in Slowlight");
  return memory.data;
}

const uint8_t* readable_at(uint64_t place, size_t length) {
  return reach(guest_readable(GuestPtr<uint8_t>(place), length));
}
uint8_t* writable_at(uint64_t place, size_t length) {
  return reach(guest_writable(GuestPtr<uint8_t>(place), length));
}

// From any offset of a file on, as far as it lies together, and for `bytes_max` at most.
Backing extent_at(File& file, uint64_t offset, uint64_t bytes_max) {
  Backing extent;
  file.backing(page_floor(offset), false, extent);
  extent.bytes = std::min(std::max<uint64_t>(extent.bytes, kPageBytes) - offset % kPageBytes, bytes_max);
  if (extent.memory) extent.memory += offset % kPageBytes;
  return extent;
}

// Gives `take` the bytes of each run, or null for zeros.
void load(const Pin& part, const auto& take) {
  const auto give = [&](const uint8_t* bytes, size_t length) {
    take(bytes && !is_all_zeros(bytes, length) ? bytes : nullptr, length);
  };
  if (!part.file) {
    return for_each_opened(part, PROT_READ, [&](uint64_t begin, uint64_t end) {
      for_each_run(begin, end, [&](uint64_t place, size_t length, bool is_untouched) {
        give(is_untouched ? nullptr : readable_at(place, length), length);
      });
    });
  }
  for (uint64_t done = 0; done < part.bytes;) {
    const Backing extent = extent_at(*part.file, part.place + done, part.bytes - done);
    if (extent.blob) {
      uint8_t copy[kPageBytes] = {};
      read_exactly(*part.file, copy, extent.bytes, part.place + done);
      give(copy, extent.bytes);
    } else {
      give(reinterpret_cast<const uint8_t*>(extent.memory), extent.bytes);
    }
    done += extent.bytes;
  }
}

void load(const Registration& memory, const rdma::Piece& from, const auto& take) {
  memory.pins.for_each_part(from, [&](const Pin& part) { load(part, take); });
}

// Zeros leave a hole as it is, however they are given.
void store_in_file(File& file, uint64_t offset, const uint8_t* bytes, uint64_t length) {
  for (uint64_t done = 0; done < length;) {
    const Backing extent = extent_at(file, offset + done, length - done);
    if (extent.memory) {
      auto* to = reinterpret_cast<uint8_t*>(extent.memory);
      if (bytes) memcpy(to, bytes + done, extent.bytes);
      if (!bytes && !is_all_zeros(to, extent.bytes)) memset(to, 0, extent.bytes);
    } else if (bytes && !is_all_zeros(bytes + done, extent.bytes)) {
      if (!file.fill_hole(page_floor(offset + done)))
        fail_host(
            "its RDMA device must write to a registered file, but its written files have used up their 1 "
            "GiB");
      continue;
    }
    done += extent.bytes;
  }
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
  memory.pins.for_each_part(to, [&](const Pin& part) {
    const uint8_t* from = bytes ? bytes + (part.address - to.address) : nullptr;
    if (part.file) return store_in_file(*part.file, part.place, from, part.bytes);
    for_each_opened(part, PROT_WRITE, [&](uint64_t begin, uint64_t end) {
      if (!from) return for_each_run(begin, end, store_zeros);
      memcpy(writable_at(begin, end - begin), from + (begin - part.place), end - begin);
    });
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

// The sealed part of the memory that holds all of the piece, or an empty one.
Pin sealed_around(const Registration& memory, const rdma::Piece& piece) {
  const Pin& pin = *memory.pins.begin();
  if (pin.file || pin.bytes != memory.length) return {};
  const uint64_t place = pin.place + (piece.address - pin.address);
  const Region* range = current.space->zeros.around(place, place + piece.bytes);
  return range ? pin.within(range->offset, range->end()) : Pin{};
}

void tell_if_sealed(const Registration& memory, const rdma::Piece& from, const rdma::Record& pattern) {
  const Pin part = sealed_around(memory, from);
  if (part.bytes == 0) return;
  auto& told = command<rdma::Sealed>(pattern.nic, 0, pattern.time);
  told.address = part.address;
  told.length = part.bytes;
  told.key = from.key;
}

void keep(Pin& part, FileRef& kept) {
  if (!kept) kept = FileRef(new KeptPages);
  uint64_t place = part.place;
  load(part, [&](const uint8_t* bytes, size_t length) {
    if (bytes) store_in_file(*kept, place, bytes, length);
    place += length;
  });
  part.file = kept.get();
}

// Linux has no page to pin there.
bool is_beyond_file(const Mapping& mapping, uint64_t place) {
  const Node* file = node_of(mapping.file);
  return file && mapping.offset + (page_floor(place) - mapping.begin) >= file->size;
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
    place = std::min(mapping->end, end);
    if (is_beyond_file(*mapping, place - 1)) return -EFAULT;
    if (place > mapping->shown_end() || mapping->is_made) current.space->fill_holes(place - 1, place - 1);
  }
  return 0;
}

Registration::Registration(Domain& domain, const ib_uverbs_reg_mr& request)
    : ObjectOf(domain.context),
      domain(&domain),
      first_address(request.hca_va),
      length(request.length),
      pins(request.start, request.start + length, first_address) {
  seal_if_untouched(page_ceil(request.start), page_floor(request.start + length));
  registered_memory().registrations.push_back(*this);
  auto& told = command<rdma::Register>(context.device);
  told.address = first_address;
  told.length = request.length;
  told.key = number;
  told.domain = domain.number;
  told.access = request.access_flags & kAccessFlags;
}

Registration::~Registration() {
  SealedZeros::take_back_hints();
  // The last holder of a context may be another process.
  in_process_of(*this, [] {});
  if (!is_going) revoke();
}

bool Registration::revoke() {
  command<rdma::Deregister>(context.device).key = number;
  return context.has_connected;
}

Registration* Registration::covering(uint8_t device, const rdma::Piece& piece) {
  auto* memory = objects().find<Registration>(device, piece.key);
  if (!memory) return nullptr;
  const uint64_t offset = piece.address - memory->first_address, length = memory->length;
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
  uint32_t& known = rdma::RdmaPort::of(link::port()).blanks_known;
  Blank& blank = blanks_[device];
  if (!bytes && known >> device & 1 && blank.holds(to)) return;
  const Registration* memory = Registration::covering(device, to);
  if (!memory) return;
  AddressSpace* space = memory->context.space;
  if (!bytes && space == current.space && space != logged_space_) {
    if (const Pin part = sealed_around(*memory, to); part.bytes != 0) {
      blank = {part.address, part.bytes, to.key};
      known |= 1 << device;
      return;
    }
  }
  if (space == current.space || memory->is_shared) {
    in_process_of(*memory, [=] { store_now(*memory, to, bytes); });
    if (memory->is_shared && current.space->has_run_shared_code) current.space->catch_up();
    return;
  }
  if (space != logged_space_ || logged_bytes_.size() + log_.size() * sizeof(LoggedStore) > kLoggedBytesMax)
    empty_log();
  logged_space_ = space;
  log_.push_back({to, device, bytes == nullptr});
  if (!bytes) return;
  logged_bytes_.append(bytes, to.bytes);
  SealedZeros::take_back_hints();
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
  in_process_of(*memory, [=] {
    load(*memory, from, take);
    if (pattern.kind == rdma::Kind::kFetched) tell_if_sealed(*memory, from, pattern);
  });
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
  FileRef kept;
  for (Registration& memory : registrations) {
    if (memory.context.space == current.space)
      memory.pins.move_parts(begin, end, is_private, [&](Pin& part) { keep(part, kept); });
  }
}

void RegisteredMemory::keep_pages(const Node& file, uint64_t offset) {
  const auto is_of_file = [&](const Pin& pin) { return node_of(pin.file) == &file; };
  FileRef kept;
  for (Registration& memory : registrations)
    memory.pins.move_parts(offset, UINT64_MAX, is_of_file, [&](Pin& part) { keep(part, kept); });
}

}  // namespace slowlight::runtime::verbs
