#include "runtime/exec/foresight.hpp"

#include "contract/translation_faults.hpp"
#include "freestanding/words.hpp"
#include "runtime/cpu/operand_address.hpp"
#include "runtime/cpu/plain_state.hpp"
#include "runtime/exec/pieces.hpp"
#include "runtime/exec/spin_watch.hpp"
#include "runtime/exec/touched_words.hpp"
#include "runtime/memory/address_space.hpp"
#include "runtime/sched/counting.hpp"
#include "runtime/sched/scheduler.hpp"

namespace slowlight::runtime::foresight {
namespace {

using translation::state, translation::Stop;

// A look costs each thread about as much as two waits do, which so many instructions have.
constexpr int64_t kInstructionsMin = 16;

// Trials that reach too far are wasted, so each look aims at twice what the last one gained, within these.
constexpr Duration kReachMin = 50ns, kReachMax = 100us;

constexpr uint32_t kDoublingsMax = 8;

// Brent's search for a cycle of a trial's general registers. The rest of its state is dearer to compare, so
// that takes one more round.
class Recurrence {
 public:
  void begin() {
    accesses_ = 0;
    mark_.rip = 0;
  }

  // Before each access.
  bool is_complete(const Registers& registers, const TouchedWords& words) {
    has_marked = false;
    if (registers.rip == mark_.rip && have_same_words(registers, mark_)) {
      if (std::exchange(is_checking_, false)) {
        mark_.rip = 0;
        return words.equals(contents_) && has_same_vectors();
      }
      has_marked = is_checking_ = words.save(contents_);
      if (is_checking_) save_vectors();
    } else if (++accesses_ > 1 && std::has_single_bit(accesses_)) {
      mark_ = registers;
      is_checking_ = false;
    }
    return false;
  }

  bool has_marked = false;  // at that access: the last round begins there

 private:
  [[gnu::noinline]] void save_vectors() {
    is_plain_ = PlainState::suffices();
    is_plain_ ? plain_.save() : void(hash_ = hash_of_resident_state());
  }

  [[gnu::noinline]] bool has_same_vectors() const {
    if (!is_plain_) return hash_ == hash_of_resident_state();
    PlainState plain;
    plain.save();
    return PlainState::suffices() && plain == plain_;
  }

  uint64_t accesses_ = 0;
  Registers mark_{};
  bool is_checking_ = false, is_plain_ = false;
  TouchedWords::Contents contents_{};
  PlainState plain_{};
  uint64_t hash_ = 0;
};

}  // namespace

struct Look {
  Thread* acting = nullptr;
  Thread* tried = nullptr;
  Registers registers{};  // the acting thread's own
  VirtualTime start;      // of the thread that lies furthest behind

  // Of the present trial.
  VirtualTime origin;  // the time that its thread would have reached if it owed nothing
  Duration owed{};     // to be given back, with this:
  uint64_t idleness = 0;
  VirtualTime entered;  // its translated code, with a count of minus this:
  int64_t granted = 0;
  Duration each{};  // instruction takes
  Recurrence recurrence;
  MemoryOrder::Spin spin;  // as far as it is known
  TouchedWords touched;
};

namespace {

// A look never pauses, so a real process needs only one. But one that visits others lies in the block.
constinit Look own_look;
constinit Look* look = nullptr;  // while there is one in this process
constinit uint64_t usual_on_syscall = 0;

bool is_plain(const Thread& thread) {
  return !thread.attention && !thread.starving.is_on() && !thread.steps.is_on() && !thread.rehearsal &&
         !thread.process->start_up.lasts && thread.process->state == Process::State::kRunning;
}

// Whether a process's memory is as its threads will find it. An RDMA NIC's stores may wait for its turn.
bool may_visit(const AddressSpace& space) {
  return space.is_ordered() && space.is_up_to_date() && !this_host().rdma;
}

bool takes_part(const Thread& waiting) {
  const AddressSpace& space = *waiting.process->space;
  return waiting.order.waits_in_code && is_plain(waiting) &&
         (&space == current.space || (may_visit(space) && may_visit(*current.space)));
}

void arrive(Look& begun) {
  look = &begun;
  usual_on_syscall = std::exchange(state().on_syscall, state().on_stop);
  current.thread = begun.acting;
  current.process = begun.acting->process;
}

void leave() {
  look = nullptr;
  state().on_syscall = usual_on_syscall;
}

// The look goes on in that thread's process.
template <void (*kNext)(Thread& acting)>
[[noreturn]] void go_on_beside(const Thread& thread) {
  if (thread.process->space != current.space) {
    look->touched.forget_pages();
    leave();
    hand_over(*thread.process->space, [](const void*) {
      arrive(*this_host().foresight.visiting_look);
      kNext(*look->acting);
    });
  }
  kNext(*look->acting);
  __builtin_unreachable();
}

VirtualTime time_at(int64_t count) { return look->entered + (count + look->granted) * look->each; }

[[noreturn, gnu::noinline]] void end_trial(Thread& acting);

[[noreturn]] void end_trial_at(Thread& acting, int64_t count) {
  look->touched.end_by(std::max(time_at(count), look->entered));
  end_trial(acting);
}

[[noreturn]] void enter(Thread& acting, uint64_t entry) {
  constexpr int64_t kAlways = int64_t{1} << 40;
  state().count = -look->granted;
  state().access_lead = kAlways;
  state().stop = Stop::kUnsupported;  // as a call leaves it
  state().rip = acting.registers.rip;
  slowlight_resume(acting.registers, entry);
}

// Between two stretches of translated code. Returns if the trial goes on.
void grant(Thread& acting) {
  look->touched.note_changes();
  look->entered = look->origin + this_host().cores->stretch(*look->tried, look->tried->owed);
  if (look->entered >= look->touched.end()) end_trial(acting);
  look->granted = (look->touched.end() - look->entered) / look->each + 1;
}

[[noreturn]] void begin_trial(Thread& acting, Thread& thread, VirtualTime origin) {
  look->tried = &thread;
  look->origin = origin;
  look->owed = thread.owed;
  look->idleness = thread.idleness;
  look->each = this_host().cores->stretch(thread, this_host().instruction_cost);
  look->recurrence.begin();
  thread.order.spin = {};
  grant(acting);
  enter(acting, translation::kEnter);
}

[[noreturn]] void end_look(Thread& acting) {
  Host& host = this_host();
  Foresight& known = host.foresight;
  const Duration gained = look->touched.end() - look->start;
  known.free_until = look->touched.end();
  known.reach = std::max(2 * gained, known.reach / 2);
  known.failures = gained < kInstructionsMin * host.instruction_cost ? known.failures + 1 : 0;
  known.waits_to_pass = (1 << std::min(known.failures / 2, kDoublingsMax)) - 1;
  acting.resident.load();
  acting.registers = look->registers;
  leave();
  current.space->executor().go_on(acting);
}

[[noreturn]] void begin_waiters_trial(Thread& acting) {
  Thread& waiter = *look->tried;
  acting.registers = waiter.registers;
  waiter.resident.load();
  begin_trial(acting, waiter, waiter.due);
}

void end_trial(Thread& acting) {
  Thread& tried = *look->tried;
  look->touched.undo();
  tried.owed = look->owed;
  tried.idleness = look->idleness;
  auto& queue = this_core().runnable;
  Thread* next = &tried == &acting ? queue.front() : queue.after(tried);
  if (!next || next->due >= look->touched.end()) go_on_beside<end_look>(acting);
  look->tried = next;
  go_on_beside<begin_waiters_trial>(*next);
}

// Accesses in a restartable sequence do not wait, so no trial may begin one.
void will_touch(Thread& acting, Region place, bool writes, VirtualTime time) {
  const uint64_t sequence = look->tried->restartable_sequence.address();
  if (look->touched.will_touch(place, writes, time) &&
      !(writes && sequence + 7 - place.offset < place.bytes + 7))
    return;
  look->touched.end_by(time);
  end_trial(acting);
}

// Returns unless the trial ends before this access.
void before_access(Thread& acting, VirtualTime time) {
  look->touched.note_changes();
  if (time >= look->touched.end()) end_trial(acting);
  Thread& tried = *look->tried;
  if (look->recurrence.is_complete(acting.registers, look->touched)) {
    tried.order.spin = {look->spin.from, time - look->spin.from, tried.idleness - look->spin.idleness};
    end_trial(acting);
  }
  if (look->recurrence.has_marked) look->spin = {time, {}, tried.idleness};
}

// Only short copies are worth it.
[[noreturn]] void step(Thread& acting) {
  Registers& registers = acting.registers;
  const pieces::Step step = pieces::step_at(registers.rip, false);
  const Effect& effect = step.effect;
  if (step.length == 0 || effect.borrows_fs || effect.kind == Effect::Kind::kUnknown || !effect.repeats ||
      registers.rcx >= translation::kCopyPart)
    end_trial_at(acting, -look->granted);
  before_access(acting, look->entered);
  const uint64_t next_rip = registers.rip + step.length;
  for (const Operand& operand : effect.operands) {
    if (operand.is_memory())
      will_touch(acting, operand_reach(effect, operand, next_rip, registers), operand.is_written,
                 look->entered);
  }
  state().step = translation::kCacheAddress + step.entry;
  enter(acting, translation::kEnterStep);
}

}  // namespace

// It is no use while a thread has yet to get past the end of the last look.
void consider(Thread& thread) {
  Host& host = this_host();
  Foresight& known = host.foresight;
  const Thread* next = host.core.runnable.front();
  const VirtualTime reached = time_reached(thread);
  if (!next || next->due > reached || next->due <= known.free_until || reached <= known.free_until ||
      !takes_part(*next) || !is_plain(thread) || host.has_niceness || host.terminated ||
      host.skipping.is_on || host.debugged || !host.port->config.runs_ahead)
    return;
  VirtualTime end = std::min({next->due + std::clamp(known.reach, kReachMin, kReachMax), host.next_event(),
                              host.skipping.next_look});
  bool visits = false;
  for (const Thread& other : host.core.runnable) {
    if (!takes_part(other)) end = std::min(end, other.due);
    visits |= other.due < end && other.process->space != current.space;
  }
  if (end - reached < kInstructionsMin * host.instruction_cost || is_in_restartable_sequence(thread)) return;
  if (known.waits_to_pass != 0) return void(--known.waits_to_pass);

  if (visits && !known.visiting_look) known.visiting_look = arena().create<Look>();
  Look& begun = visits ? *known.visiting_look : own_look;
  begun.acting = &thread;
  arrive(begun);
  look->touched.clear(end);
  look->start = next->due;
  look->registers = thread.registers;
  thread.resident.save();
  begin_trial(thread, thread, now());
}

bool is_looking() { return look != nullptr; }

void take_note(Thread& thread, const translation::Note& note) {
  const VirtualTime time = time_at(state().count);
  before_access(thread, time);
  for (const Operand& operand : std::span(note.operands, note.count)) {
    const uint64_t address = operand_address(operand, thread.registers.rip + note.length, thread.registers);
    will_touch(thread, {address, operand.bytes}, operand.is_written, time);
  }
}

void handle_stop(Thread& thread) {
  const Stop stop = state().stop;
  const bool is_before = stop == Stop::kToStep || stop == Stop::kAccess;
  if ((stop != Stop::kBudget && stop != Stop::kStepped && stop != Stop::kPause && !is_before) ||
      !translation::is_canonical(state().rip))
    end_trial_at(thread, state().count - 1);
  Thread& tried = *look->tried;
  thread.registers.rip = state().rip;
  owe_instructions(tried, state().count + look->granted);
  if (stop == Stop::kPause) owe_for_idling(tried);
  grant(thread);
  is_before ? step(thread) : enter(thread, translation::kEnter);
}

void handle_fault(Thread& thread) { end_trial_at(thread, state().count - 1); }

}  // namespace slowlight::runtime::foresight
