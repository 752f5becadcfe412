// Our TCP against the real kernel's, through a TUN device in a network namespace of this process's own.
// Virtual time follows the wall clock here.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <net/if.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <fstream>

#include "base/fd.hpp"
#include "netstack/tcp_ends.hpp"
// After libc's headers.
#include <linux/if_tun.h>

namespace slowlight::netstack::testing_net {
namespace {

constexpr HostId kKernel = 0;
constexpr HostId kOurs = 1;
constexpr uint64_t kBytesEachWay = 1'500'000;
constexpr auto kPatience = 300s;  // only ends a hang

sockaddr socket_address(uint32_t ip, uint16_t port = 0) {
  return std::bit_cast<sockaddr>(sockaddr_in{AF_INET, htons(port), {htonl(ip)}, {}});
}

class TcpWithKernel : public testing::TestWithParam<std::tuple<CongestionControl, bool, bool>> {
 protected:
  void SetUp() override {
    if (unshare(CLONE_NEWNET) != 0 && unshare(CLONE_NEWUSER | CLONE_NEWNET) != 0)
      GTEST_SKIP() << "this kernel gives no network namespace";
    tun_ = Fd(open("/dev/net/tun", O_RDWR | O_NONBLOCK));
    ifreq request{};
    request.ifr_flags = IFF_TUN | IFF_NO_PI;
    if (ioctl(tun_.get(), TUNSETIFF, &request) != 0) GTEST_SKIP() << "no TUN device can be made";
    const Fd control(socket(AF_INET, SOCK_DGRAM, 0));
    request.ifr_addr = socket_address(nic_address(nic_of(kKernel)));
    ASSERT_EQ(ioctl(control.get(), SIOCSIFADDR, &request), 0);
    request.ifr_addr = socket_address(nic_address(nic_of(kOurs)));
    ASSERT_EQ(ioctl(control.get(), SIOCSIFDSTADDR, &request), 0);
    request.ifr_flags = IFF_UP | IFF_POINTOPOINT;
    ASSERT_EQ(ioctl(control.get(), SIOCSIFFLAGS, &request), 0);
  }

  static HostConfig config() {
    HostConfig config = config_for(kOurs);
    config.link_rates[0] = {1'000'000'000};
    config.net.tcp = {
        .congestion = std::get<0>(GetParam()), .ecn = true, .min_rto = 200ms, .delayed_ack = 5ms};
    return config;
  }

  // Moves packets both ways, through the weather, and lets our end catch up with the clock.
  void pump() {
    const VirtualTime now = kTimeZero + (std::chrono::steady_clock::now() - start_);
    PacketBytes packet(2000);
    for (ssize_t bytes; (bytes = read(tun_.get(), packet.data(), packet.size())) > 0;) {
      PacketBytes taken(packet.begin(), packet.begin() + bytes);
      if (header_at<IpHeader>(taken.data()).version_and_words != IpHeader::kPlain) continue;
      for (const Duration delay : weather_.treat(taken, random_))
        ours_.will_receive(now + delay + Duration(++packets_read_), taken);
    }
    ours_.advance(now);
    for (Sent& sent : ours_.take_sent()) {
      const std::vector<Duration> delays = weather_.treat(sent.bytes, random_);
      finish_checksums(sent.bytes.data(), sent.bytes.size());
      for (const Duration delay : delays) to_kernel_.emplace(sent.last_bit + delay, sent.bytes);
    }
    for (; !to_kernel_.empty() && to_kernel_.begin()->first <= now; to_kernel_.erase(to_kernel_.begin()))
      ASSERT_GT(write(tun_.get(), to_kernel_.begin()->second.data(), to_kernel_.begin()->second.size()), 0);
    usleep(50);
  }

  Fd connect_the_ends(bool kernel_connects) {
    Fd fd(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
    const sockaddr address =
        socket_address(nic_address(nic_of(kernel_connects ? kOurs : kKernel)), kTestPort);
    if (kernel_connects) {
      ours_.listen();
      EXPECT_EQ(connect(fd.get(), &address, sizeof address) == 0 ? 0 : errno, EINPROGRESS);
      return fd;
    }
    EXPECT_EQ(bind(fd.get(), &address, sizeof address) | listen(fd.get(), 1) | ours_.connect(kKernel), 0);
    int accepted = -1;
    while (in_time() && (accepted = accept4(fd.get(), nullptr, nullptr, SOCK_NONBLOCK)) < 0) pump();
    return Fd(accepted);
  }

  // The kernel's end of the same conversation as Talker's. True at the end of our stream.
  bool talk(int fd) {
    std::array<uint8_t, 20'000> buffer;
    if (kernel_.sent < kBytesEachWay) {
      const size_t count = std::min(buffer.size(), kBytesEachWay - kernel_.sent);
      for (size_t i = 0; i < count; ++i) buffer[i] = stream_byte(kernel_.sent + i);
      kernel_.sent += std::max<ssize_t>(send(fd, buffer.data(), count, MSG_NOSIGNAL), 0);
      if (kernel_.sent == kBytesEachWay) shutdown(fd, SHUT_WR);
    }
    const ssize_t count = read(fd, buffer.data(), buffer.size());
    for (ssize_t i = 0; i < count; ++i) kernel_.damaged += buffer[i] != stream_byte(kernel_.received++);
    return count == 0;
  }

  bool in_time() const { return std::chrono::steady_clock::now() - start_ < kPatience; }

  Fd tun_;
  const std::chrono::steady_clock::time_point start_ = std::chrono::steady_clock::now();
  const Weather weather_{
      .latency = 300us, .jitter = 1ms, .loss = 20, .reorders = 50, .duplicates = 10, .marks = 5};
  Random random_{7};
  TcpEnd ours_{config()};
  Talker kernel_;
  int64_t packets_read_ = 0;  // as picoseconds, to keep a batch from arriving at one instant
  std::multimap<VirtualTime, PacketBytes> to_kernel_;
};

TEST_P(TcpWithKernel, exchanges_data_under_loss_and_reordering) {
  const auto [algorithm, kernel_connects, sack] = GetParam();
  if (!(std::ofstream("/proc/sys/net/ipv4/tcp_sack") << sack << std::flush) && !sack)
    GTEST_SKIP() << "the namespace's SACK setting is read-only";
  ours_.to_send = kBytesEachWay;
  const Fd fd = connect_the_ends(kernel_connects);
  while (in_time() && !(talk(fd.get()) && ours_.closed())) pump();

  ASSERT_TRUE(ours_.closed());
  EXPECT_EQ(ours_.connection->take_error(), 0);
  EXPECT_EQ(ours_.received, kBytesEachWay);
  EXPECT_EQ(kernel_.received, kBytesEachWay);
  EXPECT_EQ(ours_.damaged + kernel_.damaged, 0);
  EXPECT_EQ(ours_.connection->terms().sack, sack);
  EXPECT_GT(ours_.connection->counters().resent, 0);
  tcp_info info{};
  socklen_t bytes = sizeof info;
  ASSERT_EQ(getsockopt(fd.get(), IPPROTO_TCP, TCP_INFO, &info, &bytes), 0);
  EXPECT_GT(info.tcpi_total_retrans, 0);
}

INSTANTIATE_TEST_SUITE_P(Each, TcpWithKernel,
                         testing::Values(std::tuple(CongestionControl::kCubic, true, true),
                                         std::tuple(CongestionControl::kCubic, false, true),
                                         std::tuple(CongestionControl::kDctcp, false, true),
                                         std::tuple(CongestionControl::kReno, true, false)));

}  // namespace
}  // namespace slowlight::netstack::testing_net
