// Mutates valid encodings and feeds them to each parser of the control plane and the store, which must give a
// value or an Error and nothing else. SLOWLIGHT_FUZZ_ROUNDS makes it longer, for a build with sanitizers.
#include <gtest/gtest.h>

#include <algorithm>

#include "cluster/inputs/run_inputs.hpp"
#include "cluster/monitor/status.hpp"
#include "cluster/net/peer_service.hpp"
#include "cluster/protocol/messages.hpp"
#include "cluster/simulated_disk.hpp"
#include "cluster/store/fetched_checkpoint.hpp"
#include "cluster/store/part_writer.hpp"
#include "cluster/store/stored.hpp"

namespace slowlight {
namespace {

Bytes mutate(Bytes bytes, Random& random) {
  for (uint64_t changes = 1 + random.below(4); changes > 0 && !bytes.empty(); --changes) {
    const size_t at = random.below(bytes.size());
    switch (random.below(5)) {
      case 0:
        bytes[at] = static_cast<char>(random.next());
        break;
      case 1:  // a length or an index that is far too large, or just too large
        bytes.replace(at, 8,
                      encode(random.below(2) == 0 ? UINT64_MAX >> random.below(64) : bytes.size() - at));
        break;
      case 2:
        bytes.erase(at, random.below(16));
        break;
      case 3:
        bytes.insert(at, bytes.substr(random.below(bytes.size()), random.below(32)));
        break;
      default:
        bytes[at] ^= static_cast<char>(1 << random.below(8));
    }
  }
  return bytes;
}

void fuzz(const std::vector<Bytes>& samples, const std::function<void(const Bytes&)>& parse) {
  const char* const setting = std::getenv("SLOWLIGHT_FUZZ_ROUNDS");
  const uint64_t rounds = setting ? std::stoull(setting) : 10'000;
  for (const Bytes& sample : samples) parse(sample);
  Random random(samples.size());
  uint64_t refused = 0;
  for (uint64_t round = 0; round < rounds; ++round) {
    try {
      parse(mutate(samples[round % samples.size()], random));
    } catch (const Error&) {
      ++refused;
    } catch (const cereal::Exception&) {  // a variant's index
      ++refused;
    }
  }
  EXPECT_GT(refused, rounds / 20);
}

const Manifest kManifest{
    .ending = "done", .segments = {{1, 2}}, .checkpoints = {{{3}, {0, 1}}}, .pins = {{.path = "/bin/sh"}}};

TEST(Fuzz, control_messages) {
  using namespace message;
  const Inventory inventory{{{4}, {1, 2}}};
  const std::vector<Message> messages{
      {{}, Hello{{"head:1", 2, 3}}},
      {{}, RollCall{1, "secret"}},
      {{}, Idle{inventory}},
      {{}, Assign{"briefing", 1, CheckpointId{}, {{0, {1, 2}, {"", "a:1"}}}}},
      {{}, Finished{.failure = supervisor::HostFailure{.reason = "why"}, .costs = {.element_s = {1}}}},
      {{}, Keep{kManifest}},
      {{}, Hold{{{{}, 1, "segment"}}}},
      {{}, Prune{1, {}, {{2}}}},
      {{}, Leave{"cause", 1s}},
      {{}, Trouble{{}, "text", "peer"}}};
  std::vector<Bytes> samples;
  std::ranges::transform(messages, std::back_inserter(samples), encode<Message>);
  fuzz(samples, decode<Message>);
}

TEST(Fuzz, stored_records) {
  fuzz({encode(kManifest)}, decode<Manifest>);
  fuzz({encode(Roster{"running", 2us, {{"a:1"}}})}, decode<Roster>);
  fuzz({encode(Briefing{{1, "/out", 2, "inputs", kManifest.pins}, {2, {0, 1}}, {"a:1"}})}, decode<Briefing>);
  const Experiment experiment = parse_experiment(
      "{stop: 1s, topology: {fat_tree: {pods: 1, racks_per_pod: 2, hosts_per_rack: 2}, rate: 1Gbps, latency: "
      "1us},"
      " programs: [{hosts: all, run: [/bin/true]}]}",
      "/fuzz.yaml");
  fuzz({encode_inputs({experiment})}, [](ByteView bytes) {
    try {
      decode_inputs(bytes);
    } catch (const InputError&) {  // it reads as a later release's
    }
  });
  fuzz({seal("content")}, [](const Bytes& record) {
    const auto content = unseal(record);
    if (!content) throw Error("refused");
    EXPECT_EQ(content, "content");
  });
}

TEST(Fuzz, requests_to_a_workers_port) {
  SimulatedDisk disk;
  disk.append("id", "private");
  fuzz({encode(PeerRequest{request::Read{"run-1/../id", 0, 100}}),
        encode(PeerRequest{request::List{"run-1"}})},
       [&](const Bytes& bytes) {
         EXPECT_EQ(serve_disk(disk, decode<PeerRequest>(bytes)).find("private"), Bytes::npos);
       });
}

TEST(Fuzz, checkpoint_files_give_their_chunks_or_an_error) {
  const PartName name{RunFolder(1), {1}, 0};
  SimulatedDisk origin;
  name.folder.make(origin);
  PartWriter writer(origin, name.folder, name.part, 0);
  Pages pages;
  PageStore::Writer element(writer.begin(name.checkpoint, {}), 3);
  element.put("some memory", pages);
  element.flush();
  const Chunks chunks{{0, "zero"}, {3, Bytes(100, 't')}};
  writer.finish(chunks);
  const Bytes file = origin.read_whole(name.file()).value();
  const auto load = [&](const Bytes& bytes) {
    SimulatedDisk disk = origin.clone();
    disk.remove(name.file());
    disk.append(name.file(), bytes);
    FetchedCheckpoint fetched(disk, "scratch", 0);
    fetched.fetch(disk, name, std::vector<ElementId>{0, 3});
    EXPECT_EQ(fetched.chunks(), chunks);
    Bytes memory;
    fetched.pages().read(pages, memory);
    EXPECT_EQ(memory, "some memory");
  };
  fuzz({file}, load);

  // Again behind the index's checksum, which otherwise stops nearly all at the door.
  const auto size = decode<uint32_t>(file.substr(0, 4));
  fuzz({unseal(file.substr(4, size)).value()}, [&](const Bytes& index) {
    const Bytes record = seal(index);
    load(encode(static_cast<uint32_t>(record.size())) + record + file.substr(4 + size));
  });
}

}  // namespace
}  // namespace slowlight
