// Makes workers on this machine behave like virtual machines that lie far apart: packets are delayed, each
// takes time at both ends, and some machines keep losing their cores. It needs root, or `unshare -r`.
//
//   far_machines build/slowlight 16 --slow 4 -- bench/scaling.py causal -- --listen 0.0.0.0:7000 --workers 16
//
// Each machine is a network namespace with a tunnel to this program, and no other way out. The command runs
// on the first, and a worker on each of the others joins its port 7000, again and again until it has ended.
// The defaults are those of journal/sixty-four-machines.md.
#include <fcntl.h>
#include <fmt/core.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <netinet/ip.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <csignal>
#include <filesystem>
#include <map>
#include <random>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/fd.hpp"
#include "base/time.hpp"

namespace slowlight {
namespace {

using Clock = std::chrono::steady_clock;

struct Options {
  std::string program;
  unsigned workers = 0, threads = 1, mtu = 60'000, slow = 0;
  double delay_us = 1000, frame_us = 100, kilobyte_us = 4;
  double slowness = 5, slice_ms = 3, drift_s = 0;
  std::vector<std::string> command;
};

Clock::duration micros(double us) { return std::chrono::duration_cast<Clock::duration>(us * 1.0us); }

struct Machine {
  Fd tunnel, space;
  pid_t pid = 0;
  Clock::time_point free_at;  // of its tunnel, which handles one packet at a time
  bool is_stopped = false;
  Clock::time_point changes_at;
};

// Leaves this process in the machine's namespace.
Machine make_machine(size_t index, unsigned mtu) {
  or_throw(unshare(CLONE_NEWNET), "make a network namespace");
  Machine machine{Fd(or_throw(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), "open /dev/net/tun")),
                  Fd(or_throw(open("/proc/self/ns/net", O_RDONLY | O_CLOEXEC), "open the namespace"))};
  ifreq request{{"far"}, {.ifru_flags = IFF_TUN | IFF_NO_PI}};
  or_throw(ioctl(machine.tunnel.get(), TUNSETIFF, &request), "make a tunnel");
  const std::string setup = fmt::format(
      "ip link set lo up && ip address add 192.168.0.{}/24 dev far && ip link set far mtu {} qlen 9999 up",
      index + 1, mtu);
  if (std::system(setup.c_str()) != 0) throw Error("could not set up machine {}", index);
  return machine;
}

class Cluster {
 public:
  explicit Cluster(Options options) : options_(std::move(options)) {
    for (size_t index = 0; index <= options_.workers; ++index)
      tunnels_.push_back({machines_.emplace_back(make_machine(index, options_.mtu)).tunnel.get(), POLLIN});
  }

  ~Cluster() {
    for (const Machine& machine : machines_) {
      if (machine.pid > 0 && kill(machine.pid, SIGKILL) == 0) waitpid(machine.pid, nullptr, 0);
    }
    std::error_code ignored;
    std::filesystem::remove_all(state_, ignored);
  }

  // Returns the command's status.
  int run() {
    for (size_t index = 0; index < machines_.size(); ++index) start(index);
    for (int status = 0;; carry()) {
      const pid_t ended = waitpid(-1, &status, WNOHANG);
      const auto machine = std::ranges::find(machines_, ended, &Machine::pid);
      if (machine == machines_.end()) continue;
      machine->pid = 0;
      if (machine == machines_.begin()) return WIFEXITED(status) ? WEXITSTATUS(status) : 1;
      start(machine - machines_.begin());
    }
  }

 private:
  struct Packet {
    Bytes bytes;
    size_t to;
    bool has_arrived = false;
  };

  void start(size_t index) {
    if ((machines_[index].pid = or_throw(fork(), "fork")) != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    std::vector<std::string> words = options_.command;
    if (index > 0) {
      words = {options_.program, "worker", "--join=192.168.0.1:7000",
               fmt::format("--threads={}", options_.threads),
               fmt::format("--state={}/{}", state_.string(), index)};
      dup2(open("/dev/null", O_WRONLY | O_CLOEXEC), STDERR_FILENO);
    }
    std::vector<char*> arguments(words.size() + 1);
    std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
    if (setns(machines_[index].space.get(), CLONE_NEWNET) == 0) execvp(arguments[0], arguments.data());
    std::perror(arguments[0]);
    _exit(127);
  }

  // The slow machines are spread evenly, and all move on by one as they drift.
  bool is_slow(size_t index, Clock::time_point now) const {
    const size_t moves = options_.drift_s > 0 ? (now - start_) / micros(options_.drift_s * 1e6) : 0;
    return index > 0 && (index + moves) * options_.slow % options_.workers < options_.slow;
  }

  void steal(size_t index, Clock::time_point now) {
    Machine& machine = machines_[index];
    if (now < machine.changes_at || (!machine.is_stopped && !is_slow(index, now))) return;
    machine.is_stopped = !machine.is_stopped;
    kill(machine.pid, machine.is_stopped ? SIGSTOP : SIGCONT);
    const double mean_us = 1e3 * options_.slice_ms * (machine.is_stopped ? options_.slowness - 1 : 1);
    const Clock::duration length = micros(mean_us * std::exponential_distribution()(random_));
    machine.changes_at = now + length;
    if (machine.is_stopped) machine.free_at = std::max(machine.free_at, now) + length;
  }

  // When the machine's tunnel will have handled the packet.
  Clock::time_point handle(Machine& machine, size_t bytes, Clock::time_point now) const {
    const Clock::duration cost = micros(options_.frame_us + options_.kilobyte_us * 1e-3 * bytes);
    return machine.free_at = std::max(machine.free_at, now) + cost;
  }

  void take_packets(Machine& from, Clock::time_point now) {
    for (ssize_t bytes = 0; (bytes = read(from.tunnel.get(), buffer_.data(), buffer_.size())) > 0;) {
      const auto& header = *reinterpret_cast<const iphdr*>(buffer_.data());
      const size_t to = (ntohl(header.daddr) & 0xff) - 1;
      if (header.version != 4 || to >= machines_.size()) continue;
      under_way_.emplace(handle(from, bytes, now) + micros(options_.delay_us),
                         Packet{buffer_.substr(0, bytes), to});
    }
  }

  void carry() {
    const Clock::time_point now = Clock::now();
    Clock::time_point next = now + 10ms;
    for (size_t index = 0; index < machines_.size(); ++index) {
      if (tunnels_[index].revents != 0) take_packets(machines_[index], now);
      steal(index, now);
      if (machines_[index].changes_at > now) next = std::min(next, machines_[index].changes_at);
    }
    while (!under_way_.empty() && under_way_.begin()->first <= now) {
      auto entry = under_way_.extract(under_way_.begin());
      Packet& packet = entry.mapped();
      if (std::exchange(packet.has_arrived, true)) {
        std::ignore = write(machines_[packet.to].tunnel.get(), packet.bytes.data(), packet.bytes.size());
      } else {
        entry.key() = handle(machines_[packet.to], packet.bytes.size(), entry.key());
        under_way_.insert(std::move(entry));
      }
    }
    if (!under_way_.empty()) next = std::min(next, under_way_.begin()->first);
    const timespec timeout{0, std::max(next - Clock::now(), Clock::duration()).count()};
    ppoll(tunnels_.data(), tunnels_.size(), &timeout, nullptr);
  }

  const Options options_;
  const Clock::time_point start_ = Clock::now();
  const std::filesystem::path state_ =
      std::filesystem::temp_directory_path() / fmt::format("far-machines-{}", getpid());
  std::vector<Machine> machines_;
  std::vector<pollfd> tunnels_;
  std::multimap<Clock::time_point, Packet> under_way_;
  Bytes buffer_ = Bytes(64 << 10, '\0');
  std::mt19937_64 random_{std::random_device()()};
};

}  // namespace
}  // namespace slowlight

int main(int argc, char** argv) try {
  slowlight::Options options;
  CLI::App app("Runs a command beside workers that are far apart, and some of which are slow");
  app.option_defaults()->always_capture_default();
  app.add_option("program", options.program, "The workers' slowlight")->required()->check(CLI::ExistingFile);
  app.add_option("workers", options.workers, "How many")->required()->check(CLI::Range(1, 250));
  app.add_option("command", options.command, "Coordinates, on port 7000")->required();
  app.add_option("--threads", options.threads, "Of each worker");
  app.add_option("--mtu", options.mtu)->check(CLI::Range(576, 65'000));
  app.add_option("--delay-us", options.delay_us, "One way");
  app.add_option("--frame-us", options.frame_us, "For a packet, at each end");
  app.add_option("--kilobyte-us", options.kilobyte_us, "For its bytes, likewise");
  app.add_option("--slow", options.slow, "So many workers keep losing their cores, and their tunnels too");
  app.add_option("--slowness", options.slowness, "They run for one part in so many");
  app.add_option("--slice-ms", options.slice_ms, "And for about so long at a time");
  app.add_option("--drift-s", options.drift_s, "Others are the slow ones after so long; zero for never");
  CLI11_PARSE(app, argc, argv);
  std::random_device random;
  setenv("SLOWLIGHT_TOKEN", fmt::format("{:08x}{:08x}{:08x}", random(), random(), random()).c_str(), 1);
  prctl(PR_SET_TIMERSLACK, 5000);
  return slowlight::Cluster(std::move(options)).run();
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
