// Keeps one process running for each recipe, and leaves none behind.
//
// Each runs in a session of its own, so that Ctrl-C reaches only the coordinator, and is killed by the kernel
// if the coordinator is. This process adopts and reaps the guests of a worker that dies.
#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <optional>
#include <set>

#include "cluster/launch/recipes.hpp"

namespace slowlight {

// To be used from the main thread only: the kernel ties a child to the thread that made it.
class Launcher {
 public:
  Launcher(asio::io_context& io, std::vector<Recipe> recipes);
  Launcher(const Launcher&) = delete;

  // Kills whatever is left, and waits for it.
  ~Launcher();

  // Starts what is not running, after a pause that grows while it keeps failing.
  void tick();
  void kill_all();
  void stop_restarting() { restarts_ = false; }

  // Of the workers that come from one start. One that has said why it leaves is not cut off.
  void on_joined(uint64_t family);
  void on_left(uint64_t family, bool may_be_cut_off);
  // Before the first: one that an earlier coordinator has started stays, unless it has been replaced.
  void adopt(const std::string& machine, uint64_t family);
  void note_standby(bool is_here);
  // Its ssh has ended, so it dies as soon as its machine hears of that, and another has been started.
  bool is_orphan(uint64_t family) const { return ended_.contains(family); }

  // A line for each worker that has failed at once, several times in a row, or has said that it cannot start.
  std::vector<std::string> hopeless(Recipe::Kind kind = Recipe::Kind::kWorker) const;

  // A line for each worker, started by ssh that long ago or longer, whose machine has not joined.
  std::vector<std::string> missing(const std::set<std::string>& joined, WallDuration patience) const;

  // Ends those that are still being sent the program, and so have nothing to finish.
  void drop_unstarted();

  size_t size() const;  // of Recipe::Kind::kWorker
  size_t running() const;

 private:
  struct Upload {
    size_t sent = 0;
    WallDuration moved{};  // when that last rose
    bool is_over = false;  // a worker has joined, or it has been given up
  };

  struct Child {
    Recipe recipe;
    pid_t pid = 0;
    std::shared_ptr<asio::posix::stream_descriptor> input;
    WallDuration started{};
    WallDuration next_start{};
    uint32_t failures = 0;
    std::string end;  // how it last ended
    std::shared_ptr<Upload> upload;
    uint32_t stalls = 0;  // starts that were ended for standing still, since a worker last joined
    uint64_t family = 0;
    bool is_adopted = false;
    uint32_t joined = 0;               // its workers
    std::optional<WallDuration> left;  // when the last of them did
    pid_t probe = 0;                   // runs beside the logins that follow a stall
    bool was_probe_refused = false;
    bool starts_unshared = false;  // the next time only

    void end_probe();
    bool is_logging_in() const;
    bool is_receiving() const { return pid != 0 && recipe.input && upload->sent < recipe.input->size(); }
    bool stands_still(WallDuration now) const;
  };

  void start(Child& child);
  static void start_probe(Child& child);
  static void note_probe_end(Child& child, int status);
  void reap();
  bool has_only_inherited_children() const;
  static void note_failure(Child& child, std::string end, bool is_final);

  asio::io_context& io_;
  std::vector<Child> children_;
  std::set<uint64_t> ended_;
  std::set<pid_t> sessions_;  // of all that were ever started, and so of their guests
  bool restarts_ = true;
};

}  // namespace slowlight
