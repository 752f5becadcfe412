#include "base/compress.hpp"

#include <gtest/gtest.h>
#include <malloc.h>
#include <sys/resource.h>

#include "base/codec.hpp"
#include "base/error.hpp"
#include "base/random.hpp"

namespace slowlight {
namespace {

TEST(Compress, decompress_returns_the_input_or_throws) {
  const Bytes text(10000, 'a');
  Bytes frame = compress(text);
  EXPECT_EQ(decompress(frame, text.size()), text);
  EXPECT_THROW(decompress(frame, text.size() - 1), Error);
  frame.back() ^= 1;
  EXPECT_THROW(decompress(frame, text.size()), Error);
}

TEST(Compress, no_hints_can_change_the_bytes) {
  Random random(3);
  for (int round = 0; round < 400; ++round) {
    const size_t size =
        round % 4 == 0 ? random.below(5) * (128 << 10) + random.below(12) : random.below(2 << round % 20);
    const uint64_t words = 1 + random.below(round % 3 == 0 ? 3 : 3000);
    Bytes bytes;
    std::vector<RepeatHint> hints;
    while (bytes.size() < size) {
      const auto word = static_cast<uint32_t>(random.below(words));
      if (random.below(8) > 0)
        hints.push_back({static_cast<uint32_t>(bytes.size()), random.below(8) > 0 ? word : 0});
      bytes += round % 5 == 0 ? encode(mix(word))
                              : Bytes(word % 40, static_cast<char>(word)) + std::to_string(word);
    }
    bytes.resize(size);
    ASSERT_EQ(decompress(compress(bytes, hints), size), bytes) << round;
  }
}

TEST(Compress, right_hints_save_room) {
  Random random(4);
  Bytes bytes;
  std::vector<RepeatHint> hints;
  while (bytes.size() < 600'000) {
    const auto word = static_cast<uint32_t>(random.below(20));
    hints.push_back({static_cast<uint32_t>(bytes.size()), word});
    for (uint64_t part = 0; part < 5; ++part) bytes += encode(mix(word, part));
  }
  EXPECT_LT(compress(bytes, hints).size(), bytes.size() / 10);
}

TEST(Compress, parts_come_back_as_one) {
  Bytes text;
  for (int row = 0; text.size() < 20 << 20; ++row) text += std::to_string(row) + Bytes(100, ' ');
  const Bytes packed = compress_in_parts(text, "head");
  ASSERT_TRUE(packed.starts_with("head"));
  const ByteView frames = ByteView(packed).substr(4);
  EXPECT_TRUE(decompress(frames, text.size()) == text);
  EXPECT_THROW(decompress(frames, text.size() - 1), Error);
  EXPECT_THROW(decompress(frames.substr(0, frames.size() - 1), text.size()), Error);
}

#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)  // which die when memory runs out
// There is room for the frame, and none for the library's tables.
void compress_without_memory() {
  const Bytes bytes(200'000, 1);
  mallopt(M_MMAP_THRESHOLD, 1 << 20);
  void* volatile room = malloc(300'000);
  const rlimit none{1, 1};
  setrlimit(RLIMIT_DATA, &none);
  [[maybe_unused]] static void* volatile taken;
  while (void* more = malloc(4096)) taken = more;
  free(room);
  try {
    compress(bytes);
  } catch (const std::bad_alloc&) {
    _exit(7);
  }
}

TEST(Compress, a_lack_of_memory_is_no_internal_error) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // a new process, whose thread has no context yet
  EXPECT_EXIT(compress_without_memory(), testing::ExitedWithCode(7), "");
}
#endif

TEST(Compress, frames_of_any_sizes_come_back_as_one_and_each_is_checked) {
  Random random(6);
  for (int round = 0; round < 8; ++round) {
    Bytes text, frames;
    std::vector<size_t> ends;
    for (char letter = 'a'; letter < 'f'; ++letter) {
      const Bytes part(random.below(4) == 0 ? random.below(2) : (2 << 20) + random.below(8) - 1, letter);
      text += part;
      ends.push_back((frames += compress(part)).size());
    }
    ASSERT_TRUE(decompress(frames, text.size()) == text) << round;
    frames[ends[round % ends.size()] - 1] ^= 1;
    EXPECT_THROW(decompress(frames, text.size()), Error) << round;
  }
}

}  // namespace
}  // namespace slowlight
