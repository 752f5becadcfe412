// What a worker's port serves to those who hold the token: links of the data plane, and its state folder, to
// read. Peers read checkpoints from it, and a coordinator that has lost its output folder reads everything.
#pragma once

#include <asio/io_context.hpp>
#include <atomic>
#include <cereal/types/variant.hpp>
#include <deque>
#include <variant>

#include "cluster/protocol/run_services.hpp"
#include "cluster/store/disk.hpp"
#include "cluster/store/manifest.hpp"
#include "transport/connection.hpp"

namespace slowlight {

namespace request {

// Answered with an empty message, after which the connection is the mesh's. Otherwise it is closed.
struct Link {
  Incarnation incarnation;
  PartitionId from = 0;
  PartitionId to = 0;
  void serialize(auto& archive) { archive(incarnation, from, to); }
};

struct Read {
  std::string name;
  uint64_t offset = 0;
  uint64_t bytes_max = 0;
  void serialize(auto& archive) { archive(name, offset, bytes_max); }
};

struct List {
  std::string folder;
  void serialize(auto& archive) { archive(folder); }
};

// Answered with the same bytes.
struct Echo {
  Bytes bytes;
  void serialize(auto& archive) { archive(bytes); }
};

}  // namespace request

using PeerRequest =
    std::variant<request::Link, request::Read, request::List, request::Echo, message::Canvass>;

// The encoded answer to a Read or a List. It reaches nothing but the runs' folders. May block.
Bytes serve_disk(ReadableDisk& state, const PeerRequest& request);

// In place of the host, in the address of a worker that has joined by loopback while others may come from
// afar. On that machine it leads there as it stands.
inline constexpr const char* kCoordinatorsMachine = "0.0.0.0";

// A link-local address names an interface, as its own machine does. This puts the interface of `known` in its
// place, if that is link-local too.
std::string on_link_of(const asio::ip::address& known, const std::string& address);

// Where a worker is, for one that knows the coordinator by that name.
transport::NetAddress locate(const std::string& address, const std::string& coordinator_host);

// What --advertise NAME or NAME:PORT means, for one that listens at `port`.
transport::NetAddress advertised(const std::string& name, uint16_t port);

// Calls `reached` if that worker returns some full packets within `patience`. A path may carry a handshake
// and lose all that is larger.
void probe_peer(asio::io_context& io, const transport::NetAddress& address, const transport::Token& token,
                WallDuration patience, std::function<void()> reached);

// The same through a worker's connection to its coordinator, among its other questions.
bool is_about_disk(ByteView question);
Bytes answer_about_disk(ReadableDisk& state, ByteView question);

// A disk that another process serves.
class ServedDisk : public ReadableDisk {
 public:
  explicit ServedDisk(std::string address) : address_(std::move(address)) {}
  std::optional<Bytes> read(const std::string& name, uint64_t offset, uint64_t bytes_max) override;
  std::vector<std::string> list(const std::string& folder) override;

 protected:
  virtual Bytes ask(const PeerRequest& request) = 0;
  std::string address_;
};

std::unique_ptr<ReadableDisk> coordinators_disk(std::function<Bytes(ByteView question)> ask);

// Blocks, on any one thread. Throws Unreachable after `patience` of silence, or soon after `cancelled`.
class RemoteDisk final : public ServedDisk {
 public:
  RemoteDisk(std::string address, const transport::Token& token, WallDuration patience,
             const std::atomic<bool>& cancelled, const std::string& coordinator_host = kCoordinatorsMachine);

  void read_each(std::span<const Range> ranges, const TakeRange& take) override;

 private:
  Bytes ask(const PeerRequest& request) override;
  void send(const PeerRequest& request);
  Bytes next_answer();
  void skip_owed_answers();  // which an exception has left behind

  WallDuration patience_;
  const std::atomic<bool>& cancelled_;
  asio::io_context io_;
  transport::ConnectionPtr connection_;
  std::deque<Bytes> answers_;          // in the order of the requests
  size_t owed_ = 0;                    // requests whose answers have not been taken
  std::optional<std::string> closed_;  // why
  WallDuration silence_{};
};

class RemoteDisks final : public WorkerDisks {
 public:
  // `token` outlives it.
  RemoteDisks(const transport::Token& token, WallDuration timeout) : token_(token), timeout_(timeout) {}

  std::unique_ptr<ReadableDisk> reach(const std::string& address,
                                      const std::atomic<bool>& cancelled) override {
    return std::make_unique<RemoteDisk>(address, token_, timeout_, cancelled);
  }

 private:
  const transport::Token& token_;
  WallDuration timeout_;
};

}  // namespace slowlight
