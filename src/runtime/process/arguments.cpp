#include "runtime/process/arguments.hpp"

#include <cerrno>
#include <cstring>

#include "runtime/cpu/fixed_cpu.hpp"
#include "runtime/sched/cores.hpp"
#include "runtime/signal/frame.hpp"
#include "runtime/time/clocks.hpp"

namespace slowlight::runtime {
namespace {

// Linux's limits.
constexpr size_t kStringBytesMax = 128 << 10;
constexpr size_t kListBytesMax = 6 << 20;

constexpr std::string_view kPlatform{"x86_64", sizeof "x86_64"};
constexpr size_t kRandomBytes = 16;

uint64_t push(uint64_t& top, std::string_view bytes) {
  top -= bytes.size();
  std::ranges::copy(bytes, reinterpret_cast<char*>(top));
  return top;
}

uint64_t* write_pointers(uint64_t* word, uint64_t string, size_t count) {
  for (; count > 0; --count) {
    *word++ = string;
    string += strlen(reinterpret_cast<const char*>(string)) + 1;
  }
  *word++ = 0;
  return word;
}

}  // namespace

long StringList::append_all(GuestStrings strings) {
  for (; strings; strings = strings + 1, ++count_) {
    GuestString string;
    if (!read_guest(string, strings)) return -EFAULT;
    if (!string) break;
    std::string_view text;
    const long error = view_guest_string(string, kStringBytesMax, text);
    if (error == -EFAULT) return error;
    if (error != 0 || bytes_.size() > kListBytesMax) return -E2BIG;
    bytes_.append(text.data(), text.size() + 1);
  }
  return 0;
}

void StringList::prepend(std::string_view string) {
  const size_t old_bytes = bytes_.size();
  bytes_.resize(old_bytes + string.size() + 1);
  memmove(bytes_.data() + string.size() + 1, bytes_.data(), old_bytes);
  std::ranges::copy(string, bytes_.data());
  bytes_[string.size()] = '\0';
  ++count_;
}

void StringList::drop_first() {
  bytes_.erase(0, strlen(bytes_.data()) + 1);
  --count_;
}

bool Arguments::fit(uint64_t stack_bytes) const {
  const size_t pointers = argv.count() + environment.count();
  return argv.bytes().size() + environment.bytes().size() + pointers * sizeof(void*) <= stack_bytes / 4;
}

uint64_t build_initial_stack(const Arguments& arguments, const ElfImage& program, uint64_t loader_bias) {
  Process& process = this_process();
  uint64_t top = layout::stack_top() - sizeof(uint64_t);
  const uint64_t path = process.environment_end = push(top, arguments.path.bytes());
  process.arguments_end = push(top, arguments.environment.bytes());
  process.arguments_begin = push(top, arguments.argv.bytes());
  const uint64_t platform = push(top, kPlatform);
  const uint64_t random = top -= kRandomBytes;
  fill_random(reinterpret_cast<void*>(random), kRandomBytes);

  const Credentials& ids = process.credentials;
  const uint64_t auxiliary[][2] = {{AT_SYSINFO_EHDR, layout::vdso()},
                                   {AT_MINSIGSTKSZ, kSignalFrameBytesMax},
                                   {AT_HWCAP, fixed_cpuid(1, 0, 0, core_count()).edx},
                                   {AT_PAGESZ, kPageBytes},
                                   {AT_CLKTCK, kClockTicksPerSecond},
                                   {AT_PHDR, program.segment_table()},
                                   {AT_PHENT, sizeof(Elf64_Phdr)},
                                   {AT_PHNUM, program.segment_count()},
                                   {AT_BASE, loader_bias},
                                   {AT_FLAGS, 0},
                                   {AT_ENTRY, program.entry()},
                                   {AT_UID, ids.user.real},
                                   {AT_EUID, ids.user.effective},
                                   {AT_GID, ids.group.real},
                                   {AT_EGID, ids.group.effective},
                                   {AT_SECURE, 0},
                                   {AT_RANDOM, random},
                                   {AT_HWCAP2, 0},
                                   {AT_EXECFN, path},
                                   {AT_PLATFORM, platform},
                                   {AT_NULL, 0}};
  const size_t words = 1 + (arguments.argv.count() + 1) + (arguments.environment.count() + 1);
  top = (top - sizeof auxiliary - words * sizeof(uint64_t)) & -16;
  auto* word = reinterpret_cast<uint64_t*>(top);
  *word++ = arguments.argv.count();
  word = write_pointers(word, process.arguments_begin, arguments.argv.count());
  word = write_pointers(word, process.arguments_end, arguments.environment.count());
  memcpy(word, auxiliary, sizeof auxiliary);
  return top;
}

}  // namespace slowlight::runtime
