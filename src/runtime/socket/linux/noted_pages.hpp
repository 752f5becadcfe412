// What the kernel's pages for payloads hold: see linux-port/kernel/payloads.c. Bytes that equal the
// RepeatedRun are only noted, and so are a few others between them. So such a page takes no memory.
//
// The kernel knows these pages by addresses at which nothing is mapped, so it can never read stale bytes.
// Once it has touched one, all are stored and mapped there, and nothing is noted again.
#pragma once

#include "freestanding/vector.hpp"
#include "runtime/socket/linux/library.hpp"
#include "runtime/socket/linux/repeated_run.hpp"

namespace slowlight::runtime {

class NotedPages {
 public:
  using Part = RepeatedRun::Part;

  NotedPages(TransmitPool& pool, library_kernel& kernel);

  // As those of library_host.
  void copy(uint8_t* to, const uint8_t* from, uint64_t bytes);
  void forget(const uint8_t* pages, uint64_t bytes);

  // The first of these bytes of the kernel's, or more of them, where they can be read.
  Part first_part(const uint8_t* from, uint64_t bytes) const {
    return is_noted(from) ? first_noted_part(offset_of(from), bytes) : Part(from, bytes);
  }

  // After a fault. False if that is none of its business.
  bool reveal(const void* address);

  // After each run of the kernel. A page that is noted may have memory from its last use, which goes back.
  void trim(BootPages& memory) {
    if (kernel_.now >= next_trim_) trim_now(memory);
  }

  RepeatedRun repeated;

 private:
  // A page is a row of these.
  struct Run {
    enum Kind : uint16_t {
      kStored,
      kRepeated,  // `value` plus a byte's offset in the page is its place in the RepeatedRun
      kLiteral,   // that offset, modulo 4, chooses a byte of `value`
    };

    uint32_t value = 0;
    Kind kind = kStored;
    uint16_t end = kPageBytes;
  };

  static constexpr size_t kRunsMax = 8;
  using Page = std::array<Run, kRunsMax>;

  struct Block {
    uint8_t quiet_trims = 0;  // since its last note
    std::array<Page, LIBRARY_NOTED_BYTES_MIN / kPageBytes> pages;
  };

  // The kernel's descriptions of its pages lie beyond, and the runtime's stack beyond their second address.
  static constexpr uint64_t kBytes = LIBRARY_BYTES - (16 << 20);

  uint64_t offset_of(const void* noted) const {
    return reinterpret_cast<uint64_t>(noted) - reinterpret_cast<uint64_t>(memory_) - LIBRARY_NOTED;
  }
  bool is_noted(const void* address) const { return offset_of(address) < kBytes; }
  Page* page_at(uint64_t offset) const;
  Part first_noted_part(uint64_t offset, uint64_t bytes) const;
  void write(uint64_t offset, Part bytes);
  void note(uint64_t offset, uint32_t bytes, Run::Kind kind, uint32_t value);
  void store(uint64_t page_offset);
  void store_all();
  void trim_now(BootPages& memory);

  uint8_t* const memory_;
  library_kernel& kernel_;
  uint64_t next_trim_ = 0;
  Vector<Block*> blocks_;  // null where all is stored
};

}  // namespace slowlight::runtime
