// One thread's way of running hosts. It rings the packs of a whole batch, and sleeps while the kernel runs
// them in any order, each going to sleep on its own doorbell again. Only the host that the thread *listens*
// to rings back, so a batch of N packs costs little over N changes of process.
//
// If the thread is pinned, the hosts' processes follow it. The batch then runs on one core, with no interrupt
// and no cache line changing cores.
#pragma once

#include <sched.h>

#include <atomic>
#include <span>
#include <vector>

#include "supervisor/host.hpp"
#include "supervisor/restore_plan.hpp"

namespace slowlight::supervisor {

// Pins the host's processes to the caller's core. From any thread.
void place(const Host& host);

class alignas(64) HostRunner {
 public:
  // `hosts` is indexed by HostId.
  HostRunner(Context& context, std::span<const std::unique_ptr<Host>> hosts, unsigned number, char* staging);

  // See HostPool::run.
  void run(std::span<Activation> batch);

  // Makes a process for a pack, and waits until it is ready. New hosts have no steps.
  void spawn(const Pack& pack, uint32_t slot, std::span<const RestoreSteps> steps);

  // Between activations: has the host carry out a command that serves a checkpoint.
  void ask(Host& host, contract::Command command);

  // Between activations: ends the processes of those of a pack's hosts that leave, and takes them out of it.
  void dismiss(Pack& pack, const std::function<bool(const Host*)>& leaves);

  // Makes the calling thread a stand-in for this runner's own, which must be idle.
  void stand_in() const;

  // From any thread.
  unsigned number() const { return number_; }
  void nudge();
  VirtualTime last_activity() const { return last_activity_.load(std::memory_order_relaxed); }
  void note_activity(const Host& host);

 private:
  struct Job {
    Host* host = nullptr;
    std::span<const Delivery> arrivals;  // those not yet staged
    VirtualTime horizon;
    std::vector<Sent> departures;
  };

  void run_wave();
  void lock_packs(std::span<const Activation> batch);
  void split_contended_packs(std::span<const Activation> batch);
  void split(Pack& pack, size_t begin, size_t end);
  bool stage(Job& job);
  void adopt_thread();
  void run_to_pauses(contract::Command command);
  bool await_pause(Host& host);
  bool await_doorbell();

  Context& context_;
  std::span<const std::unique_ptr<Host>> hosts_;
  unsigned number_;  // and its doorbell
  Staging staging_;
  std::optional<int> core_;       // where the thread last ran, or Pack::kAnyCore if it is not pinned
  std::vector<Job> jobs_;         // reused, with the room in their lists
  std::vector<Job*> unfinished_;  // with more to stage
  std::vector<Job*> running_;
  std::vector<Host*> woken_;
  std::vector<Pack*> packs_;
  std::vector<std::unique_lock<std::mutex>> locks_;
  std::atomic<bool> waiting_ = false;
  std::atomic<bool> nudged_ = false;
  std::atomic<VirtualTime> last_activity_ = kTimeZero;
};

}  // namespace slowlight::supervisor
