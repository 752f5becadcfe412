#include "runtime/verbs/system_files.hpp"

#include "runtime/fs/node_file.hpp"
#include "runtime/verbs/connections.hpp"
#include "runtime/verbs/device_file.hpp"

namespace slowlight::runtime::verbs {
namespace {

template <uint8_t kDevice>
struct FilesOf {
  static long open(Node&, int flags, FileRef& file) {
    file = FileRef(new DeviceFile(kDevice, flags));
    return 0;
  }

  static void print_minor(Printer& out) { out << (kFirstDeviceNumber + kDevice) % 256 << "\n"; }

  static void print_address(Printer& out) {
    const uint32_t address = address_of_device(kDevice);
    out << Printer::Hex{address >> 16, 4} << ":" << Printer::Hex{address & 0xffff, 4} << "\n";
  }
};

template <uint32_t kDevice>
void print_rate(Printer& out) {
  out << link::port().config.link_rates[kDevice].bits_per_second / 1'000'000'000 << " Gb/sec\n";
}

using Counts = rdma::PortCounts;

// InfiniBand counts data in words of four bytes. Ours are those of whole Ethernet frames.
uint64_t words_of(uint64_t packets, uint64_t ip_bytes) { return (ip_bytes + packets * 18) / 4; }
uint64_t sent_words(const Counts& counts) { return words_of(counts.sent, counts.sent_bytes); }
uint64_t received_words(const Counts& counts) { return words_of(counts.received, counts.received_bytes); }
template <uint64_t Counts::*kCount>
uint64_t count_of(const Counts& counts) {
  return counts.*kCount;
}

// Only the NIC knows its counts, so a read from the start waits for it.
class CounterFile final : public NodeFile {
 public:
  CounterFile(Node& node, int flags, uint64_t (*count)(const Counts&))
      : NodeFile(node, flags), count_(count) {}

  long read_at(Buffers& buffers, uint64_t offset) override {
    if (offset == 0) {
      objects().port_counts.resize(device_count());
      command<rdma::QueryPort>(node.builtin->number);
      await_nics();
      value_ = count_(objects().port_counts[node.builtin->number]);
    }
    Printer out(buffers, offset);
    out << value_ << "\n";
    return buffers.done_or(out.faulted() ? -EFAULT : 0);
  }

 private:
  uint64_t (*count_)(const Counts&);
  uint64_t value_ = 0;
};

template <uint64_t (*kCount)(const Counts&)>
long open_counter(Node& node, int flags, FileRef& file) {
  if ((flags & O_ACCMODE) != O_RDONLY) return -EACCES;
  file = FileRef(new CounterFile(node, flags, kCount));
  return 0;
}

long open_manager(Node&, int flags, FileRef& file) {
  file = FileRef(new ManagerFile(flags));
  return 0;
}

// Only the preprocessor can join literals.
#define DEVICE_PATH(n, rest) "/sys/class/infiniband/roce" #n "/" rest
#define VERBS_PATH(n, rest) "/sys/class/infiniband_verbs/uverbs" #n "/" rest
// clang-format off
#define GID_FILES(n, gid)                                                                          \
  Builtin{.path = DEVICE_PATH(n, "ports/1/gids/" #gid), .text = "0000:0000:0000:0000:0000:ffff:",  \
          .print = FilesOf<n>::print_address},                                                     \
  fixed_file(DEVICE_PATH(n, "ports/1/gid_attrs/types/" #gid), "RoCE v2\n"),                        \
  fixed_file(DEVICE_PATH(n, "ports/1/gid_attrs/ndevs/" #gid), "eth" #n "\n")
#define COUNTER(n, name, count)                                                                    \
  Builtin{.path = DEVICE_PATH(n, "ports/1/" name), .open = open_counter<count>, .number = (n)}
#define COUNTER_FILES(n)                                                                           \
  COUNTER(n, "counters/port_xmit_data", sent_words),                                               \
  COUNTER(n, "counters/port_rcv_data", received_words),                                            \
  COUNTER(n, "counters/port_xmit_packets", count_of<&Counts::sent>),                               \
  COUNTER(n, "counters/port_rcv_packets", count_of<&Counts::received>),                            \
  COUNTER(n, "hw_counters/np_ecn_marked_roce_packets", count_of<&Counts::marked>),                 \
  COUNTER(n, "hw_counters/np_cnp_sent", count_of<&Counts::cnps_sent>),                             \
  COUNTER(n, "hw_counters/rp_cnp_handled", count_of<&Counts::cnps_received>),                      \
  COUNTER(n, "hw_counters/out_of_sequence", count_of<&Counts::out_of_sequence>),                   \
  COUNTER(n, "hw_counters/packet_seq_err", count_of<&Counts::nacks_received>),                     \
  COUNTER(n, "hw_counters/local_ack_timeout_err", count_of<&Counts::timeouts>),                    \
  COUNTER(n, "hw_counters/out_of_buffer", count_of<&Counts::without_receive>)
#define DEVICE_FILES(n)                                                                            \
  Builtin{.path = "/dev/infiniband/uverbs" #n, .type = NodeType::kDevice,                          \
          .device = kFirstDeviceNumber + (n), .open = FilesOf<n>::open},                           \
  fixed_file(VERBS_PATH(n, "abi_version"), "1\n"),                                                 \
  Builtin{.path = VERBS_PATH(n, "dev"), .text = "231:", .print = FilesOf<n>::print_minor},         \
  fixed_file(VERBS_PATH(n, "ibdev"), "roce" #n "\n"),                                              \
  fixed_file(DEVICE_PATH(n, "device/modalias"),                                                    \
             "pci:v00008086d000024F0sv00000000sd00000000bc02sc00i00\n"),                           \
  fixed_link(DEVICE_PATH(n, "device/net/eth" #n), "/sys/class/net/eth" #n),                        \
  fixed_file(DEVICE_PATH(n, "node_type"), "1: CA\n"),                                              \
  Builtin{.path = DEVICE_PATH(n, "node_guid"), .text = "0200:0000:",                               \
          .print = FilesOf<n>::print_address},                                                     \
  fixed_file(DEVICE_PATH(n, "ports/1/link_layer"), "Ethernet\n"),                                  \
  fixed_file(DEVICE_PATH(n, "ports/1/phys_state"), "5: LinkUp\n"),                                 \
  fixed_file(DEVICE_PATH(n, "ports/1/state"), "4: ACTIVE\n"),                                      \
  printed_file(DEVICE_PATH(n, "ports/1/rate"), print_rate<n>),                                        \
  fixed_file(DEVICE_PATH(n, "ports/1/pkeys/0"), "0xffff\n"),                                       \
  GID_FILES(n, 0), GID_FILES(n, 1), GID_FILES(n, 2), GID_FILES(n, 3), COUNTER_FILES(n)

constexpr size_t kCommonFiles = 5;
constexpr Builtin kSystemFiles[] = {
    {.path = "/dev/infiniband/rdma_cm", .type = NodeType::kDevice, .device = kManagerDeviceNumber,
     .open = open_manager},
    // src/provider must be loaded after hfi1's, in whichever order these are taken.
    fixed_file("/etc/libibverbs.d/roce.driver", "driver hfi1verbs\ndriver /slowlight/libextended\ndriver hfi1verbs\n"),
    {"/sys/bus/pci/devices", NodeType::kFolder},  // perftest exits without it
    fixed_file("/sys/class/misc/rdma_cm/abi_version", "4\n"),
    fixed_file("/sys/class/infiniband_verbs/abi_version", "6\n"),
    DEVICE_FILES(0), DEVICE_FILES(1), DEVICE_FILES(2), DEVICE_FILES(3),
    DEVICE_FILES(4), DEVICE_FILES(5), DEVICE_FILES(6), DEVICE_FILES(7),
    DEVICE_FILES(8), DEVICE_FILES(9), DEVICE_FILES(10), DEVICE_FILES(11),
    DEVICE_FILES(12), DEVICE_FILES(13), DEVICE_FILES(14), DEVICE_FILES(15)};
// clang-format on

#undef DEVICE_FILES
#undef COUNTER_FILES
#undef COUNTER
#undef GID_FILES
#undef VERBS_PATH
#undef DEVICE_PATH

constexpr size_t kFilesOfDevice = (std::size(kSystemFiles) - kCommonFiles) / kHostNicsMax;
static_assert(kCommonFiles + kHostNicsMax * kFilesOfDevice == std::size(kSystemFiles));

}  // namespace

std::span<const Builtin> system_files() {
  return {kSystemFiles, kCommonFiles + device_count() * kFilesOfDevice};
}

}  // namespace slowlight::runtime::verbs
