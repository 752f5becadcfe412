// The floor under a window: machines that do nothing but exchange bytes over plain sockets, with no cipher,
// no framing and no copies. Run it on each machine:
//
//   bare_exchange MACHINES_FILE RANK CASE...            one IPV4:PORT a line
//
// A case is PROTOCOL:SHAPE:MACHINES:BYTES:WAIT[:WORK_US], and runs for a second on the first MACHINES of the
// file.
//
//   PROTOCOL  tcp, or udp and the size of a datagram, as in udp1472. Losses are repaired only crudely.
//   SHAPE     all (to all), grid2 or grid3 (one hop for each dimension), star, or tree (of three hops)
//   BYTES     what a machine has for all others together. In a grid, bytes that are passed on count again.
//   WAIT      spin or sleep
//   WORK_US   of a usual core, before each exchange; all cores share it (burst.hpp). Such a case runs for 5
//   s.
#include <arpa/inet.h>
#include <fmt/core.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sched.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <map>
#include <numeric>
#include <optional>
#include <set>
#include <span>
#include <sstream>
#include <thread>
#include <vector>

#include "base/error.hpp"
#include "base/fd.hpp"
#include "base/time.hpp"
#include "burst.hpp"

namespace slowlight {
namespace {

using Clock = std::chrono::steady_clock;

struct Step {
  std::vector<int> to, from;
  size_t bytes = 0;  // of each message
};

struct Case {
  std::string protocol, shape, wait;
  int machines = 0;
  size_t bytes = 0;
  int work_us = 0;

  explicit Case(std::string text) {
    std::ranges::replace(text, ':', ' ');
    std::istringstream in(text);
    if (!(in >> protocol >> shape >> machines >> bytes >> wait) || machines < 2)
      throw InputError("a case is PROTOCOL:SHAPE:MACHINES:BYTES:WAIT[:WORK_US]");
    in >> work_us;
  }
};

std::vector<Step> star(int rank, int machines, size_t bytes) {
  if (rank != 0) return {{{0}, {}, bytes}, {{}, {0}, bytes}};
  std::vector<int> others;
  for (int peer = 1; peer < machines; ++peer) others.push_back(peer);
  return {{{}, others, bytes}, {others, {}, bytes}};
}

// Stars, whose centres tell each other in between.
std::vector<Step> tree(int rank, int machines, size_t bytes) {
  const int side = static_cast<int>(std::ceil(std::sqrt(machines))), centre = rank - rank % side;
  if (rank != centre) return {{{centre}, {}, bytes}, {{}, {}, bytes}, {{}, {centre}, bytes}};
  std::vector<int> members, centres;
  for (int peer = 0; peer < machines; ++peer) {
    if (peer != rank && peer - peer % side == centre) members.push_back(peer);
    if (peer != rank && peer % side == 0) centres.push_back(peer);
  }
  return {{{}, members, bytes}, {centres, centres, bytes}, {members, {}, bytes}};
}

std::vector<Step> grid(int rank, int machines, size_t bytes, int dimensions) {
  std::vector<Step> steps(dimensions);
  for (int stride = 1; Step & step : steps) {
    int side = static_cast<int>(std::lround(std::pow(machines / stride, 1.0 / dimensions--)));
    while (machines / stride % side != 0) ++side;
    const int place = rank / stride % side;
    for (int ahead = 1; ahead < side; ++ahead)
      step.to.push_back(rank + ((place + ahead) % side - place) * stride);
    step.from = step.to;
    step.bytes = bytes / (machines - 1) * (machines / side);
    stride *= side;
  }
  return steps;
}

std::vector<Step> steps_of(const Case& test, int rank) {
  constexpr size_t kBytesMin = 8;  // to each machine
  if (rank >= test.machines) return {};
  if (test.shape == "star") return star(rank, test.machines, std::max(test.bytes, kBytesMin));
  if (test.shape == "tree") return tree(rank, test.machines, std::max(test.bytes, kBytesMin));
  return grid(rank, test.machines, std::max(test.bytes, kBytesMin * test.machines),
              test.shape == "all" ? 1 : std::stoi(test.shape.substr(4)));
}

// Only these are connected, since hundreds of machines would take minutes to connect every pair.
std::set<int> peers_of(std::span<char*> cases, int rank, int machines) {
  std::set<int> peers;
  const auto add = [&](const std::vector<Step>& steps) {
    for (const Step& step : steps) peers.insert(step.to.begin(), step.to.end());
  };
  add(star(rank, machines, 0));
  for (const char* text : cases) add(steps_of(Case(text), rank));
  return peers;
}

class Machine {
 public:
  Machine(std::vector<sockaddr_in> addresses, int rank, const std::set<int>& peers);

  // Prints the case's figures on the first machine.
  void run(const std::string& text);

  // Waits for the first `machines`, and gives them the first one's value.
  int agree(int machines, int value = 0);

 private:
  struct Header {
    uint32_t turn;  // counts the steps of all rounds
    uint16_t from, piece;
  };

  void by_tcp(const Step& step);
  void by_udp(const Step& step);
  void send_datagrams(const Step& step, uint32_t turn);
  void idle(std::span<pollfd> sockets) const;
  size_t pieces(const Step& step) const { return (step.bytes + datagram_bytes_ - 1) / datagram_bytes_; }

  std::vector<sockaddr_in> addresses_;
  int rank_;
  std::vector<Fd> streams_;
  Fd datagrams_;
  std::vector<char> buffer_ = std::vector<char>(64 << 20, 1);

  bool spins_ = false;
  size_t datagram_bytes_ = 0;
  uint32_t turn_ = 0;
  std::map<uint32_t, std::set<uint32_t>> heard_;  // by turn
  std::map<uint32_t, Step> recent_;               // likewise
};

Fd open_socket(int type) {
  Fd fd(or_throw(socket(AF_INET, type, 0), "make a socket"));
  const int on = 1, buffer_bytes = 16 << 20;
  setsockopt(fd.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  if (type == SOCK_STREAM) setsockopt(fd.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  if (type == SOCK_DGRAM)
    setsockopt(fd.get(), SOL_SOCKET, SO_RCVBUFFORCE, &buffer_bytes, sizeof buffer_bytes);
  return fd;
}

Machine::Machine(std::vector<sockaddr_in> addresses, int rank, const std::set<int>& peers)
    : addresses_(std::move(addresses)),
      rank_(rank),
      streams_(addresses_.size()),
      datagrams_(open_socket(SOCK_DGRAM)) {
  const auto address = [&](int of) { return reinterpret_cast<const sockaddr*>(&addresses_.at(of)); };
  const Fd listener = open_socket(SOCK_STREAM);
  or_throw(bind(datagrams_.get(), address(rank), sizeof(sockaddr_in)), "bind");
  or_throw(bind(listener.get(), address(rank), sizeof(sockaddr_in)), "bind");
  or_throw(listen(listener.get(), SOMAXCONN), "listen");
  const auto give_up_at = Clock::now() + 120s;
  const std::vector<int> lower(peers.begin(), peers.lower_bound(rank));
  for (const int peer : lower) {
    while (connect((streams_[peer] = open_socket(SOCK_STREAM)).get(), address(peer), sizeof(sockaddr_in)) !=
           0) {
      if (Clock::now() > give_up_at) throw Error("machine {} does not answer", peer);
      std::this_thread::sleep_for(50ms);
    }
    or_throw(send(streams_[peer].get(), &rank, sizeof rank, 0), "greet");
  }
  for (size_t left = peers.size() - lower.size(); left > 0; --left) {
    Fd stream(or_throw(accept(listener.get(), nullptr, nullptr), "accept"));
    int peer = 0;
    or_throw(recv(stream.get(), &peer, sizeof peer, MSG_WAITALL), "hear a greeting");
    streams_.at(peer) = std::move(stream);
  }
}

int Machine::agree(int machines, int value) {
  for (const Step& step : star(rank_, machines, 0)) {
    int heard = 0;
    for (const int peer : step.to) or_throw(send(streams_[peer].get(), &value, sizeof value, 0), "send");
    for (const int peer : step.from) {
      if (recv(streams_[peer].get(), &heard, sizeof heard, MSG_WAITALL) != sizeof heard)
        throw Error("machine {} has gone", peer);
      if (peer == 0) value = heard;
    }
  }
  return value;
}

void Machine::idle(std::span<pollfd> sockets) const {
  constexpr int kSleepMs = 10;
  if (poll(sockets.data(), sockets.size(), spins_ ? 0 : kSleepMs) == 0) sched_yield();
}

void Machine::by_tcp(const Step& step) {
  std::vector<pollfd> jobs;
  for (const int peer : step.to) jobs.push_back({streams_[peer].get(), POLLOUT, POLLOUT});
  for (const int peer : step.from) jobs.push_back({streams_[peer].get(), POLLIN, 0});
  std::vector<size_t> left(jobs.size(), step.bytes);
  for (size_t open = jobs.size();; idle(jobs)) {
    for (size_t i = 0; i < jobs.size(); ++i) {
      if (jobs[i].revents == 0) continue;
      const ssize_t moved = jobs[i].events == POLLOUT
                                ? send(jobs[i].fd, buffer_.data(), left[i], MSG_DONTWAIT)
                                : recv(jobs[i].fd, buffer_.data(), left[i], MSG_DONTWAIT);
      if (moved == 0 || (moved < 0 && errno != EAGAIN)) throw Error("a machine has gone");
      if (moved < 0 || (left[i] -= moved) > 0) continue;
      jobs[i].fd = -1;
      --open;
    }
    if (open == 0) return;
  }
}

void Machine::send_datagrams(const Step& step, uint32_t turn) {
  for (const int peer : step.to) {
    for (size_t piece = 0; piece < pieces(step); ++piece) {
      new (buffer_.data()) Header{turn, static_cast<uint16_t>(rank_), static_cast<uint16_t>(piece)};
      sendto(datagrams_.get(), buffer_.data(),
             std::clamp(step.bytes - piece * datagram_bytes_, sizeof(Header), datagram_bytes_), 0,
             reinterpret_cast<const sockaddr*>(&addresses_[peer]), sizeof(sockaddr_in));
    }
  }
}

// After a long silence it sends again all that a peer may still lack.
void Machine::by_udp(const Step& step) {
  constexpr uint32_t kTurnsKept = 6;
  constexpr auto kSilence = 30ms;
  recent_[++turn_] = step;
  recent_.erase(turn_ - kTurnsKept);
  send_datagrams(step, turn_);
  pollfd socket{datagrams_.get(), POLLIN, 0};
  for (auto heard_at = Clock::now(); heard_[turn_].size() < step.from.size() * pieces(step);) {
    if (recv(socket.fd, buffer_.data(), buffer_.size(), MSG_DONTWAIT) > 0) {
      const Header header = *reinterpret_cast<const Header*>(buffer_.data());
      if (header.turn >= turn_ && heard_[header.turn].insert(header.from << 16 | header.piece).second)
        heard_at = Clock::now();
    } else if (Clock::now() - heard_at > kSilence) {
      for (const auto& [turn, earlier] : recent_) send_datagrams(earlier, turn);
      heard_at = Clock::now();
    } else {
      idle({&socket, 1});
    }
  }
  heard_.erase(turn_);
}

void Machine::run(const std::string& text) {
  const Case test(text);
  turn_ = agree(static_cast<int>(addresses_.size()), static_cast<int>(turn_));
  recent_.clear();
  if (rank_ >= test.machines) return;
  spins_ = test.wait == "spin";
  datagram_bytes_ = test.protocol == "tcp" ? 0 : std::stoul(test.protocol.substr(3));
  const std::vector<Step> steps = steps_of(test, rank_);
  std::optional<Burst> burst;
  if (test.work_us > 0) burst.emplace(spins_);
  std::vector<double> took_us;
  const auto time_rounds = [&](int rounds) {
    took_us.clear();
    for (int round = 0; round < rounds; ++round) {
      const auto start = Clock::now();
      if (burst) burst->run(test.work_us);
      for (const Step& step : steps) datagram_bytes_ > 0 ? by_udp(step) : by_tcp(step);
      took_us.push_back((Clock::now() - start) / 1.0us);
    }
    std::ranges::sort(took_us);
    return std::reduce(took_us.begin(), took_us.end()) / rounds;
  };
  constexpr int kTrialRounds = 20;
  time_rounds(kTrialRounds);
  const int rounds = static_cast<int>((burst ? 5e6 : 1e6) / time_rounds(kTrialRounds));
  const double mean_us = time_rounds(agree(test.machines, std::max(kTrialRounds, rounds)));
  if (rank_ != 0) return;
  fmt::print("{:<36} mean {:6.0f} us, median {:6.0f}, 99th percentile {:6.0f}\n", text, mean_us,
             took_us[took_us.size() / 2], took_us[took_us.size() * 99 / 100]);
  std::fflush(stdout);
}

}  // namespace
}  // namespace slowlight

int main(int argc, char** argv) try {
  using namespace slowlight;
  if (argc < 4) throw InputError("usage: bare_exchange MACHINES_FILE RANK CASE...");
  std::vector<sockaddr_in> addresses;
  std::ifstream list(argv[1]);
  for (std::string host, port; std::getline(list, host, ':') && std::getline(list, port);)
    addresses.push_back({AF_INET, htons(std::stoi(port)), {inet_addr(host.c_str())}});
  const int rank = std::stoi(argv[2]);
  const std::span cases(argv + 3, argv + argc);
  Machine machine(addresses, rank, peers_of(cases, rank, static_cast<int>(addresses.size())));
  for (const char* text : cases) machine.run(text);
  machine.agree(static_cast<int>(addresses.size()));
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
