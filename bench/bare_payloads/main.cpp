// The floor under fresh payloads: what a page of them costs with no packets, no processes and no translation.
//
//   bare_payloads THREADS MEGABYTES        that each thread goes round, as a run goes round its hosts
//
// The memory is touched beforehand, and has small pages, as a guest's has.
#include <fmt/core.h>
#include <immintrin.h>

#include <barrier>
#include <chrono>
#include <cstring>
#include <functional>
#include <thread>
#include <vector>

#include "base/check.hpp"
#include "base/prefetch.hpp"
#include "common/payload.hpp"
#include "rdma/content.hpp"

namespace slowlight {
namespace {

constexpr size_t kPageBytes = 4096, kMessagePages = 256, kMessageBytes = kMessagePages * kPageBytes;

struct alignas(kPageBytes) Page {
  char bytes[kPageBytes];
};

void stream(Page& to, const Page& from) {
  for (size_t i = 0; i < kPageBytes / sizeof(__m128i); ++i)
    _mm_stream_si128(reinterpret_cast<__m128i*>(&to) + i, reinterpret_cast<const __m128i*>(&from)[i]);
}

void hash(const Page& page) { CHECK(rdma::hash_of({page.bytes, kPageBytes}) != 0); }

// Three areas, and passes over them. Each pass finds its area cold.
class Passes {
 public:
  explicit Passes(size_t pages) : pages_(pages), sent_(pages + 1), held_(pages + 1), received_(pages + 1) {}

  void make_messages() {
    for (size_t i = 0; i < pages_; i += kMessagePages) guest::fill_payload(i, at(sent_, i), kMessageBytes);
  }
  void check_messages() {
    for (size_t i = 0; i < pages_; i += kMessagePages)
      CHECK(guest::payload_matches(i, at(received_, i), kMessageBytes));
  }
  void copy_once() { copy(received_, sent_, true); }
  void copy_twice() {
    copy(held_, sent_, true);
    copy(received_, held_, false);
  }

  // A socket's buffers stay in the cache.
  void make_and_check_datagrams() {
    for (size_t i = 0; i < pages_; ++i) {
      guest::fill_payload(i, buffer_.bytes, kPageBytes);
      CHECK(guest::payload_matches(i, buffer_.bytes, kPageBytes));
    }
  }
  void carry_datagrams() {
    for (size_t i = 0; i < pages_; ++i) stream(held_[i], buffer_);
    for (size_t i = 0; i < pages_; ++i) {
      prefetch_line(&held_[i + 1]);
      hash(buffer_ = held_[i]);
    }
  }

 private:
  static char* at(std::vector<Page>& area, size_t page) { return reinterpret_cast<char*>(&area[page]); }

  void copy(std::vector<Page>& to, const std::vector<Page>& from, bool hashes) const {
    for (size_t i = 0; i < pages_; ++i) {
      prefetch_line(&from[i + 1]);
      stream(to[i], from[i]);
      if (hashes) hash(from[i]);
    }
  }

  Page buffer_{};
  size_t pages_;
  std::vector<Page> sent_, held_, received_;
};

void measure(size_t pages, std::barrier<>& all, bool prints) {
  const auto time = [&](const char* name, size_t count, const std::function<void()>& work) {
    all.arrive_and_wait();
    const auto start = std::chrono::steady_clock::now();
    work();
    const std::chrono::duration<double, std::nano> taken = std::chrono::steady_clock::now() - start;
    if (prints) fmt::print("{:5.0f} ns a page: {}\n", taken.count() / static_cast<double>(count), name);
  };
  std::unique_ptr<Passes> passes;
  time("its first touch", 3 * pages, [&] { passes = std::make_unique<Passes>(pages); });
  time("messages, made", pages, [&] { passes->make_messages(); });
  time("messages, hashed and copied once", pages, [&] { passes->copy_once(); });
  time("messages, hashed and copied twice", pages, [&] { passes->copy_twice(); });
  time("messages, checked", pages, [&] { passes->check_messages(); });
  time("datagrams, made and checked", pages, [&] { passes->make_and_check_datagrams(); });
  time("datagrams, hashed and copied twice", pages, [&] { passes->carry_datagrams(); });
}

}  // namespace
}  // namespace slowlight

int main(int count, char** arguments) {
  if (count != 3) {
    fmt::print(stderr, "usage: bare_payloads THREADS MEGABYTES\n");
    return 2;
  }
  const int thread_count = std::stoi(arguments[1]);
  const size_t pages = std::stoul(arguments[2]) * slowlight::kMessagePages;
  std::barrier all(thread_count);
  std::vector<std::jthread> threads(thread_count);
  for (std::jthread& thread : threads)
    thread = std::jthread(slowlight::measure, pages, std::ref(all), &thread == threads.data());
}
