// Real NICs between stand-ins: hosts that follow a script, and a network with seeded faults.
#pragma once

#include <deque>

#include "base/addresses.hpp"
#include "base/random.hpp"
#include "rdma/host_nics.hpp"

namespace slowlight::rdma {

extern "C" const nic_transport hpcc_transport, swift_transport, nscc_transport;

struct Conditions {
  const nic_transport* transport = nullptr;  // DCQCN
  Parameters parameters;
  uint32_t hosts = 2, nics = 1;
  uint64_t seed = 1;
  uint32_t loss_permille = 0, trim_permille = 0;  // half of the trimmed are returned
  Period marking{kNever, kNever};
  Duration jitter{};
  Period outage{kNever, kNever};  // of all that host 1 sends

  // These must change no result.
  uint64_t horizon_seed = 0;
  bool takes_shortcuts = true;
  bool restores = false;  // the NICs from a checkpoint, now and then
};

class Testbed;

// Its memory is registered under kKey, from address 0 on, at every NIC.
class ScriptedHost final : private Observer {
 public:
  static constexpr uint32_t kKey = 0x100, kMemoryBytes = 8 << 20;

  struct Departure {
    VirtualTime start;
    Bytes packet;
  };

  ScriptedHost(Testbed& bed, HostId id);

  void at(Duration time, std::function<void()> action) {
    script_.emplace(kTimeZero + time, std::move(action));
  }

  // These four are for actions.
  template <class T>
  void command(T fields, ByteView more = {}, uint8_t nic = 0) {
    static_cast<Record&>(fields) = {now_, static_cast<uint32_t>(sizeof fields + more.size()), T::kKind, nic};
    commands_.append(reinterpret_cast<const char*>(&fields), sizeof fields).append(more);
    commands_.resize((commands_.size() + 7) / 8 * 8);
  }
  void post(const PostSend& request, const std::vector<Piece>& pieces, uint8_t nic = 0);
  void post(const PostReceive& receive, const std::vector<Piece>& pieces, uint8_t nic = 0);
  void write(const Piece& to, char byte);

  void fill(uint64_t seed);

  Bytes memory = Bytes(kMemoryBytes, '\0');
  uint32_t sealed_bytes = 0;  // at its end, which are zeros until something writes there
  Watch watch;
  Period flooding{kNever, kNever};  // its sockets send full packets at priority 0 whenever they may
  std::vector<Completion> completions;
  std::vector<Notice> notices;
  std::vector<Bytes> manager_datagrams;
  std::vector<Departure> departures;
  std::vector<DropReason> drops;
  std::vector<std::pair<std::string, double>> series;
  uint64_t goodput = 0, turns = 0, placements = 0, fetches = 0, brief_departures = 0;
  std::unique_ptr<HostNics> nics;

 private:
  friend class Testbed;

  void run(VirtualTime horizon);
  void take_turn(VirtualTime horizon);
  void handle(const Record& event);
  template <class T>
  void give(const Piece& piece, uint8_t nic);
  void unseal(const Piece& written);
  void depart(const rdma::Departure& packet);
  void make_nics();
  VirtualTime next_packet() const;
  VirtualTime next_action() const { return script_.empty() ? kNever : script_.begin()->first; }

  void drop(const Arrival&, DropReason reason) override { drops.push_back(reason); }
  void count_goodput(const Arrival&, uint32_t bytes, bool) override { goodput += bytes; }
  void log(VirtualTime, uint8_t, std::string_view name, double value) override {
    series.emplace_back(name, value);
  }

  Testbed& bed_;
  HostId id_;
  VirtualTime now_;
  bool is_paused_ = false, has_unsealed_ = false;
  Bytes commands_;
  std::multimap<VirtualTime, std::function<void()>> script_;
  std::multimap<VirtualTime, std::pair<Arrival, Frames::Handle>> inbound_;
};

class Testbed {
 public:
  static constexpr Rate kRate{400'000'000'000};
  static constexpr Duration kLatency = 3us, kBusDelay = 500ns;
  static constexpr uint32_t kPair = 0x20;

  explicit Testbed(Conditions conditions = {});

  ScriptedHost& operator[](size_t host) { return hosts_[host]; }

  // Of a pair that is ready to send to kPair of a NIC.
  static PairSettings settings_towards(NicId peer);

  // Connects kPair of the first two hosts at time zero.
  void connect(const std::function<void(PairSettings&)>& adjust = [](PairSettings&) {});

  void pause(HostId host, Duration time, uint8_t priorities, uint8_t nic = 0);

  // Until nothing is left to do. Returns the last horizon.
  VirtualTime run(Duration limit = 10s);

  // Of all that hosts and network have seen.
  uint64_t digest() const;

 private:
  friend class ScriptedHost;

  Conditions conditions_;
  Common common_;
  std::deque<ScriptedHost> hosts_;
  Bytes list_ = Bytes(Events::kListBytesMax, '\0');
};

inline PostSend request(Verb verb, uint64_t remote_address = 0, uint8_t flags = PostSend::kSignaled) {
  return {.remote_address = remote_address,
          .pair = Testbed::kPair,
          .remote_key = ScriptedHost::kKey,
          .verb = verb,
          .flags = flags};
}

inline std::vector<Piece> at(uint64_t address, uint32_t bytes) {
  return {{address, bytes, ScriptedHost::kKey}};
}

std::vector<Status> statuses_of(const ScriptedHost& host);

}  // namespace slowlight::rdma
