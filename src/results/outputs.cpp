#include "results/fabric_tables.hpp"
#include "results/flow_results.hpp"
#include "results/output.hpp"
#include "results/overflow_watch.hpp"
#include "results/pcap_files.hpp"
#include "results/switch_tables.hpp"
#include "results/tcp_table.hpp"
#include "results/timelines.hpp"
#include "results/watches.hpp"

namespace slowlight {

std::unique_ptr<FlowResults> Figures::flows(const OutputContext& context) const {
  return std::make_unique<FlowResults>(context);
}

std::unique_ptr<Output> Figures::ports(const OutputContext& context) const {
  return std::make_unique<PortTable>(context, window_of(context.experiment.measure));
}

std::unique_ptr<Output> Figures::goodput(const OutputContext& context) const {
  return std::make_unique<GoodputTable>(context);
}

std::vector<std::unique_ptr<Output>> make_outputs(const OutputContext& context, const Figures& figures) {
  std::vector<std::unique_ptr<Output>> outputs;
  outputs.push_back(std::make_unique<PacketTraceTable>(context));
  if (context.experiment.trace.windows) outputs.push_back(std::make_unique<WindowTable>(context));
  outputs.push_back(std::make_unique<SkewTable>(context));
  const MeasureSettings& measure = context.experiment.measure;
  if (!measure.ports.empty() || measure.busiest != 0) outputs.push_back(figures.ports(context));
  if (!measure.goodput_hosts.empty()) outputs.push_back(figures.goodput(context));
  if (!measure.tcp_hosts.empty()) outputs.push_back(std::make_unique<TcpTable>(context));
  if (measure.snap_bytes != 0) outputs.push_back(std::make_unique<PcapFiles>(context));
  if (!context.experiment.switches.codes.empty()) outputs.push_back(std::make_unique<SwitchTables>(context));
  outputs.push_back(std::make_unique<DeadlockWatch>(context));
  outputs.push_back(std::make_unique<TtlWatch>(context));
  outputs.push_back(std::make_unique<UnsentWatch>(context));
  outputs.push_back(std::make_unique<RetryWatch>());
  outputs.push_back(std::make_unique<OverflowWatch>(context));
  return outputs;
}

}  // namespace slowlight
