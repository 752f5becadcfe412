// Flows from a file: our CSV, the flow files of HPCC and its kin, or htsim's connection matrix.
// docs/formats.md describes them.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <unordered_map>
#include <vector>

#include "experiment/formats/data_file.hpp"
#include "experiment/formats/flow_order.hpp"
#include "topology/topology.hpp"
#include "traffic/flow.hpp"
#include "traffic/nic_choice.hpp"

namespace slowlight {

// Checks each flow against the network as it is added, and complains at the file's current line.
class FlowList {
 public:
  // `ignored` names the columns that the user has allowed to be left unread. `stop` is the run's.
  FlowList(DataFile& file, const TopologySettings& settings, const Topology& topology,
           std::set<std::string> ignored, FlowClasses& classes, VirtualTime stop);

  // An empty one, for a part of the file of `whole`, with classes of its own.
  FlowList(const FlowList& whole, DataFile& part, FlowClasses& classes);

  // Takes over the flows of the next such part. `all` is how many all the parts have.
  void append(FlowList& part, size_t all);

  DataFile& file() { return file_; }
  uint32_t hosts() const { return topology_.hosts(); }
  Rate nic_rate(NicId nic) const { return topology_.uplink(nic).rate; }
  VirtualTime stop() const { return stop_; }

  // "7" or "h7".
  HostId host(std::string_view word, std::string_view what) const;

  // By its number in the topology file, if that numbers hosts and switches together.
  HostId labelled_host(std::string_view word, std::string_view what) const;

  // `word` counts `unit`s. Rounded to a nanosecond.
  Duration duration(std::string_view word, Duration unit, std::string_view what) const;
  VirtualTime start(std::string_view word, Duration unit) const {
    return kTimeZero + duration(word, unit, "the start");
  }

  FlowClass kind(std::string_view word);

  uint64_t bytes(std::string_view word) const;

  // By its index: "1" or "eth1".
  NicId nic(HostId host, std::string_view word, std::string_view what) const;

  void add(NicId source, NicId destination, uint64_t bytes, VirtualTime start, FlowClass kind);
  void add(HostId source, HostId destination, uint64_t bytes, VirtualTime start, FlowClass kind);
  size_t size() const { return flows_.size(); }

  // Says that the file has this column, of which nothing can be made. True if the user allows that.
  bool may_ignore(const std::string& column);

  // Programs are not told a flow's priority, which loses nothing only if all have the same.
  void note_priority(std::string_view word);

  // Those of the ignored columns that the file has not shown.
  std::vector<std::string> needlessly_ignored() const;

  // Its positions count the flows as they were added.
  void add_wait(const Wait& wait);

  // Refuses so many in all, at this line.
  void require_room_for_waits(uint64_t count, uint64_t line) const;

  // add_wait() in two steps, of which threads may share the second.
  void make_room_for_waits(size_t count);
  void set_wait(size_t index, const Wait& wait);

  std::span<const Flow> added() const { return flows_; }

  OrderedFlows finish() &&;

 private:
  static constexpr uint32_t kNamesNoNics = 1;  // a flow's `position`, until finish()

  void require_room(size_t flows) const;

  DataFile& file_;
  const Topology& topology_;
  NicChoice choice_{topology_};
  FlowClasses& classes_;
  VirtualTime stop_;
  std::unordered_map<uint32_t, HostId> host_by_label_;
  std::set<std::string> ignored_, offered_;
  std::optional<std::string> priority_;
  std::vector<Flow> flows_;
  std::vector<Wait> waits_;
};

// As a header may spell it: "Start (ns)", "start-ns" and "# start_ns" are all start_ns.
std::string column_name(std::string_view field);

// A built-in class however it is spelt, or a new one. `complain` gets the end of a message, and must throw.
FlowClass class_named(FlowClasses& classes, std::string_view name,
                      const std::function<void(const std::string&)>& complain);

enum class FlowFormat : uint8_t { kCsv, kHpcc, kHtsim };

// Judged by the first line. Leaves the file rewound.
FlowFormat flow_format_of(DataFile& file);

void read_csv_flows(FlowList& flows);

// The rows of HPCC and of DCQCN look alike, but count bytes and packets.
struct SizeUnit {
  bool is_given = false;
  std::optional<uint64_t> packet_bytes;  // none for bytes
};

void read_hpcc_flows(FlowList& flows, SizeUnit unit);

// How long the acknowledgement of a flow takes on an empty network.
using AnswerTime = std::function<Duration(const Flow&)>;

// The file does not say what its start times count. `start_unit` is needed unless they are all zero.
void read_htsim_flows(FlowList& flows, std::optional<Duration> start_unit, const AnswerTime& answer_time);

}  // namespace slowlight
