#include <gtest/gtest.h>

#include <set>

#include "base/held_pages.hpp"
#include "base/random.hpp"

namespace slowlight {
namespace {

TEST(PageStore, keeps_once_each_page_that_the_last_checkpoint_lacked) {
  HeldPages held;
  PageStore& store = held.new_store();
  Random random(1);
  std::set<Bytes> last;
  for (const int count : {3, 9000, 9000, 500, 20'000}) {
    PageStore::Writer writer(store, 0);
    std::set<Bytes> present;
    Pages pages;
    Bytes whole, read;
    size_t new_bytes = 0;
    for (int i = 0; i < count; ++i) {
      const Bytes page = std::to_string(random.below(12'000));
      writer.put(page, pages);
      whole += page;
      if (present.insert(page).second && !last.contains(page)) new_bytes += page.size();
    }
    writer.flush();
    store.end_checkpoint();
    EXPECT_EQ(std::exchange(held.plain_bytes, 0), new_bytes);
    held.reader.read(pages, read);
    EXPECT_TRUE(read == whole);
    last = present;
  }
}

TEST(PageReader, refuses_a_bundle_that_is_changed_or_cut_anywhere) {
  Bytes sound, read;
  PageStore store(0, [&](BundleId, size_t, Bytes bundle) { sound = std::move(bundle); });
  PageStore::Writer writer(store, 0);
  Pages pages;
  writer.put("some bytes, and some bytes, and some more bytes", pages);
  writer.flush();
  for (size_t at = 0; at < sound.size(); ++at) {
    Bytes changed = sound;
    changed[at] ^= 1;
    for (const Bytes& bundle : {changed, sound.substr(0, at)})
      EXPECT_THROW(PageReader([&](BundleId) { return bundle; }).read(pages, read), DecodeError);
  }
}

}  // namespace
}  // namespace slowlight
