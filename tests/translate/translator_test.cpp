#include "translate/translator.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <csignal>

#include "base/codec.hpp"
#include "base/random.hpp"
#include "contract/registers.hpp"
#include "translate/machines.hpp"

namespace slowlight::translate {
namespace {

using namespace std::literals;
using contract::kPageBytes;
using translation::Reply;
using translation::Request;

class Requests : public testing::Test {
 protected:
  Reply ask(uint32_t host, const Request& request, ByteView bytes = {}) {
    return translator_.serve({HostId{host}, 0}, request, bytes, [&](contract::BlobId, contract::Region) {
      ++blobs_read_;
      return "\xc3"s;
    });
  }

  Reply ask_for_page(uint32_t host, ByteView bytes, translation::Piece was = {}) {
    return ask(host, {.kind = Request::Kind::kPage, .piece = was}, bytes);
  }

  int blobs_read_ = 0;
  const FixedMemory cache_{{translation::kCacheAddress, translation::kCacheBytes}, PROT_READ | PROT_WRITE};
  Translator translator_{cache_.data(), 1};
};

TEST_F(Requests, a_file_is_read_and_translated_once_for_all_hosts) {
  const Request request{.kind = Request::Kind::kFile, .bytes = kPageBytes, .blob = {1, 2}};
  EXPECT_EQ(ask(0, request).entry, ask(1, request).entry);
  EXPECT_EQ(blobs_read_, 1);
}

TEST_F(Requests, a_host_that_wants_checks_never_gets_code_without) {
  Request request{.kind = Request::Kind::kFile, .bytes = kPageBytes};
  const Reply unchecked = ask(0, request);
  request.is_confined = true;
  EXPECT_NE(ask(1, request).piece, unchecked.piece);
}

TEST_F(Requests, no_host_can_revise_a_page_that_another_runs) {
  const Bytes first(kPageBytes, '\xc3'), second(kPageBytes, '\xcc'), third(kPageBytes, '\x90');
  const Reply shared = ask_for_page(0, first);
  EXPECT_EQ(ask_for_page(1, first).piece, shared.piece);
  const Reply own = ask_for_page(0, second, shared.piece);
  EXPECT_TRUE(own.is_own && !shared.is_own);
  EXPECT_NE(ask_for_page(1, third, own.piece).piece, own.piece);
  EXPECT_EQ(translation::entry_of(shared.piece, 0), shared.entry);
  EXPECT_EQ(translation::entry_of(own.piece, 0), own.entry);
}

TEST_F(Requests, a_revision_keeps_the_code_that_has_not_changed) {
  Bytes page(kPageBytes, '\xc3');
  const Reply own = ask_for_page(0, page, ask_for_page(0, page).piece);
  page[100] = 0;
  EXPECT_EQ(ask_for_page(0, page, own.piece).entry, own.entry);
  page[0] = '\xcc';
  const Reply revised = ask_for_page(0, page, own.piece);
  EXPECT_EQ(revised.piece, own.piece);
  EXPECT_NE(revised.entry, own.entry);
}

TEST_F(Requests, large_files_leave_room_for_pages_and_only_those_fill_the_cache) {
  const auto ask_for_file = [&](uint64_t name) {
    return ask(0, {.kind = Request::Kind::kFile, .bytes = (64 << 20) + kPageBytes, .blob = {name}}).piece;
  };
  for (const uint64_t name : {1, 2, 3, 1}) EXPECT_NE(ask_for_file(name), translation::Piece::kNone);
  EXPECT_EQ(ask_for_file(4), translation::Piece::kNone);
  int pages = 0;
  const auto fill = [&] {
    for (;; ++pages) ask_for_page(0, fmt::format("\xc3{:4095}", pages));
  };
  EXPECT_THROW(fill(), CacheFull);
  EXPECT_GT(pages, 30'000);
}

TEST_F(Requests, any_opcode_may_have_the_farthest_operands) {
  for (const ByteView prefix : {"", "\x0f", "\x64", "\x65", "\x67"}) {
    for (int opcode_and_modrm = 0; opcode_and_modrm < 256 * 8 * 3; ++opcode_and_modrm) {
      constexpr ByteView kForms[] = {"\x05", "\x84\x24", "\x84\x04"};  // from rip, rsp, and rsp + rax
      Bytes form(kForms[opcode_and_modrm / (256 * 8)]);
      form[0] = static_cast<char>(form[0] | opcode_and_modrm / 256 % 8 << 3);
      for (const ByteView displacement : {"\xff\xff\xff\x7f"sv, "\0\0\0\x80"sv}) {
        const Bytes bytes =
            fmt::format("{}{}{}{}1234", prefix, static_cast<char>(opcode_and_modrm), form, displacement);
        ASSERT_NE(ask(0, {.kind = Request::Kind::kStep, .is_confined = true}, bytes).entry, 0);
      }
    }
  }
}

TEST_F(Requests, nonsense_is_refused) {
  for (const Request& request :
       {Request{.kind = Request::Kind{9}}, Request{.kind = Request::Kind::kMore},
        Request{.kind = Request::Kind::kPage}, Request{.kind = Request::Kind::kStep},
        Request{.kind = Request::Kind::kFile, .bytes = 1U << 31},
        Request{.kind = Request::Kind::kFile, .offset = kPageBytes, .bytes = kPageBytes}})
    EXPECT_THROW(ask(0, request), DecodeError);
}

TEST_F(Requests, any_bytes_can_be_translated_from_any_offset) {
  constexpr ByteView kPrefixes = "\x66\x67\x64\x65\xf2\xf3\xf0\x2e\x41\x4c\x0f\xc4\xc5\x62";
  for (uint64_t seed = 0; seed < 60; ++seed) {
    Random random(seed);
    Bytes page;
    while (page.size() < kPageBytes) {
      page += random.below(8) < seed % 8 ? kPrefixes[random.below(kPrefixes.size())]
                                         : static_cast<char>(random.next());
    }
    const translation::Piece piece = ask(0, {.kind = Request::Kind::kPage, .is_confined = true}, page).piece;
    for (uint32_t offset = 0; offset < kPageBytes; ++offset)
      ASSERT_NE(ask(0, {Request::Kind::kMore, offset, piece}).entry, 0);
  }
}

Event run_from_start(Machine& machine, uint64_t rbx = 0, uint64_t rsp = kGuestData.end()) {
  CpuState state;
  state.registers[REG_RIP] = kGuestCode.offset;
  state.registers[REG_RSP] = static_cast<greg_t>(rsp);
  state.registers[REG_RBX] = static_cast<greg_t>(rbx);
  return machine.run(state, -1'000'000);
}

TEST(Checks, a_stray_store_is_reported_with_its_address) {
  TranslatedMachine machine("\x89\x43\xf0", "", Request::Kind::kFile, true);  // mov %eax, -16(%rbx)
  run_from_start(machine, kNeighbour.offset + 100);
  ASSERT_EQ(machine.failed_checks().size(), 1);
  EXPECT_EQ(machine.failed_checks()[0].cause, Cause::kStrayWrite);
  EXPECT_EQ(machine.failed_checks()[0].address, kNeighbour.offset + 84);
}

TEST(Checks, small_steps_cannot_carry_a_checked_pointer_over_the_guard) {
  const FixedMemory edge({kWindow.end() - kPageBytes, kPageBytes}, PROT_READ | PROT_WRITE);
  Bytes code = "\x89\x03";                                                   // mov %eax, (%rbx)
  for (int step = 0; step < 17; ++step) code += "\x48\x81\xc3\0\x10\0\0"sv;  // add $4096, %rbx
  TranslatedMachine machine(code + "\x89\x03", "", Request::Kind::kFile, true);
  EXPECT_EQ(run_from_start(machine, kWindow.end() - kPageBytes).address, kNeighbour.offset);
}

TEST(Checks, no_way_to_a_label_hides_a_stray_stack_pointer) {
  const FixedMemory edge({kWindow.end() - kPageBytes, kPageBytes}, PROT_READ | PROT_WRITE);
  constexpr ByteView kWays[] = {
      "\x48\x89\xdc\xeb\0"sv,                        // mov %rbx, %rsp; jmp
      "\x48\x89\xdc\x75\0"sv,                        // and by jne
      "\x48\x89\xdc\xe3\0"sv,                        // and by jrcxz
      "\x74\x03\x48\x89\xdc"sv,                      // and by going on
      "\x48\x89\xdc\x48\x8d\x05\2\0\0\0\xff\xe0"sv,  // and by jmp *%rax
      "\x53\x5c\xeb\0"sv,                            // push %rbx; pop %rsp; jmp
      "\xb1\x11\x48\x81\xc4\0\x10\0\0\xe2\xf7"sv,    // add $4096, %rsp, in a loop of 17
      "\xeb\3\xc2\xf8\xff\xe8\xf8\xff\xff\xff"sv,    // a call of ret $0xfff8
  };
  for (const ByteView way : kWays) {
    // mov %eax, 64(%rsp); syscall
    TranslatedMachine machine(Bytes(way) + "\x89\x44\x24\x40\x0f\x05", "", Request::Kind::kFile, true);
    for (int run = 0; run < 2; ++run) {  // the second finds its targets translated
      const Event event = run_from_start(machine, kNeighbour.offset, kWindow.end() - 8);
      EXPECT_EQ(event.number, SIGSEGV) << testing::PrintToString(way);
      EXPECT_LT(event.address - kNeighbour.offset, kNeighbour.bytes);
    }
  }
}

TEST(Checks, a_stray_stack_pointer_faults_only_when_it_is_used) {
  // inc %ebx; push %rax
  TranslatedMachine machine("\xff\xc3\x50", "", Request::Kind::kFile, true);
  const Event event = run_from_start(machine, 0, kNeighbour.offset + 64);
  EXPECT_EQ(event.address, kNeighbour.offset + 56);
  EXPECT_EQ(event.state.registers[REG_RBX], 1);
}

TEST(Checks, an_empty_string_may_lie_anywhere) {
  TranslatedMachine machine("\xf3\xa4\x0f\x05", "", Request::Kind::kFile, true);  // rep movsb; syscall
  EXPECT_EQ(run_from_start(machine).kind, Event::Kind::kSyscall);
  EXPECT_TRUE(machine.failed_checks().empty());
}

TEST(Accesses, stop_from_the_instruction_at_which_the_lead_is_used_up) {
  // push %rax; inc %ebx; pop %rax; lea (%rsp), %rax; push %rax; syscall
  for (const auto& [allowed, stopped] :
       {std::pair<int64_t, std::vector<uint64_t>>{0, {0, 3, 8}}, {2, {3, 8}}, {3, {8}}, {5, {}}}) {
    TranslatedMachine machine("\x50\xff\xc3\x58\x48\x8d\x04\x24\x50\x0f\x05", "", Request::Kind::kFile, true);
    machine.order_accesses(1'000'000 - allowed);
    EXPECT_EQ(run_from_start(machine).count, 6 - 1'000'000);
    EXPECT_EQ(machine.stopped_accesses(), stopped);
  }
}

TEST(Transfers, a_return_needs_no_stack_that_can_be_written) {
  const uint64_t target = kGuestCode.offset + 1;
  TranslatedMachine machine("\xc3\x0f\x05"s.append(reinterpret_cast<const char*>(&target), sizeof target), "",
                            Request::Kind::kFile, true);  // ret; syscall
  for (int run = 0; run < 2; ++run) {                     // the second finds its target translated
    const Event event = run_from_start(machine, 0, kGuestCode.offset + 3);
    EXPECT_EQ(event.kind, Event::Kind::kSyscall);
    EXPECT_EQ(event.state.registers[REG_RSP], kGuestCode.offset + 11);
  }
}

TEST(Transfers, setting_the_trap_flag_stops_before_the_next_instruction) {
  // push $0x302; popf; inc %ebx
  TranslatedMachine machine("\x68\x02\x03\0\0\x9d\xff\xc3"sv, "", Request::Kind::kFile, false);
  const Event event = run_from_start(machine);
  EXPECT_EQ(event.number, SIGTRAP);
  EXPECT_EQ(event.state.registers[REG_RIP], kGuestCode.offset + 6);
  EXPECT_EQ(event.state.registers[REG_RBX], 0);
}

}  // namespace
}  // namespace slowlight::translate
