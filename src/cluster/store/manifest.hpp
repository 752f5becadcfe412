// What is recorded about a run: how it started, and one manifest for each committed epoch.
//
// Each manifest names the one before by checksum. Records from different attempts at an epoch can therefore
// lie side by side, on any disk, and never be taken for one history. An epoch that is run again keeps its
// name, whatever comes of it, so neighbours must also agree on the seam between them.
#pragma once

#include <compare>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/codec.hpp"
#include "base/id_table.hpp"
#include "files/pin.hpp"
#include "results/balance.hpp"
#include "results/run_state.hpp"

namespace slowlight {

using RunId = uint64_t;
using EpochNumber = uint32_t;  // from 0

// An epoch is ordered only once the one this far before it is committed.
inline constexpr EpochNumber kUnsettledMax = 3;

// One attempt to go on with a run, on one set of workers. Later ones compare greater.
struct Incarnation {
  using Plain = void;
  uint32_t number = 0;
  uint32_t nonce = 0;  // random, since two coordinators that cannot see each other may pick one number

  auto operator<=>(const Incarnation&) const = default;
};

struct RunRecord {
  RunId id = 0;
  std::string output;     // the folder's absolute path at launch, by which `resume` finds the workers' copies
  int64_t launch_ns = 0;  // CLOCK_REALTIME
  Bytes inputs;           // the experiment, which the protocol does not look into
  Pins pins;              // of the programs

  void serialize(auto& archive) { archive(id, output, launch_ns, inputs, pins); }
};

// One attempt at an epoch.
struct EpochId {
  using Plain = void;
  EpochNumber epoch = 0;
  Incarnation incarnation;

  auto operator<=>(const EpochId&) const = default;
};

// It holds the state at that epoch's start.
using CheckpointId = EpochId;

// A checkpoint has one part from each partition that made it, and a part has one chunk for each element.
struct Checkpoint {
  CheckpointId id;
  Owners parts;

  void serialize(auto& archive) { archive(id, parts); }
};

// It has no bytes if the partition sat out.
struct SegmentRef {
  using Plain = void;
  uint64_t bytes = 0;
  uint64_t checksum = 0;
};

// What the run has cost so far, over all its coordinators.
struct Spent {
  double wall_s = 0;
  double setup_s = 0;
  double cpu_s = 0;

  void serialize(auto& archive) { archive(wall_s, setup_s, cpu_s); }
};

// Dates an epoch, as a measurement in its first segment: a file's own date does not survive being copied or
// rebuilt. It is the coordinator's calendar time less Spent::wall_s, so it moves on with every resume.
struct WallOrigin {
  using Plain = void;
  static constexpr const char* kKind = "wall.origin";

  std::chrono::system_clock::time_point time;
};

struct Seams {
  using Plain = void;
  Seam start, end;

  bool operator==(const Seams&) const = default;
};

struct Manifest {
  EpochNumber epoch = 0;
  Incarnation incarnation;
  uint64_t previous = 0;  // the last manifest's identity(), or the RunId
  VirtualTime end;
  std::optional<std::string> ending;    // in the last epoch: why the run ended
  std::vector<SegmentRef> segments;     // by partition
  std::vector<Checkpoint> checkpoints;  // made since the last manifest; the disks may not hold them
  Pins pins;                            // likewise
  EpochTiming timing;
  Spent spent;
  std::optional<Seams> seams;  // none in a stand-in, or from model 10 or earlier

  // In a replacement: the identity of the manifest that it replaces, by which the next one names it.
  uint64_t stands_for = 0;

  uint64_t identity() const;
  bool is_stand_in() const { return segments.empty(); }  // for one that was lost
  // As far as both can tell.
  bool joins(const Manifest& next) const { return !seams || !next.seams || seams->end == next.seams->start; }

  // The top bit of the number says that seams follow, so one without keeps its bytes, and so its identity.
  template <class Archive>
  void serialize(Archive& archive) {
    constexpr EpochNumber kHasSeams = 1U << 31;
    EpochNumber number = seams ? epoch | kHasSeams : epoch;
    archive(number, incarnation, previous, end, ending, segments, checkpoints, pins, timing, spent);
    if constexpr (std::is_same_v<Archive, Decoder>) {
      epoch = number & ~kHasSeams;
      seams = number == epoch ? std::nullopt : std::optional(Seams{});
    }
    if (seams) archive(*seams);
  }
};

// A manifest as it is kept anywhere but under its own name in the output folder.
struct ManifestCopy {
  Manifest manifest;
  uint32_t model = 0;  // that ran its epoch; 0 if it may be an earlier one

  void serialize(auto& archive) { archive(manifest, manifest.stands_for, model); }
};

// A run's manifests. All but the last few lie compressed, in blocks that its copies share, since a run of
// days has hundreds of thousands, and a checkpoint's names every element.
class Epochs {
  using Block = std::shared_ptr<const std::vector<Manifest>>;

 public:
  // What it refers to lasts until it moves on.
  class Iterator {
   public:
    using value_type = Manifest;
    using difference_type = ptrdiff_t;

    Iterator() = default;
    Iterator(const Epochs* epochs, size_t at) : epochs_(epochs), at_(at) {}
    const Manifest& operator*() const { return epochs_->find(at_, block_); }
    Iterator& operator++() { return ++at_, *this; }
    void operator++(int) { ++at_; }
    bool operator==(const Iterator& other) const { return at_ == other.at_; }

   private:
    const Epochs* epochs_ = nullptr;
    size_t at_ = 0;
    mutable Block block_;
  };

  // Epochs in a row from one incarnation, of which only the last may name checkpoints or pins.
  struct Outline {
    Incarnation incarnation;
    EpochNumber first = 0, end = 0;
    std::vector<CheckpointId> checkpoints;
    bool has_pins = false;
  };

  Epochs() = default;
  Epochs(std::initializer_list<Manifest> manifests) : last_(manifests) {}

  size_t size() const { return packed_.size() * kPerBlock + last_.size(); }
  bool empty() const { return last_.empty(); }
  Iterator begin() const { return {this, 0}; }
  Iterator end() const { return {this, size()}; }
  const Manifest operator[](size_t epoch) const { return *Iterator(this, epoch); }
  const Manifest& back() const { return last_.back(); }
  Manifest& back() { return last_.back(); }

  Manifest& emplace_back(Manifest manifest);
  void push_back(Manifest manifest) { emplace_back(std::move(manifest)); }
  void replace(const Manifest& manifest);  // of its epoch
  void keep_first(size_t count);

  // Of all epochs, in order. Neither takes longer for the plain ones of a long run.
  std::vector<Outline> outline() const;
  void add_pins_to(Pins& pins) const;

 private:
  static constexpr size_t kPerBlock = 128;

  // `block` keeps it, if it was packed.
  const Manifest& find(size_t epoch, Block& block) const;

  struct Packed {
    explicit Packed(std::vector<Manifest> manifests);
    std::vector<Manifest> unpack() const;

    std::vector<Outline> outline;
    Bytes bytes;
  };

  std::vector<std::shared_ptr<const Packed>> packed_;
  std::vector<Manifest> last_;  // empty only if there are none
};

// A run, as far as it is committed.
struct History {
  RunRecord run;
  Epochs epochs;
  uint32_t incarnations = 0;  // the highest number used, whether or not it committed anything
  uint32_t model = 0;         // that ran all its epochs again; 0 if none has

  // Epochs that must be run again and replaced before anything new is committed: the damaged ones, or all.
  std::set<EpochNumber> unproven;
  bool is_of_another_model = false;  // so they may well come out differently
  // The files of replacements that could not be read. All that they may have replaced is among those epochs.
  std::vector<std::string> damaged_records;

  // What the next manifest must give as `previous`.
  uint64_t head() const { return epochs.empty() ? run.id : epochs.back().identity(); }
  VirtualTime end() const { return epochs.empty() ? kTimeZero : epochs.back().end; }
  bool is_complete() const { return !epochs.empty() && epochs.back().ending && unproven.empty(); }
  Pins pins() const;

  // Of all the unproven epochs.
  void take_replacements(const std::vector<Manifest>& replacements);
};

// For the user, in whole nanoseconds.
std::string show_instant(VirtualTime time);

// As a part of a file's name.
std::string name_of(EpochNumber epoch, Incarnation incarnation);

}  // namespace slowlight
