#include "base/ids.hpp"

#include <gtest/gtest.h>

#include "base/addresses.hpp"
#include "base/codec.hpp"
#include "base/id_format.hpp"
#include "base/id_table.hpp"

namespace slowlight {
namespace {

// Whether any of the ways to take an A for a B compiles.
template <class A, class B>
constexpr bool kMixes = std::is_constructible_v<B, A> || std::is_assignable_v<B&, A> || requires(A a, B b) {
  a == b;
}
|| requires(A a, B b) { a != b; }
|| requires(A a, B b) { a < b; }
|| requires(A a, B b) { b = a + 1U; }
|| requires(A a, IdTable<B, int> table) { table[a]; }
|| requires(A a, IdTable<B, int> table) { table.at(a); };

template <class A, class... All>
constexpr bool kMixesWithItselfOnly = ((kMixes<A, All> == std::is_same_v<A, All>)&&...);

template <class... All>
constexpr bool kAreDistinct = (kMixesWithItselfOnly<All, All...> && ...) && !(std::is_integral_v<All> || ...);

template <class... All>
constexpr bool kAreBareNumbers = ((sizeof(All) == 4 && std::is_trivial_v<All> && CopiedAsBytes<All>)&&...);

static_assert(kAreDistinct<HostId, NodeId, LinkId, ElementId, PartitionId>);
static_assert(kAreBareNumbers<HostId, NicId, NodeId, LinkId, ElementId, PartitionId>);
static_assert(!std::is_convertible_v<uint32_t, HostId> && !std::is_convertible_v<size_t, LinkId>);
static_assert(!std::is_convertible_v<uint16_t, NicId> && !std::is_constructible_v<uint64_t, NicId>);
static_assert(!std::is_constructible_v<NicId, HostId> && !std::is_constructible_v<HostId, NicId>);
static_assert(!std::is_constructible_v<uint16_t, NicId> && !std::is_assignable_v<uint16_t&, NicId> &&
              !std::is_constructible_v<uint8_t, HostId>);

TEST(Ids, AreStoredAsTheirNumbers) {
  const Owners owners{7, 0, 70'000};
  const Bytes bytes = encode(std::vector<uint32_t>{7, 0, 70'000});
  EXPECT_EQ(encode(owners), bytes);
  EXPECT_EQ(decode<Owners>(bytes), owners);
}

TEST(Ids, CountAndPrintAsTheirNumbers) {
  std::string text;
  for (LinkId link = 9; link < 12; ++link) text += fmt::format("{:02x} ", link);
  EXPECT_EQ(text, "09 0a 0b ");
}

TEST(Addresses, FillTheFirstSubnetAndGoOnInTheSecond) {
  EXPECT_EQ(nic_address(0), 0xc612'0001);
  EXPECT_EQ(nic_address(131'069), 0xc613'fffe);
  EXPECT_EQ(nic_address(131'070), 0xf001'ffff);
  EXPECT_EQ(nic_address(nic_of(4, 2)), 0xf010'0005);
  EXPECT_EQ(subnets_of_run(131'070).size(), 1);
  EXPECT_EQ(subnets_of_run(131'071).size(), 2);
}

TEST(Addresses, BelongToOneNicEach) {
  uint32_t found = 0;
  for (const Subnet& first : kSubnets) {
    for (uint32_t address = first.address - 5; address < first.address + 5 * kNicsMax; ++address) {
      const NicId nic = nic_of_address(address);
      if (nic.number >= kNicsMax) continue;
      const Subnet subnet = subnet_of(nic);
      ASSERT_EQ(nic_address(nic), address);
      ASSERT_TRUE(subnet.contains(address) && address != subnet.address && address != subnet.broadcast());
      ++found;
    }
  }
  EXPECT_EQ(found, kNicsMax);
}

}  // namespace
}  // namespace slowlight
