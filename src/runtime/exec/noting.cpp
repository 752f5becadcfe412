#include "runtime/exec/noting.hpp"

#include "runtime/exec/foresight.hpp"
#include "runtime/exec/pieces.hpp"
#include "runtime/memory/address_space.hpp"

namespace slowlight::runtime::noting {

extern "C" void slowlight_translated_note();

namespace {

using translation::state;

static_assert(offsetof(translation::State, r10) == 32 && offsetof(translation::State, r11) == 40,
              "as in entry.S");

constinit const translation::Directory* usual_directory = nullptr;  // while it is on

}  // namespace

bool begin(Thread& thread) {
  const translation::Directory* directory = pieces::provide_noting(thread.registers.rip);
  if (!directory) return false;
  usual_directory = std::exchange(state().directory, directory);
  thread.starving.begin_notes();
  return true;
}

bool is_on() { return usual_directory != nullptr; }

void end(Thread& thread, bool is_amid) {
  state().directory = std::exchange(usual_directory, nullptr);
  thread.starving.end_notes(is_amid);
}

// Returns where translated code goes on, unless the thread stops.
extern "C" [[gnu::flatten]] uint64_t slowlight_handle_note(Thread& thread, uint32_t place) {
  const auto& note = *reinterpret_cast<const translation::Note*>(translation::kCacheAddress + place);
  thread.registers.rip = state().origin + note.offset;
  if (foresight::is_looking()) {
    foresight::take_note(thread, note);
  } else if (!is_on() || !thread.starving.take_note(thread, note)) {
    state().rip = thread.registers.rip;
    state().stop = translation::Stop::kAccess;
    current.space->executor().handle_stop(thread);
  }
  return translation::kCacheAddress + note.resume;
}

[[gnu::constructor]] void lead_notes_here() {
  state().on_note = reinterpret_cast<uint64_t>(slowlight_translated_note);
}

}  // namespace slowlight::runtime::noting
