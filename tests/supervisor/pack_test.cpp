#include "supervisor/pack.hpp"

#include "supervisor/process/machine.hpp"
#include "supervisor/rigged.hpp"

namespace slowlight::supervisor {
namespace {

using Packs = Rigged;

TEST_F(Packs, hosts_with_linuxs_stack_share_only_behind_keys_or_if_asked_and_without_modules) {
  const auto running = rig("[{hosts: 0, run: [./misbehave, doze]}]");
  Experiment experiment = running->experiment();
  const HostId hosts[] = {0, 1, 2};
  const auto packs = [&] { return plan_packs(experiment, running->topology(), hosts, 1).size(); };
  EXPECT_EQ(packs(), 1);
  experiment.host.kernel.emplace();
  EXPECT_EQ(packs(), has_protection_keys() ? 1 : 3);
  setenv("SLOWLIGHT_TEST_WITHOUT", "keys", 1);
  EXPECT_EQ(packs(), 3);
  experiment.host.per_process = 8;
  EXPECT_EQ(packs(), 1);
  experiment.host.kernel->recipe.modules = {"sctp"};
  EXPECT_EQ(packs(), 3);
  unsetenv("SLOWLIGHT_TEST_WITHOUT");
}

}  // namespace
}  // namespace slowlight::supervisor
