// The settings as formats 1 to 3 laid them out. These lists never change, and must not follow the structs'
// own serialize(). A field that is in no list keeps its default, so a new one needs a line here only if
// another value says what the earlier releases did. In place of one that goes, write `Retired<T>()`.
#pragma once

#include "base/codec.hpp"
#include "earlier/timed_waits.hpp"
#include "experiment/experiment.hpp"
#include "files/policy.hpp"

namespace slowlight::earlier {

// A stored field that today's structs lack. Its bytes go to Experiment::retired, for the run's identity.
template <class T>
struct Retired {};

// `Archive` is a Decoder or an Encoder.
template <class Archive>
class StoredLayout {
 public:
  StoredLayout(Archive& archive, int format) : archive_(archive), format_(format) {}

  void all(auto&&... values) { (pass(values), ...); }
  void since_2(auto&&... values) {
    if (format_ >= 2) all(values...);
  }
  void since_3(auto&&... values) {
    if (format_ >= 3) all(values...);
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
  void pass(NicChoice& value) { archive_(value); }
  void pass(std::string& value) { archive_(value); }
  void pass(std::pair<std::string, std::string>& value) { archive_(value); }
  template <class Key, class T>
  void pass(std::map<Key, T>& value) {
    archive_(value);
  }
  template <class T>
  void pass(Retired<T>& /*field*/) {
    T value{};
    if (!kReads && retired_passed_ < retired_->size()) value = decode<T>((*retired_)[retired_passed_++]);
    archive_(value);
    if (kReads) retired_->push_back(encode(value));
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
    since_3(s.host_nics, s.wiring);
  }
  void pass(Cable& s) { all(s.a, s.b, s.medium, s.loss); }
  void pass(Graph& s) {
    all(s.hosts, s.switches, s.cables, s.host_labels);
    since_3(s.host_nics);
  }
  void pass(TopologySettings& s) {
    all(s.fat_tree, s.graph, s.mtu);
    since_3(s.internal_rate);
  }

  void pass(EcnSettings& s) { all(s.bytes_min, s.bytes_max, s.probability, s.at); }
  void pass(TrimSettings& s) {
    all(s.bytes, s.priority, s.header_buffer_bytes);
    since_2(s.returns);
  }
  void pass(PortSettings& s) {
    all(s.rate, s.buffer_bytes, s.buffer_scope, s.ecn);
    since_3(s.ecn_by_priority);
    all(s.trim, s.weights, s.telemetry);
  }
  void pass(SharedBufferSettings& s) { all(s.bytes, s.alpha); }
  void pass(PfcSettings& s) { all(s.priorities, s.headroom_bytes, s.resume_offset_bytes); }
  void pass(TierSettings& s) { all(s.ports, s.shared_buffer, s.pfc, s.routing, s.flowlet_gap, s.latency); }
  void pass(SwitchSettings& s) {
    since_3(s.tiers, s.overridden);
    if (format_ >= 3) return;
    for (TierSettings& tier : s.tiers) pass(tier);
  }

  void pass(contract::TcpSettings& s) {
    all(s.congestion, s.ecn, s.pacing);
    since_2(s.hystart, s.sack, s.tail_probes);
    all(s.initial_window, s.buffer_bytes, s.min_rto, s.delayed_ack, s.ack_coalescing);
    since_3(s.first_rto_least);
    if (format_ == 1) s.hystart = false;
  }
  void pass(contract::NetSettings& s) {
    all(s.packet_cost);
    since_3(s.byte_cost);
    all(s.tx_delay, s.rx_delay, s.nic_queue_bytes, s.socket_buffer_bytes, s.tcp);
    since_3(s.internal_rate);
  }
  void pass(contract::CpuSettings& s) { all(s.instruction_cost, s.cores, s.free_until); }
  void pass(rdma::OwnCode& s) { all(s.hash, s.sandboxed, s.debuggable); }
  void pass(RdmaSettings& s) { all(s.transport, s.code, s.parameters, s.pcie_delay, s.poll_cost); }
  void pass(KernelRecipe& s) { all(s.source, s.config, s.modules, s.parameters); }
  void pass(KernelModule& s) { all(s.name, s.file, s.debug_file); }
  void pass(BuiltKernel& s) { all(s.image, s.modules); }
  void pass(LinuxSettings& s) {
    all(s.recipe, s.built);
    since_3(s.module_defaults);
    all(s.sysctls, s.interrupt_delay, s.segmentation_offload, s.receive_offload);
  }
  void pass(HostSettings& s) {
    since_2(s.uptime);
    all(s.call_cost, s.poll_backoff, s.watchdog, s.per_process);
    since_2(s.first_seq);
    since_3(s.cpu);
    all(s.net);
    since_2(s.kernel);
    since_3(s.rdma);
    since_2(s.others, s.hosts);
    if (format_ == 1) s.uptime = 0s;
  }
  void pass(ExpectedEnd& s) { all(s.anything, s.exit_status, s.signal); }
  void pass(ProgramSettings& s) {
    all(s.hosts, s.executable, s.argv, s.env, s.start);
    since_2(s.latest_start);
    all(s.expect);
    since_2(s.priority);
    since_3(s.own_folder, s.classes);
    if (format_ == 1) s.latest_start = s.start;
    // Any other program that was found by its name has its folder on its PATH, as a standard one or its own.
    const std::string folder = Path(s.executable).parent_path();
    s.is_bundled = !s.argv.empty() && s.argv[0].find('/') == std::string::npos &&
                   s.own_folder == OwnFolder::kNowhere &&
                   (folder.ends_with("/guests") || folder.ends_with("/libexec/slowlight"));
  }

  void pass(CdfPoint& s) { all(s.bytes, s.probability); }
  void pass(SizeDistribution& s) {
    all(s.points, s.sampling);
    since_2(s.packet_bytes);
  }
  void pass(ZipfSettings& s) { all(s.exponent, s.move_every); }
  void pass(BackgroundSettings& s) {
    all(s.sizes, s.load, s.zipf);
    since_3(s.kind, s.senders, s.receivers, s.sender_rate);
  }
  void pass(IncastSettings& s) { all(s.senders, s.bytes, s.load, s.receiver); }
  void pass(RequestReplySettings& s) { all(s.request, s.reply, s.load); }
  void pass(CollectiveAlgorithm& s) { all(s.shape, s.ranks, s.bytes, s.window, s.chunk_bytes, s.repeats); }
  void pass(CollectivePhase& s) {
    all(s.algorithm, s.ranks, s.stride, s.first_sender, s.first_receiver, s.after, s.delay, s.first_index,
        s.iteration);
    if (kReads) s.make_schedule();
  }
  void pass(CollectiveSettings& s) {
    since_2(s.shape, s.kind);
    all(s.hosts, s.bytes);
    since_2(s.start, s.is_shuffled, s.iterations, s.compute);
    since_3(s.window, s.chunk_bytes, s.nics, s.phases);
  }
  void pass(Flow& s) {
    all(s.id, s.after);
    if (format_ < 3) as<uint16_t>(s.src), as<uint16_t>(s.dst);
    since_3(s.src.number, s.dst.number);
    if (format_ == 1) as<uint32_t>(s.kind);
    since_2(s.kind, s.origin);
    since_3(s.position);
    all(s.bytes, s.start);
  }
  void pass(TrafficSettings& s) {
    all(s.seed, s.hosts, s.host_rate, s.start, s.duration, s.measure_from, s.measure_to, s.completion,
        s.payload, s.export_hpcc);
    all(s.background, s.incast, s.request_reply);
    if (format_ == 1) read_one_collective_of_each_shape(s);
    since_2(s.collectives, s.classes.names);
    all(s.listed);
    since_2(s.uptime);
    since_3(s.named_backgrounds);
    since_2(s.cool_down, s.stop);
    if (format_ >= 2) pass_listed_waits(archive_, s);
    since_3(s.nics, s.collective_places, s.listed_collectives);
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
  void pass(Fault& s) {
    all(s.kind, s.from, s.until, s.links, s.node, s.rate, s.loss, s.reroute);
    since_3(s.drawn_by);
  }
  void pass(FaultRule& s) { all(s.fault, s.among, s.cables, s.every, s.length, s.is_random, s.redraws); }
  void pass(MeasureSettings& s) {
    all(s.from, s.to, s.interval, s.ports, s.busiest, s.goodput_hosts);
    since_2(s.goodput_by_pair, s.tcp_hosts);
    all(s.pcap_hosts, s.pcap_ports, s.snap_bytes);
  }
  void pass(Experiment& s) {
    retired_ = &s.retired;
    all(s.seed, s.stop, s.dilation, s.sync, s.topology, s.switches, s.host, s.programs, s.vars, s.traffic,
        s.trace);
    all(s.faults);
    since_3(s.fault_rules);
    all(s.measure, s.show, s.base_round_trip, s.folder, s.resolved_yaml);
    if (format_ == 1 && s.traffic) s.traffic->stop = s.stop;
  }
  void pass(FilePolicy& s) { all(s.experiment_folder, s.programs, s.words, s.shown, s.hidden, s.launch_ns); }

  Archive& archive_;
  int format_;
  std::vector<Bytes>* retired_ = nullptr;
  size_t retired_passed_ = 0;
};

}  // namespace slowlight::earlier
