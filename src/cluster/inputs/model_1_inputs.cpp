#include "cluster/inputs/model_1_inputs.hpp"

#include "experiment/setting.hpp"

namespace slowlight {
namespace {

// These lists are the stored layout, and never change. They must not follow the structs' own serialize().
class Reader {
 public:
  explicit Reader(ByteView bytes) : decoder_(bytes) {}

  void all(auto&... values) { (read(values), ...); }
  bool is_at_end() const { return decoder_.remaining() == 0; }

 private:
  template <class T>
  T next() {
    T value{};
    read(value);
    return value;
  }

  template <class T>
  requires std::is_convertible_v<T, uint32_t> || std::is_enum_v<T>
  void read(T& value) { decoder_(value); }
  void read(Duration& value) { decoder_(value); }
  void read(VirtualTime& value) { decoder_(value); }
  void read(std::string& value) { decoder_(value); }
  void read(std::map<std::string, std::string>& value) { decoder_(value); }

  template <class T>
  void read(std::optional<T>& value) {
    if (const bool is_empty = next<bool>(); !is_empty) read(value.emplace());
  }
  template <class T>
  void read(std::vector<T>& values) {
    const auto size = next<uint64_t>();
    decoder_.require(size);
    for (uint64_t i = 0; i < size; ++i) read(values.emplace_back());
  }
  template <class T, size_t kSize>
  void read(std::array<T, kSize>& values) {
    for (T& value : values) read(value);
  }

  void read(Rate& s) { all(s.bits_per_second); }
  void read(Medium& s) { all(s.rate, s.latency); }
  void read(FatTree& s) {
    all(s.pods, s.racks_per_pod, s.hosts_per_rack, s.rack_uplinks, s.pod_uplinks, s.host, s.aggregation,
        s.core);
  }
  void read(Cable& s) { all(s.a, s.b, s.medium, s.loss); }
  void read(Graph& s) { all(s.hosts, s.switches, s.cables, s.host_labels); }
  void read(TopologySettings& s) { all(s.fat_tree, s.graph, s.mtu); }

  void read(EcnSettings& s) { all(s.bytes_min, s.bytes_max, s.probability, s.at); }
  void read(TrimSettings& s) { all(s.bytes, s.priority, s.header_buffer_bytes); }
  void read(PortSettings& s) {
    all(s.rate, s.buffer_bytes, s.buffer_scope, s.ecn, s.trim, s.weights, s.telemetry);
  }
  void read(SharedBufferSettings& s) { all(s.bytes, s.alpha); }
  void read(PfcSettings& s) { all(s.priorities, s.headroom_bytes, s.resume_offset_bytes); }
  void read(TierSettings& s) { all(s.ports, s.shared_buffer, s.pfc, s.routing, s.flowlet_gap, s.latency); }
  void read(SwitchSettings& s) { all(s.tiers); }

  void read(contract::TcpSettings& s) {
    all(s.congestion, s.ecn, s.pacing, s.initial_window, s.buffer_bytes, s.min_rto, s.delayed_ack,
        s.ack_coalescing);
    s.hystart = false;
  }
  void read(contract::NetSettings& s) {
    all(s.packet_cost, s.tx_delay, s.rx_delay, s.nic_queue_bytes, s.socket_buffer_bytes, s.tcp);
  }
  void read(HostSettings& s) {
    all(s.call_cost, s.poll_backoff, s.watchdog, s.per_process, s.net);
    s.uptime = 0s;
  }
  void read(ExpectedEnd& s) { all(s.anything, s.exit_status, s.signal); }
  void read(ProgramSettings& s) {
    all(s.hosts, s.executable, s.argv, s.env, s.start, s.expect);
    s.latest_start = s.start;
  }

  void read(CdfPoint& s) { all(s.bytes, s.probability); }
  void read(SizeDistribution& s) { all(s.points, s.sampling); }
  void read(ZipfSettings& s) { all(s.exponent, s.move_every); }
  void read(BackgroundSettings& s) { all(s.sizes, s.load, s.zipf); }
  void read(IncastSettings& s) { all(s.senders, s.bytes, s.load, s.receiver); }
  void read(RequestReplySettings& s) { all(s.request, s.reply, s.load); }
  void read(CollectiveSettings& s) { all(s.hosts, s.bytes); }
  void read(Flow& s) {
    all(s.id, s.after, s.src, s.dst);
    s.kind = static_cast<FlowClass>(next<uint32_t>());
    all(s.bytes, s.start);
  }
  void read(TrafficSettings& s) {
    all(s.seed, s.hosts, s.host_rate, s.start, s.duration, s.measure_from, s.measure_to, s.completion,
        s.payload, s.export_hpcc);
    all(s.background, s.incast, s.request_reply);
    for (const FlowClass shape : {FlowClass::kPermutation, FlowClass::kAllToAll, FlowClass::kAllReduce}) {
      if (auto old = next<std::optional<CollectiveSettings>>())
        s.collectives.push_back({shape, shape, std::move(old->hosts), old->bytes, s.start});
    }
    all(s.listed);
    s.uptime = 0s;
  }

  void read(TraceSettings& s) { all(s.packets, s.hosts, s.arrivals, s.windows, s.from, s.to); }
  void read(Fault& s) { all(s.kind, s.from, s.until, s.links, s.node, s.rate, s.loss, s.reroute); }
  void read(MeasureSettings& s) {
    all(s.from, s.to, s.interval, s.ports, s.busiest, s.goodput_hosts, s.pcap_hosts, s.pcap_ports,
        s.snap_bytes);
  }
  void read(Experiment& s) {
    all(s.seed, s.stop, s.dilation, s.sync, s.topology, s.switches, s.host, s.programs, s.vars, s.traffic,
        s.trace);
    all(s.faults, s.measure, s.show, s.base_round_trip, s.folder, s.resolved_yaml);
    if (s.traffic) s.traffic->stop = s.stop;
  }
  void read(FilePolicy& s) { all(s.experiment_folder, s.programs, s.words, s.shown, s.hidden, s.launch_ns); }

  Decoder decoder_;
};

}  // namespace

RunInputs decode_model_1_inputs(ByteView stored) {
  RunInputs inputs{.model = 1};
  Reader reader(stored);
  reader.all(inputs.experiment, inputs.policy, inputs.description);
  if (!reader.is_at_end()) throw DecodeError("the run's inputs are followed by something else");
  Document resolved = parse_document(inputs.experiment.resolved_yaml, "experiment.yaml");
  add_model_1_defaults(resolved);
  inputs.experiment.resolved_yaml = emit_document(resolved);
  return inputs;
}

void add_model_1_defaults(Document& root) {
  const Setting host = Setting(root)["host"];
  if (host["stack"]) return;  // a later model wrote it
  host["uptime"].or_default("0s");
  host["tcp"]["hystart"].or_default("false");
}

void derive_as_model_1(Experiment& experiment) {
  experiment.has_model_1_figures = true;
  if (experiment.traffic) experiment.traffic->stop = kNever;
}

}  // namespace slowlight
