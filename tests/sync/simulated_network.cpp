#include "sync/simulated_network.hpp"

#include <algorithm>
#include <set>
#include <thread>

#include "base/time.hpp"
#include "transport/long_wait.hpp"

namespace slowlight {
namespace {

constexpr size_t kSegmentBytes = 16 << 10;
constexpr auto kLatencyMax = 200us, kResendAfter = 1000us, kOutageMax = 20'000us;
constexpr auto kDeadlockAfter = 10s;  // without a frame being read anywhere

// Unwinds the other machines after a failure.
struct Stopped {};

// Of the simulation that this thread belongs to, if any.
thread_local transport::WallClock::time_point* simulated_now = nullptr;

}  // namespace

// The linker sends every steady_clock::now() here (CMakeLists.txt), so that the engine's and the pacer's
// choices follow from the seed too. Each reading stands for a microsecond of work.
transport::WallClock::time_point real_now() asm("__real__ZNSt6chrono3_V212steady_clock3nowEv");
transport::WallClock::time_point wrapped_now() asm("__wrap__ZNSt6chrono3_V212steady_clock3nowEv");
[[gnu::used]] transport::WallClock::time_point wrapped_now() {
  return simulated_now != nullptr ? *simulated_now += 1us : real_now();
}

class SimulatedNetwork::Machine final : public transport::Carrier {
 public:
  Machine(SimulatedNetwork& network, PartitionId self, uint32_t machines)
      : paths(self, machines, network.datagram_room_bytes_,
              {std::bind_front(&Machine::send_by_stream, this),
               std::bind_front(&SimulatedNetwork::send_datagrams, &network, self),
               [&network](PartitionId) { return network.datagram_bytes_; },
               std::bind_front(&Machine::deliver, this)}),
        network_(network),
        self_(self) {}

  // It reads meanwhile what those send that are quicker.
  void connect(std::span<const PartitionId> /*peers*/) override {
    sleep_until(network_.now_ + network_.up_to(20ms));
  }

  // So that large frames are relayed too.
  bool has_found(PartitionId peer) override { return (self_ + peer) % 2 == 0 || sought_.contains(peer); }
  void seek(PartitionId peer) override { sought_.insert(peer); }

  void send(PartitionId to, transport::Frame frame) override {
    network_.record_.datagram_frames += paths.send(to, std::move(frame), unsent_bytes(to) > 0);
  }

  void miss(PartitionId peer, PartitionId third) override {
    ++network_.record_.missed_frames;
    paths.miss(peer, third);
  }

  void keeps_polling(bool does) override {
    if (does || network_.bug_ != Bug::kRestsWithDatagramsUnacknowledged) paths.keeps_polling(does);
  }

  void deliver(PartitionId from, ByteView content) {
    uint64_t& transcript = network_.record_.transcript;
    transcript =
        mix(mix(transcript, network_.now_.time_since_epoch().count()), std::hash<ByteView>()(content));
    network_.last_delivery_ = network_.now_;
    on_frame(from, content);
  }

  void send_by_stream(PartitionId to, transport::Frame frame) {
    Connection& connection = network_.connections_[self_][to];
    size_t left = frame.bytes.size();
    if (left > transport::Frame::kBytesMax) throw BrokenPromise("a frame is too long");
    connection.unsent_bytes += left;
    for (; left > kSegmentBytes; left -= kSegmentBytes) connection.unsent.push_back({kSegmentBytes});
    connection.unsent.push_back({left, std::move(frame.bytes), frame.prompt});
    network_.fill(self_, to);
  }

  size_t unsent_bytes(PartitionId to) const override { return network_.connections_[self_][to].unsent_bytes; }

  bool has_sent_prompt_frames() const override {
    return network_.bug_ == Bug::kRoundEndsWithItsMessageUnsent ||
           std::ranges::none_of(network_.connections_[self_], [](const Connection& connection) {
             return std::ranges::any_of(connection.unsent, &Segment::prompt);
           });
  }

  void poll() override { sleep_until(network_.now_ + network_.up_to(20us)); }

  void wait_until(const std::function<bool()>& done, transport::Wait /*how*/) override {
    const Time start = network_.now_;
    transport::LongWait long_wait({});
    for (transport::WallClock::duration alarm{}; !done(); wait()) {
      watch_for_deadlock(start);
      long_wait.tend(network_.now_ - start, paths);
      if (std::exchange(alarm, long_wait.due()) != long_wait.due()) network_.wake(self_, start + alarm);
    }
  }

  void idle_until(const std::function<bool()>& done) override {
    if (network_.bug_ == Bug::kRoundEndsWithItsMessageUnsent || network_.bug_ == Bug::kRestsWithoutReading)
      return;
    const Time start = network_.now_;
    for (Time alarm = start; !done(); wait()) {
      watch_for_deadlock(start);
      if (network_.now_ >= alarm) network_.wake(self_, alarm = network_.now_ + 1ms);
    }
  }

  void sleep_until(Time time) override {
    network_.wake(self_, time);
    do {
      wait();
    } while (network_.now_ < time);
  }

  transport::DualPath paths;
  std::deque<Bytes> datagrams;  // that have come
  std::condition_variable_any has_turn;
  Time paused_until;
  bool finished = false;

 private:
  void watch_for_deadlock(Time start) const {
    if (network_.now_ - std::max(start, network_.last_delivery_) > kDeadlockAfter)
      throw BrokenPromise("deadlock");
  }

  void wait() {
    if (network_.random_.below(300) == 0) {
      ++network_.record_.pauses;
      paused_until = network_.now_ + network_.up_to(kOutageMax);
    }
    network_.pass_turn();
    network_.await_turn(self_);
    for (PartitionId peer = 0; peer < network_.machines_.size(); ++peer) {
      network_.read(peer, self_);
      network_.fill(self_, peer);
    }
    for (Bytes& datagram : std::exchange(datagrams, {})) paths.on_datagram(datagram, [](PartitionId) {});
  }

  SimulatedNetwork& network_;
  PartitionId self_;
  std::set<PartitionId> sought_;
};

SimulatedNetwork::SimulatedNetwork(uint32_t machines, uint64_t seed, Bug bug)
    : random_(seed),
      bug_(bug),
      connection_bytes_(kSegmentBytes << random_.below(6)),
      bytes_per_us_(100 << random_.below(8)),
      loss_percent_(random_.below(3) * 5),
      datagram_room_bytes_(random_.below(4) == 0 || bug == Bug::kFramesOvertake ? 0
                                                                                : 8000 << random_.below(8)),
      datagram_bytes_(200 << random_.below(7)),
      connections_(machines, std::vector<Connection>(machines)) {
  if (Random other(mix(seed, 1)); other.below(3) == 0) {
    filter_.bytes_max = other.below(2) * datagram_bytes_ / 2;
    filter_.from = other.below(2) * other.below(2000);
    filter_.lasts = std::chrono::milliseconds(100 << other.below(10));
  }
  if (Random(mix(seed, 2)).below(3) == 0) connection_bytes_ = 0;
  for (PartitionId id = 0; id < machines; ++id)
    machines_.push_back(std::make_unique<Machine>(*this, id, machines));
}

SimulatedNetwork::~SimulatedNetwork() = default;

transport::Carrier& SimulatedNetwork::carrier(PartitionId machine) { return *machines_[machine]; }

std::chrono::microseconds SimulatedNetwork::up_to(std::chrono::microseconds most) {
  return std::chrono::microseconds(random_.below(most.count()));
}

void SimulatedNetwork::fill(PartitionId from, PartitionId to) {
  Connection& connection = connections_[from][to];
  for (; !connection.unsent.empty(); connection.unsent.pop_front()) {
    Segment& segment = connection.unsent.front();
    if (connection.taken_bytes > 0 && connection.taken_bytes + segment.bytes > connection_bytes_) {
      ++record_.full_connections;
      return;
    }
    if (random_.below(20) == 0) return wake(from, now_ + up_to(kResendAfter));  // no room just now
    connection.unsent_bytes -= segment.bytes;
    connection.taken_bytes += segment.bytes;
    transmit(from, to, connection.next_sent++, std::move(segment));
  }
}

// The kernel's work, which needs no poll. Each loss puts the arrival off by a timeout, which doubles.
void SimulatedNetwork::transmit(PartitionId from, PartitionId to, uint64_t number, Segment segment) {
  Connection& connection = connections_[from][to];
  if (random_.below(500) == 0) connection.cut_until = now_ + up_to(kOutageMax);
  Time sent = connection.free_at = std::max(connection.free_at, now_) + segment.bytes / bytes_per_us_ * 1us;
  for (auto timeout = kResendAfter; sent < connection.cut_until || random_.below(100) < loss_percent_;
       timeout *= 2) {
    ++record_.losses;
    sent += timeout;
  }
  events_.emplace(sent + up_to(kLatencyMax),
                  [this, &connection, to, number, segment = std::move(segment)]() mutable {
                    record_.overtakings += connection.arrived.upper_bound(number) != connection.arrived.end();
                    connection.arrived.emplace(number, std::move(segment));
                    wake(to, now_);
                  });
}

void SimulatedNetwork::send_datagrams(PartitionId from, PartitionId to, std::span<const Bytes> datagrams) {
  Connection& connection = connections_[from][to];
  if (random_.below(500) == 0) connection.cut_until = now_ + up_to(kOutageMax);
  const Time arrival = now_ + up_to(kLatencyMax);
  if (filter_.from-- == 0) filter_.until = now_ + filter_.lasts;
  for (Bytes datagram : datagrams) {
    if ((now_ < filter_.until && datagram.size() > filter_.bytes_max) || now_ < connection.cut_until ||
        random_.below(100) < loss_percent_) {
      ++record_.datagram_losses;
      continue;
    }
    if (random_.below(200) == 0) datagram[random_.below(datagram.size())] ^= 1;
    for (int copies = random_.below(50) == 0 ? 2 : 1; copies > 0; --copies) {
      events_.emplace(arrival + (random_.below(20) == 0 ? up_to(10 * kLatencyMax) : 0us),
                      [this, to, datagram] {
                        machines_[to]->datagrams.push_back(datagram);
                        wake(to, now_);
                      });
    }
  }
}

void SimulatedNetwork::read(PartitionId from, PartitionId to) {
  Connection& connection = connections_[from][to];
  while (!connection.arrived.empty() &&
         (connection.arrived.begin()->first == connection.next_read || bug_ == Bug::kFramesOvertake)) {
    const Segment segment = std::move(connection.arrived.extract(connection.arrived.begin()).mapped());
    ++connection.next_read;
    connection.taken_bytes -= segment.bytes;
    if (!connection.unsent.empty()) wake(from, now_ + up_to(kLatencyMax));
    if (segment.frame.empty()) continue;
    if (bug_ == Bug::kFramesOvertake) {
      machines_[to]->deliver(from, ByteView(segment.frame).substr(transport::Frame::kRoomBytes));
    } else {
      machines_[to]->paths.on_stream_frame(from,
                                           ByteView(segment.frame).substr(transport::Channel::kHeaderBytes));
    }
  }
}

void SimulatedNetwork::wake(PartitionId machine, Time time) {
  events_.emplace(time, [this, machine] {
    if (machines_[machine]->finished) return;
    if (machines_[machine]->paused_until > now_) return wake(machine, machines_[machine]->paused_until);
    turn_ = machine;
  });
}

// Lets time pass until some machine has something to look at.
void SimulatedNetwork::pass_turn() {
  check_();
  for (turn_.reset(); !turn_ && !events_.empty();) {
    const auto event = events_.extract(events_.begin());
    now_ = std::max(now_, event.key());
    event.mapped()();
  }
  if (turn_) return machines_[*turn_]->has_turn.notify_one();
  if (!std::ranges::all_of(machines_, &Machine::finished)) throw BrokenPromise("deadlock");
}

void SimulatedNetwork::await_turn(PartitionId machine) {
  machines_[machine]->has_turn.wait(mutex_, [&] { return failure_ || turn_ == machine; });
  if (failure_) throw Stopped();
}

void SimulatedNetwork::run(const std::function<void(PartitionId)>& job, const std::function<void()>& check) {
  check_ = check;
  for (PartitionId id = 0; id < machines_.size(); ++id) {
    machines_[id]->finished = false;
    wake(id, now_ + up_to(kLatencyMax));
  }
  pass_turn();
  std::vector<std::jthread> threads;
  for (PartitionId id = 0; id < machines_.size(); ++id) {
    threads.emplace_back([this, id, &job] {
      const std::lock_guard lock(mutex_);
      simulated_now = &now_;
      try {
        await_turn(id);
        job(id);
        machines_[id]->finished = true;
        pass_turn();
      } catch (...) {
        if (!failure_) failure_ = std::current_exception();
        for (const auto& machine : machines_) machine->has_turn.notify_one();
      }
    });
  }
  threads.clear();
  if (failure_) std::rethrow_exception(failure_);
}

}  // namespace slowlight
