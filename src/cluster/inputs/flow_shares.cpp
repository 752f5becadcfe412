#include "cluster/inputs/flow_shares.hpp"

#include <future>
#include <numeric>

#include "base/side_by_side.hpp"
#include "cluster/store/stored.hpp"
#include "files/blob_folder.hpp"
#include "results/periods.hpp"

namespace slowlight {
namespace {

// No question about a file starts so.
constexpr ByteView kShareHeading = "packed flows\n";

// No message is large, or holds up the control connection.
constexpr size_t kFlowPieceBytes = 512 << 10;
constexpr size_t kPieceHosts = 512;

struct InputsForWorkers {
  RunInputs inputs;
  std::optional<WithheldList> list;

  void serialize(auto& archive) { archive(inputs, inputs.cut, list); }
};

struct FlowQuestion {
  uint32_t model = kModel;  // another may make other flows of the same inputs
  std::vector<HostId> hosts;
  uint64_t known = 0;  // how many bytes of the first host's flows the worker has

  void serialize(auto& archive) { archive(model, hosts, known); }
};

struct FlowPiece {
  std::vector<Bytes> flows;  // packed, of the first few hosts that were asked about
  bool last_has_more = false;

  void serialize(auto& archive) { archive(flows, last_has_more); }
};

// A piece is only a cache, so it is not synced: its seal shows what a power cut or another worker did to it.
FlowPiece fetch_piece(const FlowQuestion& asked, Disk& disk, const std::string& folder,
                      const std::function<Bytes(ByteView)>& ask) {
  const Bytes question = Bytes(kShareHeading) + encode(asked);
  const std::string name = fmt::format("{}/{}", folder, blob_id(question).name().data());
  if (auto kept = load_record<FlowPiece>(disk, name)) return std::move(*kept);
  const Bytes answer = ask(question);
  disk.remove(name);
  disk.append(name, answer);
  return decode<FlowPiece>(unseal(answer).value_or(""));
}

}  // namespace

FlowShares::FlowShares(const RunInputs& inputs, Path folder) : inputs_(inputs), folder_(std::move(folder)) {
  InputsForWorkers lean{inputs};
  if (auto& traffic = lean.inputs.experiment.traffic;
      traffic && (!traffic->listed.empty() || traffic->duration == 0s)) {
    const Period span = span_of_list(inputs.experiment, Topology(inputs.experiment.topology));
    lean.list = {span.from, span.to, traffic->has_waits(), !traffic->listed.empty()};
    traffic->listed.clear();
    traffic->listed_waits = {};
    traffic->computations = {};
  }
  inputs_for_workers_ = encode(lean);
}

bool FlowShares::is_about_flows(ByteView question) { return question.starts_with(kShareHeading); }

void FlowShares::sort_by_host() {
  const TrafficSettings& settings = inputs_.experiment.traffic.value();
  shard_hosts_ = (settings.hosts - 1) / busy_threads() + 1;
  std::vector<std::unique_ptr<DiskBytes>> shards((settings.hosts - 1) / shard_hosts_ + 1);
  side_by_side(shards.size(), [&](size_t shard) {
    std::vector<HostId> hosts(std::min(shard_hosts_, settings.hosts - shard * shard_hosts_));
    std::iota(hosts.begin(), hosts.end(), HostId{shard * shard_hosts_});
    shards[shard] = std::make_unique<DiskBytes>(hosts.size(), folder_);
    pack_flows_of(settings, hosts, *shards[shard]);
    shards[shard]->seal();
  });
  shards_ = std::move(shards);
}

Bytes FlowShares::answer(ByteView question) {
  const auto asked = decode<FlowQuestion>(question.substr(kShareHeading.size()));
  if (shards_.empty()) sort_by_host();
  FlowPiece piece;
  size_t room = kFlowPieceBytes;
  for (const HostId host : asked.hosts) {
    if (host >= inputs_.experiment.traffic->hosts)
      throw DecodeError("a worker asked for the flows of an unknown host");
    const DiskBytes& shard = *shards_[host / shard_hosts_];
    const size_t known = piece.flows.empty() ? asked.known : 0;
    Bytes& flows = piece.flows.emplace_back();
    shard.copy(host % shard_hosts_, known, room, flows);
    room -= flows.size();
    piece.last_has_more = known + flows.size() < shard.size(host % shard_hosts_);
    if (room == 0) break;
  }
  return seal(encode(piece));
}

RunInputs decode_inputs_for_workers(ByteView bytes) {
  auto lean = decode<InputsForWorkers>(bytes);
  if (lean.list) lean.inputs.experiment.traffic.value().withheld = lean.list;
  return std::move(lean.inputs);
}

void fetch_flows(Traffic& traffic, std::span<const HostId> hosts, Disk& disk, const std::string& folder,
                 const std::function<Bytes(ByteView)>& ask) {
  disk.make_folder(folder);
  Bytes begun;               // of the first host
  std::future<void> adding;  // of one piece, while the next is fetched
  while (!hosts.empty()) {
    const auto some = hosts.first(std::min(hosts.size(), kPieceHosts));
    FlowPiece piece =
        fetch_piece({.hosts = {some.begin(), some.end()}, .known = begun.size()}, disk, folder, ask);
    if (piece.flows.empty() || piece.flows.size() > some.size())
      throw DecodeError("the coordinator sent the flows of other hosts");
    piece.flows[0] = std::exchange(begun, {}) + piece.flows[0];
    if (piece.last_has_more) {
      begun = std::move(piece.flows.back());
      piece.flows.pop_back();
    }
    hosts = hosts.subspan(piece.flows.size());
    if (adding.valid()) adding.get();
    adding = on_thread_or_later([&traffic, some, flows = std::move(piece.flows)] {
      for (size_t index = 0; index < flows.size(); ++index) traffic.add_packed(some[index], flows[index]);
    });
  }
  if (adding.valid()) adding.get();
  traffic.seal();
}

}  // namespace slowlight
