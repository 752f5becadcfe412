#include <gtest/gtest.h>

#include "base/scratch_folder.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/local_disk.hpp"

namespace slowlight {
namespace {

TEST(StoredRunRecord, is_closed_while_it_carries_a_private_file) {
  const ScratchFolder folder;
  LocalDisk ledger(folder.path());
  for (const char* name : {kPrivateHashesPinName, kPrivateAnswersPinName}) {
    store_run(ledger, {.pins = {note_pin(name, "secret")}});
    EXPECT_EQ(fs::status(folder.path() / kRunFile).permissions(), fs::perms(0600));
  }
}

}  // namespace
}  // namespace slowlight
