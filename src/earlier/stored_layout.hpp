// The settings as formats 1 and 2 laid them out. These lists never change, and must not follow the structs'
// own serialize(). A field that is in no list keeps its default.
#pragma once

#include "base/codec.hpp"
#include "experiment/experiment.hpp"
#include "files/policy.hpp"

namespace slowlight::earlier {

// `Archive` is a Decoder or an Encoder.
template <class Archive>
class StoredLayout {
 public:
  StoredLayout(Archive& archive, int format) : archive_(archive), format_(format) {}

  void all(auto&... values) { (pass(values), ...); }
  void since_2(auto&... values) {
    if (format_ >= 2) all(values...);
  }

 private:
  static constexpr bool kReads = std::is_same_v<Archive, Decoder>;

  template <class Stored, class T>
  void as(T& value) {
    auto stored = static_cast<Stored>(static_cast<uint32_t>(value));
    archive_(stored);
    value = static_cast<T>(stored);
  }
  template <class Stored>
  void as(NicId& nic) {
    as<Stored>(nic.number);
  }

  uint64_t size_of(const auto& values) {
    uint64_t size = values.size();
    archive_(cereal::make_size_tag(size));
    return size;
  }

  template <class T>
  requires std::is_convertible_v<T, uint32_t> || std::is_enum_v<T>
  void pass(T& value) { archive_(value); }
  void pass(Duration& value) { archive_(value); }
  void pass(VirtualTime& value) { archive_(value); }
  void pass(WaitTable& value) { archive_(value); }
  void pass(std::string& value) { archive_(value); }
  void pass(std::pair<std::string, std::string>& value) { archive_(value); }
  template <class T>
  void pass(std::map<std::string, T>& value) {
    archive_(value);
  }

  template <class T>
  void pass(std::optional<T>& value) {
    bool is_empty = !value;
    archive_(is_empty);
    if (!is_empty) pass(value ? *value : value.emplace());
  }
  template <class T>
  void pass(std::vector<T>& values) {
    if (kReads) values.clear();
    for (uint64_t i = 0, size = size_of(values); i < size; ++i)
      pass(kReads ? values.emplace_back() : values[i]);
  }
  template <class T, size_t kSize>
  void pass(std::array<T, kSize>& values) {
    for (T& value : values) pass(value);
  }

  void pass(Rate& s) { all(s.bits_per_second); }
  void pass(Medium& s) { all(s.rate, s.latency); }
  void pass(FatTree& s) {
    all(s.pods, s.racks_per_pod, s.hosts_per_rack, s.rack_uplinks, s.pod_uplinks, s.host, s.aggregation,
        s.core);
  }
  void pass(Cable& s) { all(s.a, s.b, s.medium, s.loss); }
  void pass(Graph& s) { all(s.hosts, s.switches, s.cables, s.host_labels); }
  void pass(TopologySettings& s) { all(s.fat_tree, s.graph, s.mtu); }

  void pass(EcnSettings& s) { all(s.bytes_min, s.bytes_max, s.probability, s.at); }
  void pass(TrimSettings& s) {
    all(s.bytes, s.priority, s.header_buffer_bytes);
    since_2(s.returns);
  }
  void pass(PortSettings& s) {
    all(s.rate, s.buffer_bytes, s.buffer_scope, s.ecn, s.trim, s.weights, s.telemetry);
  }
  void pass(SharedBufferSettings& s) { all(s.bytes, s.alpha); }
  void pass(PfcSettings& s) { all(s.priorities, s.headroom_bytes, s.resume_offset_bytes); }
  void pass(TierSettings& s) { all(s.ports, s.shared_buffer, s.pfc, s.routing, s.flowlet_gap, s.latency); }
  void pass(SwitchSettings& s) {
    for (TierSettings& tier : s.tiers) pass(tier);
  }

  void pass(contract::TcpSettings& s) {
    all(s.congestion, s.ecn, s.pacing);
    since_2(s.hystart, s.sack, s.tail_probes);
    all(s.initial_window, s.buffer_bytes, s.min_rto, s.delayed_ack, s.ack_coalescing);
    if (format_ == 1) s.hystart = false;
  }
  void pass(contract::NetSettings& s) {
    all(s.packet_cost, s.tx_delay, s.rx_delay, s.nic_queue_bytes, s.socket_buffer_bytes, s.tcp);
  }
  void pass(KernelRecipe& s) { all(s.source, s.config, s.modules, s.parameters); }
  void pass(KernelModule& s) { all(s.name, s.file, s.debug_file); }
  void pass(BuiltKernel& s) { all(s.image, s.modules); }
  void pass(LinuxSettings& s) {
    all(s.recipe, s.built, s.sysctls, s.interrupt_delay, s.segmentation_offload, s.receive_offload);
  }
  void pass(HostSettings& s) {
    since_2(s.uptime);
    all(s.call_cost, s.poll_backoff, s.watchdog, s.per_process);
    since_2(s.first_seq);
    all(s.net);
    since_2(s.kernel, s.others, s.hosts);
    if (format_ == 1) s.uptime = 0s;
  }
  void pass(ExpectedEnd& s) { all(s.anything, s.exit_status, s.signal); }
  void pass(ProgramSettings& s) {
    all(s.hosts, s.executable, s.argv, s.env, s.start);
    since_2(s.latest_start);
    all(s.expect);
    since_2(s.priority);
    if (format_ == 1) s.latest_start = s.start;
  }

  void pass(CdfPoint& s) { all(s.bytes, s.probability); }
  void pass(SizeDistribution& s) {
    all(s.points, s.sampling);
    since_2(s.packet_bytes);
  }
  void pass(ZipfSettings& s) { all(s.exponent, s.move_every); }
  void pass(BackgroundSettings& s) { all(s.sizes, s.load, s.zipf); }
  void pass(IncastSettings& s) { all(s.senders, s.bytes, s.load, s.receiver); }
  void pass(RequestReplySettings& s) { all(s.request, s.reply, s.load); }
  void pass(CollectiveSettings& s) {
    since_2(s.shape, s.kind);
    all(s.hosts, s.bytes);
    since_2(s.start, s.is_shuffled, s.iterations, s.compute);
  }
  void pass(Flow& s) {
    all(s.id, s.after);
    as<uint16_t>(s.src);
    as<uint16_t>(s.dst);
    if (format_ == 1) as<uint32_t>(s.kind);
    since_2(s.kind, s.origin);
    all(s.bytes, s.start);
  }
  void pass(TrafficSettings& s) {
    all(s.seed, s.hosts, s.host_rate, s.start, s.duration, s.measure_from, s.measure_to, s.completion,
        s.payload, s.export_hpcc);
    all(s.background, s.incast, s.request_reply);
    if (format_ == 1) read_one_collective_of_each_shape(s);
    since_2(s.collectives, s.classes.names);
    all(s.listed);
    since_2(s.uptime, s.cool_down, s.stop, s.listed_waits);
    if (format_ == 1) s.uptime = 0s;
  }
  void read_one_collective_of_each_shape(TrafficSettings& s) {
    for (const FlowClass kind : {FlowClass::kPermutation, FlowClass::kAllToAll, FlowClass::kAllReduce}) {
      std::optional<CollectiveSettings> one;
      pass(one);
      const auto shape = static_cast<CollectiveShape>(kind);
      if (one) s.collectives.push_back({shape, kind, std::move(one->hosts), one->bytes, s.start});
    }
  }

  void pass(TraceSettings& s) { all(s.packets, s.hosts, s.arrivals, s.windows, s.from, s.to); }
  void pass(Fault& s) { all(s.kind, s.from, s.until, s.links, s.node, s.rate, s.loss, s.reroute); }
  void pass(MeasureSettings& s) {
    all(s.from, s.to, s.interval, s.ports, s.busiest, s.goodput_hosts);
    since_2(s.goodput_by_pair, s.tcp_hosts);
    all(s.pcap_hosts, s.pcap_ports, s.snap_bytes);
  }
  void pass(Experiment& s) {
    all(s.seed, s.stop, s.dilation, s.sync, s.topology, s.switches, s.host, s.programs, s.vars, s.traffic,
        s.trace);
    all(s.faults, s.measure, s.show, s.base_round_trip, s.folder, s.resolved_yaml);
    if (format_ == 1 && s.traffic) s.traffic->stop = s.stop;
  }
  void pass(FilePolicy& s) { all(s.experiment_folder, s.programs, s.words, s.shown, s.hidden, s.launch_ns); }

  Archive& archive_;
  int format_;
};

}  // namespace slowlight::earlier
