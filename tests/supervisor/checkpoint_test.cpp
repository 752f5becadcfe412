#include "base/codec.hpp"
#include "base/compress.hpp"
#include "supervisor/restore_steps.hpp"
#include "supervisor/rigged.hpp"

namespace slowlight::supervisor {
namespace {

using testing::HasSubstr;

// With the pages that it names.
uint64_t bytes_in(ByteView packed) {
  const HostImage image = unpack_image(packed);
  uint64_t bytes = encode(image).size();
  for (const Extent& extent : image.block) bytes += size_of(extent.pages);
  for (const ProcessImage& process : image.processes) {
    for (const MappingImage& mapping : process.mappings) {
      for (const Extent& extent : mapping.changes) bytes += size_of(extent.pages);
    }
  }
  return bytes;
}

class Checkpoint : public Rigged {
 protected:
  static constexpr std::string_view kPrograms = R"([
        {hosts: 0-1, run: [./stateful, "{index}", "{hosts}"]},
        {hosts: 2-3, run: [./stateful_static, "{index}", "{hosts}"], start: 30us},
        {hosts: 2, run: [./misbehave, generated_rdtsc]},
        {hosts: 1, run: [./misbehave, doze], start: 150us}])";

  // Moves the hosts every `period`, from before their programs start until after they have ended.
  void expect_moves_change_nothing(Duration period) {
    const auto undisturbed = rig(kPrograms);
    undisturbed->run();
    ASSERT_EQ(failure_of(*undisturbed), "");
    ASSERT_THAT(undisturbed->text(3), HasSubstr("done"));

    const auto moved = rig(kPrograms);
    unsigned moves = 0;
    for (VirtualTime limit; moved->run_until(limit); limit += period, ++moves) moved->move_hosts();
    moved->move_hosts();
    moved->run();
    EXPECT_GE(moves, 4);
    EXPECT_EQ(failure_of(*moved), "");
    for (HostId host = 0; host < 4; ++host) EXPECT_EQ(moved->text(host), undisturbed->text(host));
    EXPECT_EQ(moved->records().hosts, undisturbed->records().hosts);
    EXPECT_EQ(moved->pool().status().programs_alive, 0);
  }

  Bytes sample() {
    const auto running = rig(kPrograms);
    running->run_until(kTimeZero + 100us);
    running->records();
    return running->checkpoint()[0];
  }
};

TEST_F(Checkpoint, only_a_host_that_has_used_avx512_needs_it_again) {
  if (!__builtin_cpu_supports("avx512bw")) GTEST_SKIP();
  const auto plain = rig(kPrograms), wide = rig("[{hosts: 1, run: [./wide_registers, '1']}]");
  plain->run_until(kTimeZero + 100us);
  wide->run_until(kTimeZero + 100us);
  go_without("wide_registers");
  plain->move_hosts();
  EXPECT_THAT([&] { wide->move_hosts(); },
              testing::ThrowsMessage<Error>(HasSubstr("h1's program uses AVX-512")));
}

TEST_F(Checkpoint, hosts_go_on_as_if_nothing_had_happened) { expect_moves_change_nothing(17'013ns); }

TEST_F(Checkpoint, forked_processes_each_get_their_own_view_of_memory_back) {
  constexpr std::string_view kFamily = "[{hosts: 0, run: [./family_memory_static, ./family_memory_static]}]";
  const auto undisturbed = rig(kFamily);
  undisturbed->run();
  ASSERT_EQ(failure_of(*undisturbed), "");
  ASSERT_EQ(std::ranges::count(undisturbed->text(0), '\n'), 1 + 2 * (2 + 4 + 8) + 5 * 16);

  const auto moved = rig(kFamily);
  for (VirtualTime limit; moved->run_until(limit); limit += 1100us) moved->move_hosts();
  moved->run();
  EXPECT_EQ(failure_of(*moved), "");
  EXPECT_EQ(moved->text(0), undisturbed->text(0));
}

TEST_F(Checkpoint, payloads_that_repeat_or_nearly_do_arrive_whole_across_moves) {
  const auto moved = rig("[{hosts: 0, run: [./repeats, send_all]}, {hosts: 1, run: [./repeats, check_all]}]");
  for (VirtualTime limit; moved->run_until(limit); limit += 170us) moved->move_hosts();
  moved->run();
  EXPECT_EQ(moved->text(1), "12000 right\n");
}

TEST_F(Checkpoint, works_on_an_older_kernel_and_cpu) {
  go_without("dispatch landlock pagemap_scan");
  expect_moves_change_nothing(91us);
}

TEST_F(Checkpoint, works_where_no_process_may_read_another) {
  go_without("proc_mem");
  expect_moves_change_nothing(43us);
}

TEST_F(Checkpoint, says_why_if_even_the_list_of_pages_is_refused) {
  go_without("proc_mem proc_pages");
  EXPECT_THAT([&] { sample(); }, testing::ThrowsMessage<NoCheckpoint>(HasSubstr("/proc/PID/pagemap")));
}

TEST_F(Checkpoint, works_when_every_call_traps) {
  go_without("fast_path");
  expect_moves_change_nothing(91us);
}

TEST_F(Checkpoint, works_with_so_many_hosts_that_sends_bypass_the_cache) {
  const auto run = [&](bool moves) {
    const auto many = rig(R"([{hosts: 0-2, run: [./stateful_static, "{index}", "3"]}])",
                          {"topology.fat_tree.hosts_per_rack=128"});
    many->run_until(kTimeZero + 50us);
    if (moves) many->move_hosts();
    many->run();
    EXPECT_THAT(many->text(2), HasSubstr("done"));
    return many->records().hosts;
  };
  const std::vector<HostTotals> streamed = run(true);
  go_without("streaming");
  EXPECT_EQ(run(false), streamed);
}

TEST_F(Checkpoint, leaves_out_untouched_memory_and_code) {
  // The guest reserves a gigabyte and maps libc.
  EXPECT_LT(bytes_in(sample()), 1'500'000);
}

TEST_F(Checkpoint, of_a_flow_player_does_not_grow_with_its_list_of_flows) {
  const auto bytes_with = [&](std::string_view duration) {
    const auto playing = rig(R"([{hosts: all, run: [../../guests/transport, "{index}", "{flows}"]}])",
                             {fmt::format("traffic={{sizes: 10kB, load: 0.1, duration: {}}}", duration)});
    playing->run_until(kTimeZero + 200us);
    EXPECT_FALSE(playing->records().completions.empty());
    return bytes_in(playing->checkpoint()[0]);
  };
  EXPECT_LT(bytes_with("200ms"), bytes_with("1ms") + 50'000);  // 50,000 flows against 250
}

TEST_F(Checkpoint, of_a_flow_player_does_not_grow_with_the_length_of_its_collectives) {
  const auto bytes_with = [&](int iterations) {
    const auto playing = rig(
        R"([{hosts: all, run: [../../guests/transport, "{index}", "{flows}"]}])",
        {fmt::format("traffic={{ring_all_reduce: {{size: 8kB, iterations: {0}}}, permutation: {{size: 1kB, "
                     "iterations: {0}, compute: 1us}}, sizes: 10kB, load: 0.1, duration: 1ms}}",
                     iterations)});
    playing->run_until(kTimeZero + 200us);
    EXPECT_FALSE(playing->records().completions.empty());
    return bytes_in(playing->checkpoint()[0]);
  };
  EXPECT_LT(bytes_with(5000), bytes_with(100) + 50'000);
}

TEST_F(Checkpoint, stores_only_the_pages_that_have_changed) {
  const auto running = rig(kPrograms);
  const auto stored_at = [&](Duration time) {
    running->run_until(kTimeZero + time);
    running->records();
    running->checkpoint();
    return std::exchange(running->pages().plain_bytes, 0);
  };
  const size_t whole = stored_at(100us);
  EXPECT_EQ(stored_at(100us), 0);
  EXPECT_THAT(stored_at(110us), testing::AllOf(testing::Gt(0), testing::Lt(whole / 2)));
}

TEST_F(Checkpoint, any_damage_is_refused) {
  const Bytes whole = sample();
  Random random(4);
  for (int round = 0; round < 300; ++round) {
    Bytes damaged = whole;
    damaged[random.below(round < 50 ? 17 : damaged.size())] ^= '\xff';
    EXPECT_THROW(unpack_image(damaged), Error);
    EXPECT_THROW(unpack_image(whole.substr(0, random.below(whole.size()))), Error);
  }
}

// Damage beneath the checksum, as a bug would do it.
TEST_F(Checkpoint, the_parser_accepts_nothing_out_of_bounds) {
  const auto running = rig(kPrograms);
  running->run_until(kTimeZero + 100us);
  running->records();
  HostImage small = unpack_image(running->checkpoint()[0]);
  for (Extent& extent : small.block) extent.pages.resize(1);
  for (ProcessImage& process : small.processes) {
    for (MappingImage& mapping : process.mappings) {
      for (Extent& extent : mapping.changes) extent.pages.resize(1);
    }
  }
  const Bytes plain = encode(small);
  const Bytes packed = pack_image(small);
  const Bytes magic = packed.substr(0, packed.find('\n') + 1);
  Random random(5);
  unsigned accepted = 0;
  for (int round = 0; round < 5000; ++round) {
    Bytes damaged = plain;
    damaged[random.below(damaged.size())] = static_cast<char>(round % 2 == 0 ? random.next() : 0xff);
    try {
      for (const ProcessImage& process : unpack_image(magic + compress(damaged)).processes) {
        plan_processes(0, {process}, running->pages().reader).steps.front()([](ByteView) {});
        for (const MappingImage& mapping : process.mappings) {
          ASSERT_EQ(mapping.file.find('/'), std::string::npos);
          for (const Extent& change : mapping.changes) ASSERT_TRUE(mapping.range.contains(change.at));
        }
      }
      ++accepted;
    } catch (const Error&) {
    }
  }
  EXPECT_THAT(accepted, testing::AllOf(testing::Gt(0), testing::Lt(4000)));
}

}  // namespace
}  // namespace slowlight::supervisor
