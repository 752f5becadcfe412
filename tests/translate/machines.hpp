// Two ways to run the same guest: natively by single steps, and translated, with a small stand-in for the
// runtime. One of them exists at a time, since both have the guest at the same addresses.
#pragma once

#include <map>
#include <memory>
#include <ostream>

#include "translate/real_cpu.hpp"
#include "translate/translator.hpp"

namespace slowlight::translate {

inline constexpr contract::Region kWindow{0x4000'1234'0000, 256 << 20};
inline constexpr contract::Region kGuestCode{kWindow.offset + (8 << 20), 16 << 10};
inline constexpr contract::Region kGuestData{kGuestCode.end() + (64 << 10), 16 << 10};
// Another host's memory. It is there only while confined code runs.
inline constexpr contract::Region kNeighbour{kWindow.end() + translation::kGuardBytes, 16 << 10};

// Unmaps with its scope.
class FixedMemory {
 public:
  FixedMemory(contract::Region region, int protection, ByteView content = {});
  FixedMemory(const FixedMemory&) = delete;
  FixedMemory& operator=(const FixedMemory&) = delete;
  ~FixedMemory();

  char* data() const { return reinterpret_cast<char*>(region_.offset); }
  ByteView view() const { return {data(), region_.bytes}; }
  void protect(int protection) const;
  void clear() const;

 private:
  contract::Region region_;
};

// What a runtime would be told, and all that it could then see.
struct Event {
  enum class Kind { kSignal, kSyscall, kStop, kLeftCode };

  Kind kind;
  int number = 0;        // of the signal, or the Stop
  uint64_t address = 0;  // of data that has faulted
  int64_t count = 0;
  CpuState state;
  size_t data_hash = 0;

  bool operator==(const Event&) const = default;
};
std::ostream& operator<<(std::ostream& stream, const Event& event);

class Machine {
 public:
  Machine(ByteView code, ByteView data);
  virtual ~Machine() = default;

  // `count` is as translation::State's.
  Event run(const CpuState& state, int64_t count);

  ByteView code() const { return code_.view(); }
  ByteView data() const { return data_.view(); }
  virtual void change_code(uint64_t address, ByteView bytes);

 private:
  virtual void advance(Event& event) = 0;

  FixedMemory code_, data_;
};

class NativeMachine final : public Machine {
 public:
  using Machine::Machine;

 private:
  void advance(Event& event) override;
};

class TranslatedMachine final : public Machine {
 public:
  TranslatedMachine(ByteView code, ByteView data, translation::Request::Kind pieces, bool is_confined);

  void change_code(uint64_t address, ByteView bytes) override;
  void drop_cache();
  // Call it first. Accesses that stop are then stepped.
  void order_accesses(int64_t lead) { access_lead_ = lead; }
  void note_accesses() { notes_accesses_ = true; }  // likewise

  const std::vector<translation::Fault>& failed_checks() const { return failed_checks_; }
  int notes() const { return notes_; }
  int requests() const { return requests_; }
  const std::vector<uint64_t>& stopped_accesses() const { return stopped_accesses_; }

 private:
  struct Page {
    translation::Piece piece;
    bool is_known;
  };

  void advance(Event& event) override;
  // These two return nothing if the guest can just go on.
  std::optional<Event::Kind> enter(Event& event, uint64_t routine, bool lends_fs = false);
  std::optional<Event::Kind> step(Event& event, bool is_confined);
  RealSignal run_past_notes(CpuState& cpu, bool is_step);
  static contract::Region reach_of(const translation::Note& note, const contract::Operand& operand,
                                   const CpuState& cpu);
  void find(uint64_t address);
  translation::Reply ask(translation::Request request, ByteView bytes);
  translation::Directory& directory() const;

  const translation::Request::Kind pieces_;
  const bool is_confined_;
  FixedMemory cache_, state_, directory_, probes_, neighbour_;
  std::unique_ptr<Translator> translator_;
  std::map<uint64_t, Page> pages_;
  std::vector<translation::Fault> failed_checks_;
  int requests_ = 0, notes_ = 0;
  bool notes_accesses_ = false;
  std::optional<int64_t> access_lead_;
  std::vector<uint64_t> stopped_accesses_;  // their instructions' offsets
};

}  // namespace slowlight::translate
