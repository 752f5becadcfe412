#include "results/pcap_files.hpp"

#include <algorithm>

#include "base/codec.hpp"
#include "contract/ipv6.hpp"
#include "rdma/wire.hpp"
#include "results/measurements.hpp"

namespace slowlight {
namespace {

struct FileHeader {
  using Plain = void;
  uint32_t magic = 0xa1b23c4d;  // nanosecond times
  uint16_t major = 2, minor = 4;
  uint32_t reserved[2] = {};
  uint32_t snap_bytes = 0;
  uint32_t link_type = 101;  // raw IP
};

struct PacketHeader {
  using Plain = void;
  uint32_t seconds = 0, nanoseconds = 0, captured_bytes = 0, bytes = 0;
};

// Hosts leave checksums to the NIC. A transport's checksum can be filled in only if the whole packet is here.
Bytes with_checksums(ByteView captured, uint32_t packet_bytes) {
  Bytes packet(captured);
  auto* bytes = reinterpret_cast<uint8_t*>(packet.data());
  if (packet.size() < sizeof(contract::IpHeader)) return packet;
  const uint32_t header_bytes = contract::header_at<contract::IpHeader>(bytes).header_bytes();
  const bool is_whole = packet.size() == packet_bytes, is_rdma = rdma::is_from_rdma_nic(packet.data());
  if (is_whole && is_rdma) rdma::finish_icrc(packet);
  if (header_bytes <= packet.size()) {
    contract::finish_checksums(bytes, is_whole && !is_rdma ? packet_bytes : header_bytes);
  } else {
    contract::to_wire_form(bytes, packet.size());
  }
  return packet;
}

}  // namespace

PcapFiles::PcapFiles(const OutputContext& context) : context_(context) {
  const MeasureSettings& settings = context.experiment.measure;
  const Bytes header = encode(FileHeader{.snap_bytes = settings.snap_bytes});
  for (const HostId host : settings.pcap_hosts) {
    for (const LinkId link : context.topology.links_of(node_of(host)))
      context.files.create(file_of(link), header);
  }
  for (const LinkId port : settings.pcap_ports) context.files.create(file_of(port), header);
}

// "h3.pcap", "tor0-agg0.1.pcap", or "left-right-2.pcap" for the second of parallel links. A name that is too
// long for a file is cut, and ends in the link's number.
std::string PcapFiles::file_of(LinkId port) const {
  const Topology& topology = context_.topology;
  if (port >= topology.links().size()) throw Error("a segment has a capture at an unknown port");
  std::string name = port < topology.first_switch_port() ? topology.nic_name(topology.nic_on(port))
                                                         : topology.link_name(port);
  std::ranges::replace_if(
      name, [](char c) { return c == '>' || c == '#'; }, '-');
  constexpr size_t kNameBytesMax = 250, kCutBytes = 200;
  if (name.size() > kNameBytesMax) name = fmt::format("{}-link{}", name.substr(0, kCutBytes), port);
  return "pcap/" + name + ".pcap";
}

void PcapFiles::add_epoch(const CommittedEpoch& epoch) {
  constexpr int64_t kSecondNs = 1'000'000'000;
  std::map<LinkId, Bytes> additions;
  for (const auto& [record, bytes] : captures_of(epoch.records)) {
    Bytes& addition = additions[record.port];
    addition += encode(PacketHeader{static_cast<uint32_t>(to_ns(record.time) / kSecondNs),
                                    static_cast<uint32_t>(to_ns(record.time) % kSecondNs), record.captured,
                                    record.bytes});
    addition += with_checksums(bytes, record.bytes);
  }
  for (const auto& [port, bytes] : additions) context_.files.append(file_of(port), bytes);
}

}  // namespace slowlight
