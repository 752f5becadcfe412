// What the translator, the worker and the runtime agree on. Usable without libc. journal/translator.md has
// the reasons.
//
// A guest's own code never runs. The worker translates it into a *cache*, which every host's processes can
// execute and none can write. Code is translated by the *piece*: some bytes that lie together, such as a
// mapping of a file. A translation holds no address of the guest's, so it serves its piece wherever that
// lies. Where the running piece starts is its *origin*.
//
// Whenever the runtime runs, registers, flags and memory are exactly what they would be natively, but for the
// GS base. So a host that waits holds nothing of the cache.
#pragma once

#include <cstdint>

#include "contract/abi.hpp"
#include "contract/emulated.hpp"
#include "contract/file_request.hpp"

namespace slowlight::contract::translation {

// ---- The cache: one sparse file, mapped here in every process.

inline constexpr uint64_t kCacheAddress = 0x7000'8000'0000;
inline constexpr Region kCode{0, 640 << 20};
inline constexpr Region kStubs{kCode.end(), 128 << 20};    // code that seldom runs, and cannot fault
inline constexpr Region kSites{kStubs.end(), 1280 << 20};  // see translation_faults.hpp
inline constexpr Region kMaps{kSites.end(), 2048ULL << 20};
inline constexpr uint64_t kCacheBytes = kMaps.end();

constexpr bool is_translated_code(uint64_t address) { return address - kCacheAddress < kStubs.end(); }

struct CacheHeader {
  // Rises when the worker empties the cache, which it does only while all hosts are paused. Every Piece,
  // Directory and Reply of an earlier generation is then void.
  uint64_t generation;
  alignas(64) uint32_t site_count;
};
inline constexpr uint64_t kHeaderOffset = kPageBytes;  // in kCode, behind the routines

inline const CacheHeader& cache_header() {
  return *reinterpret_cast<const CacheHeader*>(kCacheAddress + kHeaderOffset);
}

// A piece is known by the place of its *map* in kMaps, in words. The map has a word for each of its bytes.
enum class Piece : uint32_t { kNone };

constexpr uint64_t map_address(Piece piece) {
  return kCacheAddress + kMaps.offset + static_cast<uint32_t>(piece) * sizeof(uint32_t);
}

// Where in the cache the instruction at this offset of a piece can be entered, or 0 if nowhere yet.
inline uint32_t entry_of(Piece piece, uint64_t offset) {
  return __atomic_load_n(reinterpret_cast<const uint32_t*>(map_address(piece)) + offset, __ATOMIC_ACQUIRE);
}

// ---- Asking the worker, with Pause::kTranslate.

inline constexpr uint32_t kInstructionBytesMax = 15;

// How far an instruction that starts in one page can reach into the next.
inline constexpr uint32_t kOverhangBytes = kInstructionBytesMax - 1;

inline constexpr uint32_t kPieceBytesMax = 128 << 20;

struct Request {
  enum class Kind : uint32_t {
    // More of `piece`.
    kMore,
    // `bytes` of `blob` from `blob_offset`, with zeros beyond its end: whole pages, up to kPieceBytesMax.
    // If the answer is Piece::kNone, files have taken their share of the cache, and this one must go by
    // pages.
    kFile,
    // One page. Its `bytes` follow the request, with kOverhangBytes of the next page if that is executable.
    // If the page has changed, name the `piece` that it was. The answer is then a piece of this process's
    // own, which the next change revises in place and cheaply. So a forked child must forget those.
    kPage,
    // One instruction, among the 1 to 15 `bytes` that follow. Enter it by kEnterStep.
    kStep,
  };

  Kind kind;
  uint32_t offset;  // in the piece, of the instruction that is to run
  Piece piece;
  uint32_t bytes;
  BlobId blob;
  uint64_t blob_offset;
  uint32_t is_confined;      // whether its loads and stores are checked: see below
  uint32_t is_clear;         // nothing but the guest's own memory lies within kClearBytes of it
  uint32_t checks_fs;        // its FS base may lie outside its window
  uint32_t orders_accesses;  // see Stop::kAccess and Stop::kToStep
  uint32_t stops_at_copies;  // see the second
  uint32_t notes_accesses;   // see Note. It leaves to steps all that no note or count would tell of.
  uint64_t generation;       // in which it is asked; another host may have the cache emptied first
};

struct Reply {
  Piece piece;
  uint32_t entry;   // as from entry_of(), and never 0
  uint32_t is_own;  // see kPage
  uint32_t length;  // of the instruction of a kStep; 0 if it is cut off
  Effect effect;    // of the same
  // The rest of it is a constant that the step reads in place, as a trampoline changes it for every call.
  uint32_t fixed_bytes;
};

// ---- Finding translations.

// Which piece each executable page of an address space belongs to. It is only a cache, which the runtime
// fills after a Stop::kMiss. All zeros is empty, and little of it is ever touched.
//
// Jumps within a piece do not come here. So when any of a piece's bytes may change or cease to be executable,
// forget all its pages.
struct Directory {
  struct Entry {
    uint64_t not_page;  // the complement of the page's number
    Piece piece;
    uint32_t minus_origin;  // modulo 2^32
  };
  static constexpr uint64_t kEntries = 1 << 16;

  Entry entries[kEntries];

  void add(uint64_t address, Piece piece, uint64_t origin) {
    entries[address / kPageBytes % kEntries] = {~(address / kPageBytes), piece,
                                                static_cast<uint32_t>(-origin)};
  }

  void forget(uint64_t address);
};

// ---- Entering and leaving.

// Why translated code has jumped to State::on_stop. State::rip is where the guest goes on.
enum class Stop : uint32_t {
  kMiss,     // the directory lacks that page, or its piece that entry
  kBudget,   // see State::count
  kStepped,  // the instruction of a Request::Kind::kStep is done
  // After the instruction, which is counted.
  kPause,
  kBreakpoint,  // int3
  kDebugTrap,   // int1
  kOverflow,    // int 4
  kLegacyCall,  // int 0x80
  // At the instruction.
  kEmulate,      // as State::emulated says. It is counted already.
  kToStep,       // it borrows FS; or, if requested, is atomic or copies or fills kCopyPart times or more
  kAccess,       // it touches memory, in a way that no Note can tell: see State::access_lead
  kCutOff,       // it reaches beyond the piece's bytes: step it, or else its fetch faults
  kUnsupported,  // one that no compiler writes, such as a transfer of 16 bits
};
inline constexpr uint32_t kStopCount = static_cast<uint32_t>(Stop::kUnsupported) + 1;

inline constexpr uint64_t kCopyPart = 256;

// `rep movsb` and `rep stosb` count as rcx shifted by this.
inline constexpr uint8_t kBytesShift = 3;

// Tells the runtime what an instruction is about to touch, for a fraction of a stop's cost. Translated code
// jumps to State::on_note with the count in r10 and the note's place in the cache in r11. The guest's values
// of both are in State. The runtime may go on at `resume` with that count in r10, or take it for a stop.
struct Note {
  uint32_t offset;  // of the instruction, in its piece
  uint32_t resume;  // in the cache
  uint32_t length;
  uint32_t count;
  Operand operands[2];  // all the memory that its Effect names
};

// The latest computed jump or call, or return.
struct LastTransfer {
  uint32_t offset : 28;  // in its piece
  int32_t popped_words : 4;

  static constexpr int kTooMany = 7;
};
static_assert(kPieceBytesMax < 1 << 28);

// One for each real process, at kStateAddress.
struct State {
  // Rises by one for each instruction that completes, and for each repetition of a string instruction (but
  // see kBytesShift). The runtime sets it to minus a budget. The guest stops after the first backward or
  // computed jump or call, return or repeated instruction that leaves it at 0 or more. That depends on the
  // program alone, never on pieces or the cache.
  int64_t count;
  uint64_t rip;
  uint64_t origin;
  const Directory* directory;
  uint64_t r10, r11, spills[2];  // the translator's own

  LastTransfer last_transfer;
  uint64_t gs_base;  // the guest's. The real one belongs to the checks.
  uint64_t step;     // for kEnterStep: kCacheAddress + Reply::entry.
  // Where translated code leaves to, on the guest's stack, which it has not touched.
  uint64_t on_syscall;  // as abi::kSyscallEntry: the next instruction's address is in rcx, and r11 is free
  uint64_t on_stop;     // with all of the guest's registers and flags
  // Where kEnterAtRcx goes on. A call sets it to the translation of its next instruction, which spares a
  // lookup. Whatever may void that sets it to kLookUpRcx: a switch of stacks, or forgetting any code.
  uint64_t after_call;
  Stop stop;
  uint32_t emulated;    // where in the cache an Emulated lies
  uint64_t indices[8];  // the translator's own, for the checks of a gather
  // With Request::orders_accesses, the guest notes an access, or stops, once `count` plus this is 0 or more.
  int64_t access_lead;
  uint64_t on_note;
};
inline constexpr uint64_t kStateAddress = abi::kRuntimeAddress;

inline State& state() { return *reinterpret_cast<State*>(kStateAddress); }

// Jump to one of these with all of the guest's registers and flags, but never the trap flag.
inline constexpr uint64_t kEnter = kCacheAddress + 256;       // goes on at State::rip
inline constexpr uint64_t kEnterAtRcx = kCacheAddress + 512;  // as after a system call
inline constexpr uint64_t kEnterStep = kCacheAddress + 768;   // runs State::step, as if it lay at State::rip

inline constexpr uint64_t kLookUpRcx = kCacheAddress + 1024;  // see State::after_call

inline void Directory::forget(uint64_t address) {
  Entry& entry = entries[address / kPageBytes % kEntries];
  if (entry.not_page == ~(address / kPageBytes)) entry = {};
  state().after_call = kLookUpRcx;
}

// ---- Confinement.
//
// Before confined code uses an address, it reads the byte at GS + (address >> 16) % 2^32, its *probe*. The
// runtime maps readable pages among kProbes, and leaves the rest unmapped. It then chooses the running host's
// *window* by the GS base alone: that starts at any multiple of kGranuleBytes, and is 256 MiB for each page.
//
// The stack pointer is probed on entering, and then only where it has moved far: see translate/bounds.hpp.
//
// The runtime sees to it that:
// - nothing is mapped within kGuardBytes of an edge of a window, on either side;
// - the FS base is 0, or in the window, or near nothing but the guest's own memory, unless
// Request::checks_fs.
inline constexpr Region kProbes{0x7002'0000'0000, 8ULL << 30};
inline constexpr uint64_t kGranuleBytes = 64 << 10;
inline constexpr uint64_t kGuardBytes = 64 << 10;
inline constexpr uint64_t kClearBytes = 512 << 20;

// The GS base with which the window that starts at `window` has its first probe at `probe`.
constexpr uint64_t gs_base_for(uint64_t window, uint64_t probe) { return probe - window / kGranuleBytes; }

static_assert(kCacheAddress >= staging::kAddress + uint64_t{staging::kThreadBytes} * staging::kThreadsMax);
static_assert(kCacheAddress + kStubs.end() - kStateAddress < 1ULL << 31, "code reaches the state by 32 bits");
static_assert(kCacheAddress + kCacheBytes <= kProbes.offset);

}  // namespace slowlight::contract::translation
