// Reads committed/ far enough to tell that `resume` and `replay` would find all of it: the chain of
// manifests, the segments that each lists, and the copies of the files that programs read. Each epoch must
// start from the very state in which the last one ended, and the last end in that of hosts.csv and
// links.csv.
#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <cereal/types/tuple.hpp>
#include <map>
#include <set>

#include "base/codec.hpp"
#include "base/compress.hpp"
#include "base/random.hpp"
#include "base/side_by_side.hpp"
#include "verify/checks.hpp"
#include "verify/segments.hpp"

namespace slowlight::verify {
namespace {

struct StoredPin {
  uint64_t question = 0;
  std::string path;
  uint8_t kind = 0;
  uint64_t size = 0;
  uint64_t blob_high = 0, blob_low = 0;  // both zero if it holds no bytes
  int64_t modified_s = 0;
  std::string link_target;

  void serialize(auto& archive) {
    archive(question, path, kind, size, blob_high, blob_low, modified_s, link_target);
  }
};

struct StoredRun {
  uint64_t id = 0;
  std::vector<StoredPin> pins;

  void serialize(auto& archive) {
    std::string output, inputs;
    int64_t launch_ns = 0;
    archive(id, output, launch_ns, inputs, pins);
  }
};

// The run's state between two epochs.
struct StoredSeam {
  using Plain = void;
  int64_t time_ps = 0;
  uint64_t hosts = 0, wires = 0, dropped = 0;

  bool operator==(const StoredSeam&) const = default;
};

struct StoredManifest {
  static constexpr uint32_t kHasSeams = 1U << 31;  // in `number`, from model 11 on

  uint32_t number = 0, incarnation = 0, nonce = 0;
  uint64_t previous = 0;
  int64_t end_ps = 0;
  std::optional<std::string> ending;
  std::vector<std::pair<uint64_t, uint64_t>> segments;  // the size and checksum of each
  std::vector<std::pair<std::array<uint32_t, 3>, std::vector<uint32_t>>> checkpoints;
  std::vector<StoredPin> pins;
  std::tuple<double, double, std::string, uint32_t, std::optional<int64_t>, int64_t, uint32_t> timing;
  std::array<double, 3> spent{};
  StoredSeam at_start, at_end;

  uint32_t epoch() const { return number & ~kHasSeams; }
  bool has_seams() const { return (number & kHasSeams) != 0; }

  void serialize(auto& archive) {
    archive(number, incarnation, nonce, previous, end_ps, ending, segments, checkpoints, pins, timing, spent);
    if (has_seams()) archive(at_start, at_end);
  }
};

// With the checksum by which the next manifest names it.
using ChainedManifest = std::pair<StoredManifest, uint64_t>;
using Replacements = std::map<std::pair<int64_t, uint64_t>, ChainedManifest>;  // by epoch and predecessor

uint64_t checksum(ByteView bytes, uint64_t seed = 0) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

class Committed {
 public:
  explicit Committed(const Record& record) : record_(record), folder_(record.folder / "committed") {}

  std::string check() {
    if (!is_directory(folder_))
      throw BadRecord("committed/ is missing, so the run can be neither mended nor replayed");
    const auto run = parse<StoredRun>(content_of("run"));
    find_joined();
    const auto [last, epochs] = check_epochs(run.id);
    if (last.has_seams() && last.at_end.hosts != hash_of_hosts())
      throw BadRecord("hosts.csv is not what the committed epochs come to");
    if (received_.is_known && received_.sum != received_sum_of(record_.links))
      throw BadRecord("links.csv.zst does not have what the committed epochs received");
    check_copies(without_closed_precautions(run.pins));
    check_answers(run);
    if (record_.summary.status == "complete" && !last.ending)
      throw BadRecord("the summary says complete, but the committed epochs do not");
    if (!closed_.empty()) throw Closed("this user may not read the copy of {}", closed_);
    const int64_t single = epochs - count_spares(run.id, epochs);
    return fmt::format("{} epochs and {} stored files can be read back{}", epochs, copies_.size(),
                       single == 0 ? "" : fmt::format("; spare-manifests lacks {} epochs", single));
  }

 private:
  struct OtherEnd : BadRecord {
    using BadRecord::BadRecord;
  };

  // Returns the last, and how many there are. A `resume` that was stopped may have taken a longer history,
  // and left the tables of the one that it replaced.
  std::pair<StoredManifest, int64_t> check_epochs(uint64_t run) {
    std::vector<std::string> records = records_of_replacements();
    try {
      return check_chain(run, replacements(records));
    } catch (const OtherEnd&) {
      while (record_.summary.status != "complete" && !records.empty()) {
        records.pop_back();
        try {
          return check_chain(run, replacements(records));
        } catch (const BadRecord&) {  // The first finding stands.
        }
      }
      throw;
    }
  }

  std::pair<StoredManifest, int64_t> check_chain(uint64_t previous, const Replacements& replaced) try {
    constexpr size_t kEpochsAtOnce = 256;
    received_ = {};
    StoredManifest last;
    int64_t epochs = 0;
    for (TableReader row(record_.folder / "epochs.csv", "epoch,start_ns,end_ns"); row.next(); ++epochs) {
      const auto replacement = replaced.find({epochs, previous});
      const ChainedManifest manifest = replacement != replaced.end()
                                           ? replacement->second
                                           : manifest_after(previous, epochs, row.integer(2));
      const StoredManifest before = std::exchange(last, manifest.first);
      previous = manifest.second;
      if (last.has_seams() && (epochs == 0 || before.has_seams()) && last.at_start != before.at_end)
        throw BadRecord("epoch {} went on from another attempt than the one before it", epochs);
      try {
        row.expect(row.integer(2) == last.end_ps / 1000, "the committed epoch ends at {} ns",
                   last.end_ps / 1000);
      } catch (const BadRecord& error) {
        throw OtherEnd("{}", error.what());
      }
      if (unread_.emplace_back(last); unread_.size() == kEpochsAtOnce) check_segments();
      check_copies(last.pins);
    }
    check_segments();
    return {last, epochs};
  } catch (const BadRecord&) {
    check_segments();  // The earliest damage is named.
    throw;
  }

  static void expect_whole(bool condition, std::string_view name) {
    if (!condition) throw BadRecord("committed/{} is missing or damaged", name);
  }

  template <class Stored>
  static Stored parse(ByteView content) try {
    Stored stored;
    Decoder decoder(content);
    decoder(stored);
    return stored;
  } catch (const DecodeError& error) {
    throw BadRecord("committed/ holds a record that makes no sense: {}", error.what());
  }

  // Old epochs' files lie one after another in *.joined, behind a record of their names and lengths, and the
  // length of that. What such a file cannot give must be found elsewhere.
  void find_joined() {
    for (const Path& path : std::filesystem::directory_iterator(folder_)) {
      if (path.extension() != ".joined") continue;
      if (access(path.c_str(), R_OK) != 0 && errno == EACCES) {
        has_closed_joined_ = true;
        continue;
      }
      try {
        const uint64_t size = file_size(path), length = parse<uint64_t>(read_part({path, 0, 8}));
        expect_whole(length <= size - 8, path.string());
        uint64_t offset = 8 + length;
        for (const auto& [name, bytes] : parse<std::vector<std::pair<std::string, uint64_t>>>(
                 content_of(path.string(), read_part({path, 8, length})))) {
          if (offset <= size && bytes <= size - offset) joined_.emplace(name, FilePart{path, offset, bytes});
          offset += bytes;
        }
      } catch (const BadRecord&) {
      }
    }
  }

  // Short if it cannot be read.
  static Bytes read_part(const FilePart& part) {
    Bytes bytes(part.bytes, '\0');
    const Fd file = open_file(part.file, O_RDONLY);
    bytes.resize(std::max<ssize_t>(0, pread(file.get(), bytes.data(), bytes.size(), off_t(part.offset))));
    return bytes;
  }

  // Its own file, and those in joined ones. A mended folder has several, as has a backup that is reused.
  std::vector<Bytes> copies_of(const std::string& name) const {
    std::vector<Bytes> copies;
    if (is_regular_file(folder_ / name)) try {
        copies.push_back(read(name));
      } catch (const Error&) {
        if (!joined_.contains(name)) throw;
      }
    for (auto [part, last] = joined_.equal_range(name); part != last; ++part)
      copies.push_back(read_part(part->second));
    return copies;
  }

  Bytes read(const std::string& name) const {
    expect_whole(is_regular_file(folder_ / name), name);
    return read_file(folder_ / name);
  }

  // A record is "Slow", a version, a checksum that is seeded with the version, and a Zstandard frame.
  Bytes content_of(const std::string& name) const { return content_of(name, read(name)); }

  static Bytes content_of(const std::string& name, ByteView file) {
    constexpr size_t kHeaderBytes = 16, kExpansionMax = 32 << 10;
    expect_whole(file.size() > kHeaderBytes && file.starts_with("Slow"), name);
    const auto [version, expected] = parse<std::pair<uint32_t, uint64_t>>(file.substr(4));
    const ByteView frame = file.substr(kHeaderBytes);
    expect_whole(checksum(frame, version) == expected, name);
    return decompress(frame, frame.size() * kExpansionMax);
  }

  // Of several, one that ends at `end_ns`.
  ChainedManifest manifest_after(uint64_t previous, int64_t epoch, int64_t end_ns) const {
    const std::string name = fmt::format("{:06}.manifest", epoch);
    std::optional<ChainedManifest> found;
    for (const Bytes& copy : copies_of(name)) {
      try {
        const Bytes content = content_of(name, copy);
        ChainedManifest manifest{parse<StoredManifest>(content), checksum(content)};
        if (manifest.first.previous == previous && (!found || found->first.end_ps / 1000 != end_ns))
          found = std::move(manifest);
      } catch (const BadRecord&) {  // Another may be sound.
      }
    }
    expect_whole(found.has_value(), name);
    return found.value();
  }

  // A `resume` that runs damaged epochs again lists their new manifests in INCARNATION.replaced.
  std::vector<std::string> records_of_replacements() const {
    std::vector<std::string> names;
    for (const Path& path : std::filesystem::directory_iterator(folder_)) {
      if (path.extension() == ".replaced") names.push_back(path.filename());
    }
    std::ranges::sort(names, {},
                      [](const std::string& name) { return std::strtol(name.c_str(), nullptr, 10); });
    return names;
  }

  Replacements replacements(const std::vector<std::string>& records) const {
    Replacements manifests;
    for (const std::string& name : records) {
      const auto [model, listed] = parse<std::pair<uint32_t, std::vector<ChainedManifest>>>(content_of(name));
      for (const auto& [manifest, stands_for] : listed)
        manifests[{manifest.epoch(), manifest.previous}] = {
            manifest, stands_for != 0 ? stands_for : checksum(encode(manifest))};
    }
    return manifests;
  }

  // Records, each behind its length. They are never synced, and a standby has none, so a lack breaks nothing.
  int64_t count_spares(uint64_t run, int64_t epochs) const {
    const std::string name = "spare-manifests";
    const Bytes file = access((folder_ / name).c_str(), R_OK) == 0 ? read(name) : "";
    std::set<uint32_t> found;
    for (size_t at = file.find("Slow", 4); at != Bytes::npos; at = file.find("Slow", at + 1)) try {
        const ByteView record = ByteView(file).substr(at, parse<uint32_t>(ByteView(file).substr(at - 4)));
        const auto [owner, manifest] = parse<std::pair<uint64_t, StoredManifest>>(content_of(name, record));
        if (owner == run && manifest.epoch() < epochs) found.insert(manifest.epoch());
      } catch (const BadRecord&) {  // The next may be sound.
      }
    return std::ssize(found);
  }

  uint64_t hash_of_hosts() const {
    uint64_t sum = 0;
    for (TableReader row(record_.folder / "hosts.csv", "host,sent,delivered,bytes_delivered,digest");
         row.next();) {
      const uint64_t host = row.integer(0);
      sum += mix(host, row.hex(4), row.integer(1), row.integer(2), row.integer(3)) - mix(host, 0, 0, 0, 0);
    }
    return sum;
  }

  void check_segments() {
    const std::vector<StoredManifest> epochs = std::exchange(unread_, {});
    std::vector<std::optional<ReceivedSum>> sums(epochs.size());
    side_by_side(epochs.size(), [&](size_t index) { sums[index] = check_segments(epochs[index]); });
    for (const std::optional<ReceivedSum>& sum : sums) {
      if (!sum) closed_ = "a private file that a program wrote";
      received_.add(sum.value_or(ReceivedSum{.is_known = false}));
    }
  }

  // Nothing if this user may not read them.
  std::optional<ReceivedSum> check_segments(const StoredManifest& manifest) const {
    const std::string name =
        fmt::format("{:06}-{}-{:08x}.segments", manifest.epoch(), manifest.incarnation, manifest.nonce);
    const Path path = folder_ / name;
    if (!joined_.contains(name) && access(path.c_str(), R_OK) != 0 && (errno == EACCES || has_closed_joined_))
      return std::nullopt;
    std::optional<ReceivedSum> sum;
    if (is_regular_file(path)) try {
        sum = read_segments({path, 0, file_size(path)}, manifest.segments);
      } catch (const Error&) {
        if (!joined_.contains(name)) throw;
      }
    for (auto [part, last] = joined_.equal_range(name); part != last && !sum; ++part)
      sum = read_segments(part->second, manifest.segments);
    expect_whole(sum.has_value(), name);
    return sum;
  }

  // The experiment's texts. Since model 11 the record lists their file. It has them too, unless they are
  // private or long.
  void check_answers(const StoredRun& run) const {
    const std::string name = "answers";
    const bool is_listed = std::ranges::any_of(run.pins, [&](const StoredPin& pin) {
      return pin.path == "stored beside" && pin.link_target == name;
    });
    if (access((folder_ / name).c_str(), R_OK) != 0) return expect_whole(!is_listed || errno == EACCES, name);
    if (is_listed || std::ranges::count(run.pins, name, &StoredPin::path) == 0) content_of(name);
  }

  // The launch copies some of the experiment's folder in case a guest should ask, which an epoch then
  // records. Whoever may not read those can do without them, and a copy of the folder that they make lacks
  // its listings.
  std::vector<StoredPin> without_closed_precautions(std::vector<StoredPin> pins) const {
    constexpr uint8_t kFolder = 3;
    std::erase_if(pins, [&](const StoredPin& pin) {
      return pin.path.starts_with("/experiment") && access((folder_ / name_of(pin)).c_str(), R_OK) != 0 &&
             (errno == EACCES || (pin.kind == kFolder && record_.summary.status == "complete"));
    });
    return pins;
  }

  static std::string name_of(const StoredPin& pin) {
    return fmt::format("files/{:016x}{:016x}", pin.blob_high, pin.blob_low);
  }

  // Each is named by its hash.
  void check_copies(const std::vector<StoredPin>& pins) {
    for (const StoredPin& pin : pins) {
      const std::string name = name_of(pin);
      if ((pin.blob_high | pin.blob_low) == 0 || !copies_.insert(name).second) continue;
      if (access((folder_ / name).c_str(), R_OK) != 0 && errno == EACCES) {
        closed_ = pin.path;
        continue;
      }
      const Bytes copy = read(name);
      const XXH128_hash_t hash = XXH3_128bits(copy.data(), copy.size());
      expect_whole(hash.high64 == pin.blob_high && hash.low64 == pin.blob_low,
                   name + ", the copy of " + pin.path + ',');
    }
  }

  const Record& record_;
  const Path folder_;
  std::multimap<std::string, FilePart> joined_;
  bool has_closed_joined_ = false;
  std::vector<StoredManifest> unread_;  // whose segments are yet to be checked
  ReceivedSum received_;                // of the others
  std::set<std::string> copies_;
  std::string closed_;  // one of their originals
};

}  // namespace

std::string check_committed(const Record& record) { return Committed(record).check(); }

}  // namespace slowlight::verify
