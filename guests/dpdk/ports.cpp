// Ports over DPDK. Linked in place of common/ports.cpp, it gives a bundled UDP transport the NIC itself, with
// the same protocol code and the same packets. It drives eth0 alone, through the af_packet driver.
#include "common/ports.hpp"

#include <net/if.h>
#include <poll.h>
#include <rte_ethdev.h>
#include <rte_ip.h>
#include <rte_udp.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <string>

namespace guest {
namespace {

struct [[gnu::packed, gnu::aligned(2)]] FrameHead {
  rte_ether_hdr ethernet;
  rte_ipv4_hdr ip;
  rte_udp_hdr udp;
};

constexpr uint16_t kDevice = 0, kQueue = 0;
constexpr uint32_t kRingFrames = 128;  // so many are whole pages, whatever their size
constexpr uint32_t kBurstMax = 32;
constexpr uint16_t kFirstFurtherPort = 49152;

// DPDK's state is the process's, and so is this.
struct Card {
  rte_mempool* pool;
  rte_ether_addr mac;
  uint32_t address;  // these two in network byte order
  uint16_t listening_port;
} card;

int must_dpdk(int result, const char* call) {
  if (result < 0) die("%s: %s", call, rte_strerror(-result));
  return result;
}

uint32_t address_of_eth0() {
  const int fd = must(socket(AF_INET, SOCK_DGRAM, 0), "socket");
  ifreq request{{"eth0"}};
  must(ioctl(fd, SIOCGIFADDR, &request), "eth0");
  close(fd);
  return std::bit_cast<sockaddr_in>(request.ifr_addr).sin_addr.s_addr;
}

// DPDK would put its heap at 4 GiB, far from the rest of the program, for the sake of secondary processes.
std::string base_address_option() {
  constexpr size_t kRoomBytes = 64 << 20;
  void* room = mmap(nullptr, kRoomBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  must(munmap(room, kRoomBytes), "mmap");
  char option[40];
  snprintf(option, sizeof option, "--base-virtaddr=%p", room);
  return option;
}

void start_card(uint32_t mtu) {
  const uint32_t frame_bytes = RTE_ALIGN_CEIL(mtu + 128, 64);
  const std::string device = "--vdev=net_af_packet0,iface=eth0,framesz=" + std::to_string(frame_bytes) +
                             ",blocksz=" + std::to_string(frame_bytes * kRingFrames) +
                             ",framecnt=" + std::to_string(kRingFrames);
  std::vector<std::string> words = {"transport",   "--no-huge",          "-m8", "--no-pci",
                                    "--no-shconf", "--no-telemetry",     "-l0", "--log-level=4",
                                    device,        base_address_option()};
  std::vector<char*> arguments(words.size());
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  if (rte_eal_init(static_cast<int>(arguments.size()), arguments.data()) < 0) die("cannot start DPDK");
  // The driver copies each packet to or from its ring at once, so only one burst is ever held.
  card.pool = rte_pktmbuf_pool_create("packets", 2 * kBurstMax - 1, 0, 0, RTE_PKTMBUF_HEADROOM + frame_bytes,
                                      SOCKET_ID_ANY);
  if (card.pool == nullptr) die("rte_pktmbuf_pool_create: %s", rte_strerror(rte_errno));
  const rte_eth_conf plain{};
  must_dpdk(rte_eth_dev_configure(kDevice, 1, 1, &plain), "rte_eth_dev_configure");
  must_dpdk(rte_eth_rx_queue_setup(kDevice, kQueue, kRingFrames, 0, nullptr, card.pool),
            "rte_eth_rx_queue_setup");
  must_dpdk(rte_eth_tx_queue_setup(kDevice, kQueue, kRingFrames, 0, nullptr), "rte_eth_tx_queue_setup");
  must_dpdk(rte_eth_dev_start(kDevice), "rte_eth_dev_start");
  must_dpdk(rte_eth_macaddr_get(kDevice, &card.mac), "rte_eth_macaddr_get");
}

// The message's one control message is its TOS. Switches go by the IP header, so no neighbour is looked up.
rte_mbuf* frame_of(const msghdr& message, Ports::Number port) {
  rte_mbuf* frame = rte_pktmbuf_alloc(card.pool);
  auto& head = *reinterpret_cast<FrameHead*>(rte_pktmbuf_append(frame, sizeof(FrameHead)));
  for (const iovec& part : std::span(message.msg_iov, message.msg_iovlen))
    std::copy_n(static_cast<const char*>(part.iov_base), part.iov_len,
                rte_pktmbuf_append(frame, part.iov_len));
  const auto& to = *static_cast<const sockaddr_in*>(message.msg_name);
  head = {{.src_addr = card.mac, .ether_type = htons(RTE_ETHER_TYPE_IPV4)}};
  head.ip.version_ihl = RTE_IPV4_VHL_DEF;
  head.ip.type_of_service = *CMSG_DATA(static_cast<cmsghdr*>(message.msg_control));
  head.ip.total_length = htons(frame->pkt_len - offsetof(FrameHead, ip));
  head.ip.fragment_offset = htons(RTE_IPV4_HDR_DF_FLAG);
  head.ip.time_to_live = IPDEFTTL;
  head.ip.next_proto_id = IPPROTO_UDP;
  head.ip.src_addr = card.address;
  head.ip.dst_addr = to.sin_addr.s_addr;
  head.udp.src_port = port == Ports::kListening ? card.listening_port : htons(kFirstFurtherPort + port);
  head.udp.dst_port = to.sin_port;
  head.udp.dgram_len = htons(frame->pkt_len - offsetof(FrameHead, udp));
  return frame;
}

// False unless it is a datagram for one of the ports.
bool read_frame(const rte_mbuf* frame, mmsghdr& message, Ports::Number& port) {
  const auto& head = *rte_pktmbuf_mtod(frame, const FrameHead*);
  if (frame->data_len < sizeof head || head.ip.version_ihl != RTE_IPV4_VHL_DEF ||
      head.ip.next_proto_id != IPPROTO_UDP)
    return false;
  const bool is_further = head.udp.dst_port != card.listening_port;
  port = is_further ? ntohs(head.udp.dst_port) - kFirstFurtherPort : Ports::kListening;
  if (is_further && kFirstFurtherPort + port != ntohs(head.udp.dst_port)) return false;
  *static_cast<sockaddr_in*>(message.msg_hdr.msg_name) = {AF_INET, head.udp.src_port, {head.ip.src_addr}};
  const std::span body(reinterpret_cast<const char*>(&head + 1), frame->data_len - sizeof head);
  message.msg_len = 0;
  for (const iovec& part : std::span(message.msg_hdr.msg_iov, message.msg_hdr.msg_iovlen)) {
    const size_t bytes = std::min(part.iov_len, body.size() - message.msg_len);
    std::copy_n(body.data() + message.msg_len, bytes, static_cast<char*>(part.iov_base));
    message.msg_len += bytes;
  }
  return true;
}

}  // namespace

Ports::Ports(const Settings& settings, const sockaddr_in& own, WhenFull when_full)
    : when_full_(when_full), has_one_(settings.spraying == Extent::kAll), nic_address_(settings.nic_address) {
  if (nic_address_ != 0) die("this program drives one NIC, but the hosts have several; use transport");
  card.address = address_of_eth0();
  card.listening_port = own.sin_port;
  start_card(settings.mtu);
}

Ports::Number Ports::take_for_flow_to(uint32_t host) {
  if (has_one_) return kListening;
  if (host >= next_.size()) next_.resize(host + 1);
  return next_[host]++;
}

// NOLINTBEGIN(readability-convert-member-functions-to-static): the declarations are those of the sockets'
// form
void Ports::tell_drops() const { die("a DPDK port has no socket whose drops it could tell"); }

void Ports::send(std::span<mmsghdr> messages, std::span<const Number> ports) {
  std::array<rte_mbuf*, kBatchMax> frames;
  for (size_t i = 0; i < messages.size(); ++i) frames[i] = frame_of(messages[i].msg_hdr, ports[i]);
  for (size_t sent = 0; sent < messages.size();)
    sent += rte_eth_tx_burst(kDevice, kQueue, &frames[sent], messages.size() - sent);
}

size_t Ports::receive(std::span<mmsghdr> messages, std::span<Number> ports, Nanos timeout) {
  std::array<rte_mbuf*, kBurstMax> frames;
  const auto poll = [&] {
    return rte_eth_rx_burst(kDevice, kQueue, frames.data(), std::min(frames.size(), messages.size()));
  };
  size_t count = poll(), filled = 0;
  const auto is_alarmed = [&] {
    pollfd alarm{alarm_, POLLIN};
    return alarm_ >= 0 && ::poll(&alarm, 1, 0) > 0;
  };
  if (count == 0 && timeout > 0) {
    for (const Nanos deadline = clock_now() + timeout; count == 0 && clock_now() < deadline && !is_alarmed();)
      count = poll();
  }
  for (size_t i = 0; i < count; ++i) filled += read_frame(frames[i], messages[filled], ports[filled]);
  rte_pktmbuf_free_bulk(frames.data(), count);
  return filled;
}
// NOLINTEND(readability-convert-member-functions-to-static)

}  // namespace guest
