#include "cluster/net/peer_service.hpp"

#include <algorithm>

#include "cluster/protocol/worker.hpp"

namespace slowlight {
namespace {

constexpr WallDuration kPollInterval = 50ms;
constexpr size_t kProbeBytes = 32 << 10;

// Fills 10 Gb/s over a round trip of 6 ms. The other end holds this much for each reader.
constexpr uint64_t kBytesAheadMax = 8 << 20;

struct DiskAnswer {
  std::string problem;
  std::optional<Bytes> bytes;
  std::vector<std::string> names;

  void serialize(auto& archive) { archive(problem, bytes, names); }
};

const std::string& checked(const std::string& name) {
  const auto is_plain = [](unsigned char c) { return std::isalnum(c) || c == '@' || c == '-' || c == '/'; };
  if (!name.starts_with("run-") || !std::ranges::all_of(name, is_plain))
    throw Error("that file is not served");
  return name;
}

DiskAnswer open_answer(ByteView bytes, const std::string& address) {
  auto answer = decode<DiskAnswer>(bytes);
  if (!answer.problem.empty()) throw Error("at {}: {}", address, answer.problem);
  return answer;
}

// No question about a file or flows starts so.
constexpr ByteView kHeading = "disk\n";

class CoordinatorsDisk final : public ServedDisk {
 public:
  explicit CoordinatorsDisk(std::function<Bytes(ByteView)> ask)
      : ServedDisk("the coordinator"), ask_(std::move(ask)) {}

 private:
  Bytes ask(const PeerRequest& request) override { return ask_(Bytes(kHeading) + encode(request)); }
  std::function<Bytes(ByteView)> ask_;
};

}  // namespace

bool is_about_disk(ByteView question) { return question.starts_with(kHeading); }

Bytes answer_about_disk(ReadableDisk& state, ByteView question) {
  return serve_disk(state, decode<PeerRequest>(question.substr(kHeading.size())));
}

std::unique_ptr<ReadableDisk> coordinators_disk(std::function<Bytes(ByteView)> ask) {
  return std::make_unique<CoordinatorsDisk>(std::move(ask));
}

Bytes serve_disk(ReadableDisk& state, const PeerRequest& request) {
  DiskAnswer answer;
  try {
    if (const auto* read = std::get_if<request::Read>(&request)) {
      answer.bytes = state.read(checked(read->name), read->offset, read->bytes_max);
    } else if (const std::string& folder = std::get<request::List>(request).folder; !folder.empty()) {
      answer.names = state.list(checked(folder));
    } else {
      answer.names = state.list("");
      std::erase_if(answer.names, [](const std::string& name) { return !name.starts_with("run-"); });
    }
  } catch (const std::exception& error) {
    answer.problem = error.what();
  }
  return encode(answer);
}

std::string on_link_of(const asio::ip::address& known, const std::string& address) {
  const size_t start = address.find('%'), end = address.find(']');
  if (start == address.npos || end == address.npos || !known.is_v6() || known.to_v6().scope_id() == 0)
    return address;
  const std::string text = known.to_string();
  return address.substr(0, start) + text.substr(text.find('%')) + address.substr(end);
}

transport::NetAddress locate(const std::string& address, const std::string& coordinator_host) {
  asio::error_code is_name;
  auto place =
      transport::NetAddress::parse(on_link_of(asio::ip::make_address(coordinator_host, is_name), address));
  if (place.host == kCoordinatorsMachine) place.host = coordinator_host;
  return place;
}

transport::NetAddress advertised(const std::string& name, uint16_t port) {
  return transport::NetAddress::has_port(name) ? transport::NetAddress::parse(name)
                                               : transport::NetAddress{name, port};
}

void probe_peer(asio::io_context& io, const transport::NetAddress& address, const transport::Token& token,
                WallDuration patience, std::function<void()> reached) {
  const auto connection = std::make_shared<transport::Connection>(io.get_executor());
  const auto deadline = std::make_shared<asio::steady_timer>(io, patience);
  deadline->async_wait([deadline, connection](asio::error_code) { connection->close(); });
  connection->handlers.on_message = [deadline, reached = std::move(reached)](const Bytes&) {
    deadline->cancel();
    reached();
  };
  connection->dial(address, transport::Service::kPeer, token, patience);
  connection->send(encode(PeerRequest{request::Echo{Bytes(kProbeBytes, '\0')}}));
}

RemoteDisk::RemoteDisk(std::string address, const transport::Token& token, WallDuration patience,
                       const std::atomic<bool>& cancelled, const std::string& coordinator_host)
    : ServedDisk(std::move(address)),
      patience_(patience),
      cancelled_(cancelled),
      connection_(std::make_shared<transport::Connection>(io_.get_executor())) {
  connection_->handlers.on_heard = [this] { silence_ = {}; };
  connection_->handlers.on_message = [this](Bytes message) { answers_.push_back(std::move(message)); };
  connection_->handlers.on_closed = [this](const std::string& cause, bool) { closed_ = cause; };
  connection_->dial(locate(address_, coordinator_host), transport::Service::kPeer, token, patience);
}

void RemoteDisk::send(const PeerRequest& request) {
  connection_->send(encode(request));
  ++owed_;
}

Bytes RemoteDisk::next_answer() {
  silence_ = {};
  while (answers_.empty()) {
    if (closed_) throw Unreachable(address_, *closed_);
    // The other's disk may be slow too. If the machine is gone, the coordinator says so sooner.
    if (cancelled_ || silence_ > 3 * patience_) throw Unreachable(address_, "no answer");
    if (io_.run_one_for(kPollInterval) == 0) silence_ += kPollInterval;
  }
  Bytes answer = std::move(answers_.front());
  answers_.pop_front();
  --owed_;
  return answer;
}

void RemoteDisk::skip_owed_answers() {
  while (owed_ > 0) next_answer();
}

Bytes RemoteDisk::ask(const PeerRequest& request) {
  skip_owed_answers();
  send(request);
  return next_answer();
}

void RemoteDisk::read_each(std::span<const Range> ranges, const TakeRange& take) {
  skip_owed_answers();
  uint64_t bytes_ahead = 0;
  for (size_t taken = 0, asked = 0; taken < ranges.size(); bytes_ahead -= ranges[taken++].bytes) {
    for (; asked < ranges.size() && bytes_ahead < kBytesAheadMax; bytes_ahead += ranges[asked++].bytes)
      send(request::Read{ranges[asked].name, ranges[asked].offset, ranges[asked].bytes});
    take(taken, open_answer(next_answer(), address_).bytes);
  }
}

std::optional<Bytes> ServedDisk::read(const std::string& name, uint64_t offset, uint64_t bytes_max) {
  return open_answer(ask(request::Read{name, offset, bytes_max}), address_).bytes;
}

std::vector<std::string> ServedDisk::list(const std::string& folder) {
  return open_answer(ask(request::List{folder}), address_).names;
}

}  // namespace slowlight
