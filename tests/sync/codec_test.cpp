#include <gtest/gtest.h>
#include <set>
#include <thread>

#include "base/codec.hpp"
#include "base/random.hpp"
#include "sync/bodies/retired_chunks.hpp"
#include "sync/window/packet_codec.hpp"
#include "sync/window/reduction.hpp"

namespace slowlight {
namespace {

Bytes random_bytes(Random& random, size_t size) {
  Bytes bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random.next());
  return bytes;
}

Parcel random_parcel(Random& random, size_t packets) {
  Parcel parcel;
  for (size_t i = 0; i < packets; ++i) {
    Packet& packet = parcel.packets.emplace_back(decode<Packet>(random_bytes(random, sizeof(Packet))));
    packet.time = time_from_ps(random.below(to_ps(kNever)));
    packet.source = NicId{packet.source.number % kNicsMax};
    packet.destination = NicId{packet.destination.number % kNicsMax};
    packet.flow >>= 8;
    if (!packet.has(Packet::kBrief)) packet.brief = 0;
    if (packet.has(Packet::kExtended))
      parcel.extensions.push_back({random_bytes(random, random.below(200)), 7});
  }
  return parcel;
}

// Returns the bytes that it took.
size_t round_trip(const Parcel& parcel) {
  window::PacketCodec sender(16), receiver(16);
  Bytes bytes;
  for (window::PacketCodec::Cursor at; at.packet < parcel.packets.size();)
    sender.encode(parcel, at, 1000, bytes);
  Parcel copy;
  for (transport::CompactReader in(bytes); !in.empty();) receiver.decode(in, copy);
  EXPECT_TRUE(encode(copy) == encode(parcel));
  return bytes.size();
}

TEST(PacketCodec, any_packets_come_back_as_they_were) {
  Random random(1);
  round_trip(random_parcel(random, 5000));
}

TEST(PacketCodec, packets_of_running_flows_take_a_fifth_of_their_size) {
  Random random(2);
  Parcel parcel;
  for (uint32_t i = 0; i < 10'000; ++i) {
    const auto flow = static_cast<uint16_t>(random.below(50));
    parcel.packets.push_back({.time = time_from_ns(i * 20),
                              .to = Inlet::of(ElementId{flow}, 3),
                              .bytes = 4200,
                              .sequence = i / 50,
                              .source = NicId{flow}});
  }
  EXPECT_LE(round_trip(parcel), 8 * parcel.packets.size());
}

TEST(PacketCodec, a_paced_flow_takes_two_bytes_a_packet) {
  Parcel parcel;
  for (uint32_t i = 0; i < 10'000; ++i)
    parcel.packets.push_back(
        {.time = time_from_ns(i * 84), .sequence = 8 * i, .flags = Packet::kBrief, .brief = 4 * i});
  EXPECT_LE(round_trip(parcel), 2.1 * parcel.packets.size());
}

TEST(PacketCodec, steps_of_every_width_and_sign_come_back) {
  Random random(3);
  const auto step = [&] {
    const uint64_t size = (uint64_t{1} << random.below(random.below(2) == 0 ? 10 : 34)) - random.below(3);
    return random.below(3) == 0 ? -size : size;
  };
  Parcel parcel;
  std::array<Packet, 3> flows{{{.flow = 1}, {.flow = 2}, {.flow = 3}}};
  VirtualTime time = kTimeZero + 1000s;
  for (Duration gap{}; parcel.packets.size() < 100'000;) {
    Packet& packet = flows[random.below(flows.size())];
    if (random.below(3) != 0) gap = Duration(step());
    packet.time = time += gap;
    packet.sequence += step();
    packet.brief += random.below(2) * step();
    packet.tos ^= random.below(8) == 0;
    packet.bytes ^= random.below(8) == 0;
    packet.body ^= random.below(8) == 0;
    if (random.below(8) == 0) packet.to = Inlet::of(ElementId(random.below(1000)), random.below(1000));
    parcel.packets.push_back(packet);
  }
  round_trip(parcel);
}

// A link between two machines, which checks every body that it carries.
class BodyCodec : public testing::Test {
 protected:
  // The mean cost of a body with a 60-byte header, once `payload` has had time to repeat.
  size_t steady_bytes(const auto& payload) {
    constexpr uint32_t kBodies = 2000;
    size_t total = 0;
    for (uint32_t i = 0; i < 2 * kBodies; ++i) {
      const size_t bytes = carry(header.replace(40, sizeof i, transport::bytes_of(i)) + payload(i)).size();
      if (i >= kBodies) total += bytes;
    }
    return total / kBodies;
  }

  Bytes write(const Bytes& body) {
    Bytes wire;
    encoder.encode({++sequence, 70'001, 262'143}, body, dictionary.match(body), wire, wire);
    return wire;
  }

  Bytes carry(const Bytes& body) {
    Bytes wire = write(body);
    const bodies::BodyKey key{sequence, 70'001, 262'143};
    transport::CompactReader in(wire);
    const auto [copy_key, copy] = decoder.decode(in, in);
    EXPECT_TRUE(in.empty() && copy_key == key && copy.assembled() == body);
    return wire;
  }

  Random random{3};
  Bytes header = random_bytes(random, 60);
  Bytes buffer = random_bytes(random, 128 << 10);
  uint32_t sequence = 0;
  bodies::Dictionary dictionary{1 << 20};
  bodies::BodyEncoder encoder{dictionary, 1000};
  bodies::BodyDecoder decoder{1000};
};

TEST_F(BodyCodec, blocks_of_a_reused_buffer_travel_as_references) {
  EXPECT_LE(steady_bytes([&](uint32_t i) { return buffer.substr(i % 32 * 4096, 4096); }), 24U);
}

TEST_F(BodyCodec, so_do_slices_at_any_offset) {
  EXPECT_LE(steady_bytes([&](uint32_t) { return buffer.substr(random.below(buffer.size() - 4096), 4096); }),
            4096U / 30);
}

TEST_F(BodyCodec, so_do_zeros) {
  EXPECT_LE(steady_bytes([](uint32_t) { return Bytes(4096, '\0'); }), 24U);
}

TEST_F(BodyCodec, fresh_bytes_cost_no_more_than_themselves) {
  EXPECT_LE(steady_bytes([&](uint32_t) { return random_bytes(random, 4096); }), 4096U + 24);
}

TEST_F(BodyCodec, new_text_is_compressed) {
  const auto text = [&](uint32_t) {
    Bytes lines;
    while (lines.size() < 4000)
      lines += fmt::format("a line of a log, which ends in the number {}\n", random.next() >> 32);
    return lines;
  };
  EXPECT_LE(steady_bytes(text), 2000U);
}

TEST_F(BodyCodec, a_header_alone_costs_what_changed) {
  EXPECT_LE(steady_bytes([](uint32_t) { return Bytes(); }), 10U);
}

TEST_F(BodyCodec, any_patchwork_survives_full_dictionaries) {
  for (int i = 0; i < 3000; ++i) {
    Bytes body = random_bytes(random, random.below(200));
    for (uint64_t pieces = random.below(6); pieces > 0; --pieces) {
      const size_t size = random.below(random.below(2) == 0 ? 300 : 13'000);
      const uint64_t kind = random.below(4);
      body += kind == 0   ? random_bytes(random, size)
              : kind == 1 ? Bytes(size, "\xa5x"[i % 2])
                          : buffer.substr(random.below(buffer.size()), size);
    }
    if (i % 20 == 0) buffer.replace(random.below(100'000), 20'000, random_bytes(random, 20'000));
    carry(body);
    dictionary.clear_if_full();
  }
  EXPECT_GT(dictionary.generation(), 0U);
}

TEST(BufferPool, every_size_gets_the_least_class_that_holds_it) {
  for (size_t bytes = 1; bytes <= bodies::kBufferBytesMax; ++bytes) {
    const bodies::SizeClass size = bodies::class_for(bytes);
    ASSERT_TRUE(bodies::bytes_of_class(size) >= bytes &&
                (size == 0 || bodies::bytes_of_class(size - 1) < bytes))
        << bytes;
  }
}

TEST(BufferPool, what_one_thread_frees_serves_the_others) {
  constexpr size_t kBodies = 500;
  std::set<const void*> places;
  for (int turn = 0; turn < 20; ++turn) {
    std::vector<bodies::StoredBody> made;
    const auto body = [&](size_t i) { return Bytes(4000, static_cast<char>(turn + i)); };
    std::jthread([&] {
      for (size_t i = 0; i < kBodies; ++i) made.push_back(bodies::StoredBody::of(body(i)));
    }).join();
    for (size_t i = 0; i < kBodies; ++i) {
      ASSERT_TRUE(made[i].assembled() == body(i));
      places.insert(made[i].address());
    }
  }
  EXPECT_LT(places.size(), 2 * kBodies);
}

TEST(BodyStore, agrees_with_a_map) {
  Random random(6);
  bodies::BodyStore store;
  std::map<uint32_t, Bytes> model;
  for (int i = 0; i < 50'000; ++i) {
    const bodies::BodyKey key{static_cast<uint32_t>(random.below(1 + i / 100)), 0, 1};
    if (i % 1000 == 0) store.grow_if_crowded();
    if (random.below(2) == 0 && !model.contains(key.sequence)) {
      store.put(key, bodies::StoredBody::of(model[key.sequence] = random_bytes(random, random.below(200))));
      continue;
    }
    const auto expected = model.extract(key.sequence);
    const auto taken = store.take(key);
    ASSERT_EQ(taken ? taken->assembled() : "none", expected ? expected.mapped() : "none");
  }
}

TEST(BodyStore, tells_apart_sources_that_differ_only_in_their_high_bits) {
  bodies::BodyStore store;
  const auto key_of = [](uint32_t i) {
    return bodies::BodyKey{UINT32_MAX, NicId{i << 16 | 0xffff}, NicId{i << 16}};
  };
  for (uint32_t i = 0; i < 4; ++i) store.put(key_of(i), bodies::StoredBody::of(Bytes(i, 'x')));
  store.grow_if_crowded();
  store.for_each(
      [&](bodies::BodyKey key, const bodies::StoredBody& body) { EXPECT_EQ(key, key_of(body.bytes())); });
  for (uint32_t i = 0; i < 4; ++i) EXPECT_EQ(store.take(key_of(i)).value().bytes(), i);
}

TEST_F(BodyCodec, stored_bodies_outlast_the_chunks_that_they_came_with) {
  bodies::BodyStore store;
  bodies::RetiredChunks retired;
  std::vector<Bytes> sent;
  for (size_t bytes = 0; bytes < 2 * bodies::RetiredChunks::kBytesMax; bytes += sent.back().size()) {
    const Bytes& body = sent.emplace_back(header + random_bytes(random, 30'000));
    carry(body);
    carry(body);
    const Bytes wire = write(body);
    transport::CompactReader in(wire);
    store.put({static_cast<uint32_t>(sent.size()), 0, 1}, decoder.decode(in, in).second);
    retired.add(decoder.take_forgotten());
    retired.free_if_many(store);
    dictionary.clear_if_full();
  }
  // A checkpoint files each under its destination.
  store.for_each(
      [](bodies::BodyKey key, const bodies::StoredBody&) { EXPECT_EQ(key.destination.number, 1); });
  size_t references = 0;
  for (uint32_t number = 0; const Bytes& body : sent) {
    const bodies::StoredBody stored = store.take({++number, 0, 1}).value();
    references += stored.copy_count();
    ASSERT_TRUE(stored.assembled() == body);
  }
  EXPECT_GT(references, 0U);
  EXPECT_LT(references, sent.size() * 3 / 4);
}

TEST(CompactNumbers, written_and_read_by_words_are_those_of_the_byte_loop) {
  Random random(1);
  for (int i = 0; i < 20'000; ++i) {
    const uint64_t value =
        i % 4 == 0 ? (uint64_t{1} << random.below(64)) - random.below(2) : random.next() >> random.below(64);
    Bytes expected;
    put_number(expected, value);
    transport::Fields<10> fields;
    fields.number(value);
    ASSERT_EQ(fields.view(), expected);
    const Bytes rest = random_bytes(random, random.below(10)), record = expected + rest;
    transport::CompactReader in(record);
    ASSERT_EQ(in.number(), value);
    ASSERT_EQ(in.take(rest.size()), rest);
    EXPECT_THROW(transport::CompactReader(ByteView(expected).substr(0, expected.size() - 1)).number(),
                 transport::WireError);
  }
}

// Damages `valid` in many ways. `parse` must finish or throw WireError, and sometimes does each.
void fuzz(const Bytes& valid, const auto& parse) {
  Random random(4);
  constexpr int kAttempts = 20'000;
  int refused = 0;
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    Bytes bytes = valid;
    for (uint64_t edits = 1 + random.below(4); edits > 0 && !bytes.empty(); --edits) {
      bytes.replace(random.below(bytes.size()), random.below(3), random_bytes(random, random.below(3)));
    }
    try {
      transport::CompactReader in(bytes);
      parse(in);
    } catch (const transport::WireError&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 0);
  EXPECT_LT(refused, kAttempts);
}

TEST_F(BodyCodec, damaged_records_are_refused_or_stay_in_bounds) {
  Bytes valid;
  for (size_t i = 0; i < 12; ++i)
    valid += carry(header + Bytes(i % 3 * 200, 'x') + buffer.substr(i % 2 * 50, 400) + header);
  fuzz(valid, [](transport::CompactReader& in) {
    for (bodies::BodyDecoder fresh(1000); !in.empty();) fresh.decode(in, in).second.assembled();
  });
}

TEST(PacketCodec, damaged_records_are_refused_or_stay_in_bounds) {
  Random random(5);
  Bytes valid;
  window::PacketCodec::Cursor at;
  window::PacketCodec(1000).encode(random_parcel(random, 6), at, 10'000, valid);
  fuzz(valid, [](transport::CompactReader& in) {
    Parcel parcel;
    window::PacketCodec(1000).decode(in, parcel);
  });
}

TEST(Notice, damaged_records_are_refused_or_stay_in_bounds) {
  Bytes valid;
  window::Notice{.step = 0, .marks = {{0, 1}, {2, 5}}}.write(valid);
  const window::Schedule schedule = window::make_schedule({}, 0, 3);
  fuzz(valid, [&](transport::CompactReader& in) {
    window::Reduction reduction(0, 3);
    reduction.post(schedule, {});
    reduction.receive(1, window::Notice::read(in));
    reduction.finish();
  });
}

}  // namespace
}  // namespace slowlight
