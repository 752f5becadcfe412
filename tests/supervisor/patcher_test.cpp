#include "supervisor/patch/patcher.hpp"

#include <gtest/gtest.h>
#include <link.h>
#include <sys/mman.h>

#include <cstring>

#include "base/file.hpp"
#include "base/random.hpp"
#include "contract/abi.hpp"
#include "contract/suspects.hpp"
#include "files/elf_file.hpp"

extern "C" const char sample_plain[], sample_short_instructions[], sample_relative[], sample_entered_midway[],
    sample_rdtsc[], sample_rdtscp[], sample_cpuid[], sample_unstable[], sample_calls_unknown[],
    sample_newer_instructions[], sample_lost_track[], sample_with_table[], samples_end[];

namespace slowlight::supervisor {
namespace {

using namespace std::string_view_literals;

// What the stand-ins for the runtime's entries give.
constexpr long kFromStub = 39 + 1000;
constexpr long kCounter = 0x2'0000'0009;

uint64_t offset_of(ByteView file, const char* sample) {
  return *ElfFile(file).offset_of(reinterpret_cast<uint64_t>(sample) - _r_debug.r_map->l_addr, 1);
}

class PatchedSamples : public testing::Test {
 protected:
  static constexpr size_t kStubsAt = 1 << 16;

  PatchedSamples() {
    const ByteView entries =
        "\x05\xe8\x03\0\0\xff\xe1\xcc"             // add $1000, %eax; jmp *%rcx
        "\x52\xb8\x09\0\0\0\xba\x02\0\0\0\xc3"sv;  // push %rdx; mov $9, %eax; mov $2, %edx; ret
    entries.copy(entries_, entries.size());

    const Bytes file = read_file("/proc/self/exe");
    patched_ = Patcher(file, offset_of(file, sample_plain), original_.size()).apply(original_, kStubsAt);
    patched_.code.copy(copy_, patched_.code.size());
    patched_.stubs.copy(copy_ + kStubsAt, patched_.stubs.size());
  }
  ~PatchedSamples() override {
    munmap(entries_, 2 * kStubsAt);
    munmap(copy_, 2 * kStubsAt);
  }

  static char* map(uint64_t address) {
    return static_cast<char*>(mmap(reinterpret_cast<void*>(address), 2 * kStubsAt,
                                   PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  }
  char* copy_of(const char* sample) const { return copy_ + (sample - sample_plain); }
  long call(const char* sample, int argument = 1) const {
    return reinterpret_cast<long (*)(int)>(copy_of(sample))(argument);
  }

  const ByteView original_{sample_plain, samples_end + 4};
  char* entries_ = map(contract::abi::kCodeAddress);
  char* copy_ = map(0);
  Patcher::Patched patched_;
};

TEST_F(PatchedSamples, calls_reach_the_runtime_without_a_trap) {
  EXPECT_EQ(call(sample_plain), kFromStub);
  EXPECT_EQ(call(sample_short_instructions), kFromStub);
  EXPECT_EQ(call(sample_calls_unknown), kFromStub);
  EXPECT_EQ(call(sample_relative, 1), kFromStub);
  EXPECT_EQ(call(sample_relative, 0), -7);
}

TEST_F(PatchedSamples, a_site_that_is_entered_midway_is_left_alone) {
  EXPECT_EQ(call(sample_entered_midway, 0), getpid());
  EXPECT_EQ(call(sample_entered_midway, 1), getpid());
}

TEST_F(PatchedSamples, the_counter_comes_from_the_runtime_and_flags_survive) {
  EXPECT_EQ(call(sample_rdtsc), kCounter);
  EXPECT_EQ(call(sample_rdtscp), 9 + 0 + 1);
}

TEST_F(PatchedSamples, cpuid_reaches_the_runtime_with_its_leaf) {
  const ByteView entry =
      "\x8d\x1c\x08\x48\x89\xd0\xff\xe0";  // lea (%rax,%rcx), %ebx; mov %rdx, %rax; jmp *%rax
  entry.copy(entries_ + (contract::abi::kCpuidEntry - contract::abi::kCodeAddress), entry.size());
  EXPECT_EQ(call(sample_cpuid), 7 + 2);
}

TEST_F(PatchedSamples, unstable_instructions_trap_and_can_still_be_decoded) {
  using Kind = contract::abi::Trapped::Kind;
  const char* at = copy_of(sample_unstable);
  for (const Kind kind : {Kind::kCpuid, Kind::kRdrand, Kind::kRdseed, Kind::kRdpid, Kind::kXgetbv}) {
    const contract::abi::Trapped found =
        contract::abi::decode_trapped({{at, contract::abi::kInstructionBytesMax}});
    EXPECT_EQ(found.kind, kind);
    EXPECT_NE(memchr(at, contract::abi::kHalt, found.length), nullptr);
    at += found.length;
  }
}

TEST_F(PatchedSamples, a_label_whose_jump_follows_an_unknown_instruction_is_untouched) {
  for (const char* sample : {sample_newer_instructions, sample_lost_track}) {
    const size_t label = original_.find("\x48\xff\xc0", sample - sample_plain);  // inc %rax
    EXPECT_EQ(patched_.code.substr(label, 3), original_.substr(label, 3));
  }
}

TEST(Patcher, finds_the_sites_behind_instructions_that_capstone_does_not_know) {
  const Bytes file = read_file("/proc/self/exe");
  const Patcher patcher(file, offset_of(file, sample_newer_instructions),
                        sample_lost_track - sample_newer_instructions);
  EXPECT_EQ(patcher.site_count(), 2);
  EXPECT_TRUE(patcher.guarded().empty());
}

TEST_F(PatchedSamples, data_in_text_and_signal_returns_are_untouched) {
  EXPECT_EQ(patched_.code.substr(sample_with_table - sample_plain),
            original_.substr(sample_with_table - sample_plain));
}

TEST(Patcher, reaches_nearly_every_site_of_a_static_libc) {
  const Bytes file = read_file(TEST_GUESTS "/stateful_static");
  const Patcher patcher(file, 0, file.size());
  EXPECT_GT(patcher.site_count(), 100);
  EXPECT_GT(patcher.detour_count(), patcher.site_count() * 9 / 10);
}

TEST(Patcher, asks_for_faults_only_where_it_cannot_vouch_for_the_code) {
  const Bytes file = read_file("/proc/self/exe");
  const auto faulting = [&](const char* begin, const char* end) {
    return Patcher(file, offset_of(file, begin), end - begin).faulting();
  };
  EXPECT_EQ(faulting(sample_plain, sample_with_table), 0);
  EXPECT_EQ(faulting(sample_plain, samples_end), contract::abi::kFaultOnCpuid);
  EXPECT_EQ(Patcher("no ELF file: \x0f\x31", 0, 4096).faulting(), contract::abi::kFaultOnRdtsc);
}

TEST(Patcher, guards_only_pages_with_suspects_outside_known_code) {
  const Bytes libc = read_file(TEST_GUESTS "/stateful_static");
  const ElfFile elf(libc);
  const uint64_t begin = *elf.offset_of(elf.functions().front().address, 1);
  const uint64_t end = *elf.offset_of(elf.functions().back().address, 1);
  EXPECT_TRUE(Patcher(libc, begin, end - begin).guarded().empty());

  Bytes unknown(3 * contract::kPageBytes, '\x90');
  unknown.replace(100, 5, "\xe8\x0f\x03\xc0\xff");                     // a call, whose distance spells lsl
  unknown.replace(2 * contract::kPageBytes + 100, 3, "\x0f\x03\xc0");  // lsl
  const Patcher patcher(unknown, 0, unknown.size());
  ASSERT_EQ(patcher.guarded().size(), 1);
  EXPECT_EQ(patcher.guarded()[0].offset, 2 * contract::kPageBytes);
  EXPECT_EQ(patcher.guarded()[0].bytes, contract::kPageBytes);
  EXPECT_FALSE(patcher.has_work());
}

TEST(Suspects, lengths_agree_with_capstone_throughout_a_static_libc) {
  const Bytes file = read_file(TEST_GUESTS "/stateful_static");
  const ElfFile elf(file);
  size_t compared = 0;
  for (const ElfFile::Function& function : elf.functions()) {
    if (function.name.empty() || function.name.find("evex") != ByteView::npos ||
        function.name.find("avx512") != ByteView::npos)
      continue;  // Capstone 4 misreads some of those
    const auto begin = static_cast<int64_t>(*elf.offset_of(function.address, function.bytes));
    for (const auto& [at, instruction] :
         decode_function(file, begin, begin + static_cast<int64_t>(function.bytes)).instructions) {
      ASSERT_EQ(contract::abi::instruction_length({ByteView(file).substr(at)}), instruction.length)
          << function.name << '+' << at - begin;
      ++compared;
    }
  }
  EXPECT_GT(compared, 50'000);
}

TEST(Patcher, survives_damaged_files) {
  const Bytes whole = read_file(TEST_GUESTS "/misbehave");
  Random random(3);
  for (int round = 0; round < 2000; ++round) {
    Bytes file = whole.substr(0, round % 8 == 0 ? random.below(whole.size()) + 1 : whole.size());
    for (int i = 0; i < 40; ++i) {
      const size_t near_an_end = random.below(std::min<size_t>(file.size(), 3000));
      const size_t places[] = {near_an_end, file.size() - 1 - near_an_end, random.below(file.size())};
      file[places[i % 3]] = static_cast<char>(i % 2 == 0 ? random.next() : 0xff);
    }
    ASSERT_EQ(Patcher(file, 0, file.size()).apply(file, 1 << 20).code.size(), file.size());
  }
}

}  // namespace
}  // namespace slowlight::supervisor
