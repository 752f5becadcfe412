#include <fcntl.h>
#include <gtest/gtest.h>

#include "base/error.hpp"
#include "base/random.hpp"
#include "base/scratch_folder.hpp"
#include "traffic/flow_lists.hpp"

namespace slowlight {
namespace {

TEST(FlowLists, give_back_fields_of_any_width) {
  const ScratchFolder folder;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    Random random(seed);
    // Each list has its own width for each field.
    const auto draw = [&](uint64_t field, int bits_max) {
      return random.below(uint64_t{1} << mix(seed, field) % (bits_max + 1));
    };
    FlowLists lists(3, folder.path());
    std::vector<ListedFlow> flows(random.below(300));
    for (auto& [flow, waits] : flows) {
      flow = {.id = static_cast<FlowId>(draw(0, 31) + 1),
              .src = nic_of(2, draw(1, 4)),
              .dst = nic_of(HostId(draw(2, kHostBits)), draw(3, 4)),
              .kind = static_cast<FlowClass>(draw(4, 16)),
              .origin = static_cast<FlowOrigin>(draw(5, 2) % 3),
              .position = static_cast<uint32_t>(draw(6, 32)),
              .bytes = draw(7, 40) + 1,
              .start = time_from_ns(static_cast<int64_t>(draw(8, 52)))};
      if (draw(9, 1) != 0) flow.after = random.below(flow.id);
      if (draw(10, 1) != 0) std::swap(flow.src, flow.dst);
      waits = draw(11, 1) != 0;
      lists.append(2, flow, waits);
    }
    lists.seal();
    ASSERT_EQ(lists.size(2), flows.size());
    for (size_t position = 0; position < flows.size(); ++position) {
      ASSERT_EQ(lists.at(2, position), flows[position]) << seed;
      ASSERT_EQ(lists.id_at(2, position), flows[position].flow.id) << seed;
    }
  }
}

TEST(FlowLists, a_long_one_lies_in_a_small_file_whose_damage_is_noticed) {
  constexpr FlowId kFlows = 500'000;
  const ScratchFolder folder;
  FlowLists lists(1, folder.path());
  for (FlowId id = 0; id < kFlows; ++id) {
    lists.append(0,
                 {.id = 2000 * id,
                  .dst = NicId{1 + mix(id) % 4095},
                  .bytes = 100,
                  .start = time_from_ns(int64_t{2000} * id)},
                 false);
  }
  lists.seal();
  lists.check();
  for (const Path& path : fs::directory_iterator("/proc/self/fd")) {
    std::error_code is_closed;
    if (!read_symlink(path, is_closed).filename().string().starts_with(".flows-")) continue;
    EXPECT_LT(file_size(path), 8 * kFlows);
    write_all(open_file(path, O_WRONLY), "damage", path);
  }
  EXPECT_THROW(lists.check(), Error);
}

}  // namespace
}  // namespace slowlight
