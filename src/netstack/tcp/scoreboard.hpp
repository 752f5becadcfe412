// What a connection has been given to send and has not had acknowledged, and which of it is believed lost.
//
// The stream is cut into chunks as it is written, each in the buffer in which it will first travel, so a
// payload is copied only once unless it is sent again, and not at all if it repeats. Losses are found by RACK
// (RFC 8985): a chunk is lost when one that was sent later has arrived and a reordering window has passed.
// Cursors keep the work for each acknowledgement proportional to what it newly says, however large the
// window.
#pragma once

#include <span>

#include "base/prefetch.hpp"
#include "netstack/tcp/round_trip.hpp"
#include "netstack/tcp/segment.hpp"
#include "netstack/tcp/segment_buffers.hpp"

namespace slowlight::netstack::tcp {

struct Chunk {
  bool is_fin() const { return buffer == TransmitPool::kNone; }
  Offset end() const { return begin + bytes + is_fin(); }
  bool has_buffer() const { return !repeated && !is_fin(); }
  void release(SegmentBuffers& buffers) const {
    if (repeated) return buffers.give_back_repeated();
    if (!is_fin()) buffers.give_back(buffer);
  }

  Offset begin;
  VirtualTime sent;             // the last time
  TransmitPool::Buffer buffer;  // kept; kNone for the FIN, which is a chunk of its own
  uint16_t bytes;
  bool sacked : 1;
  bool lost : 1;  // and not sent again since
  bool resent : 1;
  bool repeated : 1;  // then `buffer` is its place in the RepeatedBuffer
};

// What one acknowledgement newly said.
struct Delivery {
  VirtualTime echoed = kNever;  // nothing sent after this drew it, by its timestamp
  uint32_t chunks = 0;
  VirtualTime earliest_sent = kNever;  // these two are of the chunks that were sent only once
  VirtualTime latest_sent = kTimeZero;
  bool of_resent = false;  // a chunk that was sent again is acknowledged cumulatively
};

class Scoreboard {
 public:
  Offset acknowledged() const { return acknowledged_; }  // SND.UNA
  Offset next() const { return next_; }                  // SND.NXT
  Offset end() const { return end_; }                    // of all that has been written

  uint32_t outstanding() const { return sent_; }  // these four count chunks
  uint32_t sacked() const { return sacked_; }
  uint32_t lost() const { return lost_; }
  uint32_t in_flight() const { return sent_ - sacked_ - lost_; }
  uint32_t resends_in_flight() const;  // walks the queue
  uint32_t reorderings() const { return reorderings_; }
  bool has_seen_reordering() const { return reorderings_ != 0; }
  Offset delivered_end() const { return delivered_end_; }

  // The headers that will be written next.
  void prefetch_unsent(SegmentBuffers& buffers) const {
    for (uint32_t index = sent_; index < std::min(chunks_.size(), sent_ + 3); ++index)
      if (chunks_[index].has_buffer()) prefetch_line_to_write(buffers.data(chunks_[index].buffer));
  }

  // Those, and both ends of the queue.
  void foresee(Forecast& forecast, SegmentBuffers& buffers) const {
    if (chunks_.empty()) return;
    forecast.add(&chunks_.front(), 256);
    forecast.add(&chunks_[sent_], 192);
    for (uint32_t index = sent_; index < std::min(chunks_.size(), sent_ + 3); ++index) {
      const Chunk& chunk = chunks_[index];
      if (chunk.has_buffer()) forecast.add(buffers.data(chunk.buffer));
      if (chunk.repeated) forecast.add(buffers.repeated().data(chunk.buffer), PoolLayout::kSmallBytes);
    }
  }

  // ---- Writing ----

  Chunk* unsent_tail() const { return sent_ < chunks_.size() ? &chunks_.back() : nullptr; }
  void append(Arena& arena, TransmitPool::Buffer buffer) { chunks_.push_back(arena, {end_, {}, buffer}); }
  void append_repeated(Arena& arena, uint32_t place) {
    chunks_.push_back(arena, {.begin = end_, .buffer = place, .repeated = true});
  }
  void extend_tail(uint32_t bytes) {
    chunks_.back().bytes += bytes;
    end_ += bytes;
  }
  void append_fin(Arena& arena) {
    append(arena, TransmitPool::kNone);
    ++end_;
  }

  // Cuts the next unsent chunk to `bytes`. The caller has copied the rest into `buffer`.
  void split_unsent(Arena& arena, uint32_t bytes, TransmitPool::Buffer buffer);

  // ---- Sending ----

  Chunk* next_unsent() const { return sent_ < chunks_.size() ? &chunks_[sent_] : nullptr; }
  Chunk* next_lost() { return lost_ != 0 ? &find_lost() : nullptr; }
  Chunk& last_sent() const { return chunks_[sent_ - 1]; }
  void on_sent(Arena& arena, Chunk& chunk, VirtualTime now);

  // ---- Acknowledgements ----

  void acknowledge(SegmentBuffers& buffers, Offset up_to, VirtualTime now, const RoundTrip& rtt,
                   Delivery& delivery);
  void sack(std::span<const Range> blocks, VirtualTime now, const RoundTrip& rtt, Delivery& delivery);

  // A retransmission turned out needless: tolerate more reordering.
  void on_duplicate_sack();
  void on_recovery_ended();

  // Marks what RACK takes for lost.
  struct Findings {
    VirtualTime again = kNever;  // when to look again
    bool resend_lost = false;
  };
  Findings detect_losses(VirtualTime now, const RoundTrip& rtt, bool recovering);

  void mark_first_lost();
  void mark_overdue_lost(VirtualTime now);  // after a timeout
  void unmark_losses();

  void release(Arena& arena, SegmentBuffers& buffers);

 private:
  struct Resend {
    Offset begin;
    VirtualTime sent;
  };

  uint32_t index_of(Offset offset) const;  // of the first chunk that ends after it
  Chunk& find_lost();
  void mark_lost(Chunk& chunk);
  void note_reordering() { reorderings_ += reorderings_ != UINT32_MAX; }
  void on_delivered(Chunk& chunk, VirtualTime now, const RoundTrip& rtt, Delivery& delivery);
  Duration reordering_window(const RoundTrip& rtt, bool recovering) const;

  Ring<Chunk> chunks_;
  uint32_t sent_ = 0;  // how many of them have been sent
  uint32_t sacked_ = 0;
  uint32_t lost_ = 0;
  uint32_t reorderings_ = 0;        // stops at its largest value
  uint8_t window_steps_ = 1;        // the reordering window, in quarters of the least round trip
  uint8_t window_persistence_ = 0;  // recoveries until it shrinks again
  Offset acknowledged_ = 1;
  Offset next_ = 1;
  Offset end_ = 1;

  // Of the delivered chunks, the one that was sent last.
  VirtualTime rack_sent_ = kTimeZero;
  Offset rack_end_ = 0;
  Duration rack_rtt_{};
  Offset delivered_end_ = 0;     // the highest
  Offset delivered_before_ = 0;  // delivered_end_ before the acknowledgement in hand

  Offset judged_ = 0;           // every first transmission before this is delivered or was marked lost
  Offset first_lost_ = 0;       // no chunk before this is marked lost
  Offset window_raised_ = 0;    // next_ when the reordering window last grew
  Ring<Resend> resends_;        // retransmissions yet to be judged, oldest first
  Range known_blocks_[3] = {};  // the last acknowledgement's
};

}  // namespace slowlight::netstack::tcp
