#include "files/file_store.hpp"

#include "files/secrets.hpp"
#include "files/transfer.hpp"

namespace slowlight {

// Every worker wants the same few blobs at start-up, so their pieces are compressed once.
constexpr size_t kPieceCacheBytesMax = 256 << 20;

namespace {

std::shared_ptr<Originals> own_originals(const Path& blob_folder, int64_t launch_ns, const Pins& committed,
                                         const Pins& reserve) {
  Survey survey(launch_ns, committed, blob_folder);
  survey.software().load(reserve);
  auto originals = std::make_shared<Originals>(blob_folder, std::move(survey));
  if (!committed.empty()) originals->end_launch();
  return originals;
}

}  // namespace

FileStore::FileStore(FilePolicy policy, const Path& blob_folder, const Pins& committed,
                     const std::shared_ptr<Originals>& originals, const Pins& reserve)
    : blobs_(blob_folder),
      originals_(originals ? originals : own_originals(blob_folder, policy.launch_ns, committed, reserve)),
      owes_survey_(committed.empty()),
      pinner_(std::move(policy), blobs_, committed, *originals_, reserve) {
  if (committed.empty()) pinner_.pin_launch_files();
  if (!originals) originals_->end_launch();
}

const Pin& FileStore::pin(FileQuestion question, const std::string& path) {
  return question == FileQuestion::kEntry ? pinner_.entry(path) : pinner_.content(path);
}

Bytes FileStore::piece(BlobId blob, uint32_t index) {
  if (!pinner_.has_blob(blob)) return {};
  if (const auto known = pieces_.find({blob, index}); known != pieces_.end()) return known->second;
  Bytes piece = read_piece(blobs_, blob, index);
  if (!piece.empty() && piece_bytes_ < kPieceCacheBytesMax) {
    piece_bytes_ += piece.size();
    pieces_.emplace(std::pair(blob, index), piece);
  }
  return piece;
}

void FileStore::take_over(const Path& blob_folder, Survey earlier) {
  const Path stored = fs::weakly_canonical(blob_folder);
  for (const auto& [path, pin] : pinner_.contents()) {
    const Path copy = stored / pin.blob.name().data();
    if (!pin.blob || exists(blobs_.path(pin.blob))) continue;
    // What cannot be read is looked for among the originals.
    if (access(copy.c_str(), R_OK) == 0) {
      const Bytes bytes = read_file(copy);
      if (blob_id(bytes) != pin.blob) continue;
      const mode_t mode = mode_for_copy(copy, blobs_.folder());
      originals_->blobs().put(bytes, mode);
      blobs_.put(bytes, mode, originals_->blobs());
    } else if (errno == EACCES && !pinner_.read_original(pin)) {
      throw InputError(
          "this user may not read {}, the stored run's copy of {}, and has no original that is the same. Ask "
          "the "
          "folder's owner to open it with chmod.",
          copy.string(), pinner_.real_path(path).string());
    }
  }
  recover_blobs([](BlobId) { return std::nullopt; });
  const std::lock_guard lock(mutex_);
  pinner_.stand_for(std::move(earlier));
  pinner_.pin_launch_files();
  owes_survey_ = true;
}

void FileStore::on_fresh(std::function<void(const Path&)> tell) {
  const std::lock_guard lock(mutex_);
  pinner_.on_fresh(std::move(tell));
}

void FileStore::guard_results(const Path& output, const Pins& asked) {
  const std::lock_guard lock(mutex_);
  results_ = {output};
  if (const Path above = fs::canonical(output).parent_path();
      exists(above / kSweepTable) && exists(above / "lock"))
    results_.push_back(above);
  for (const auto& [path, pin] : pinner_.contents()) {
    if (is_file(pin)) close_results_like(pin);
  }
  for (const Pin& pin : asked) {
    if (private_mode(pin) != 0) close_results_like(pin);
  }
}

void FileStore::close_results_like(const Pin& pin) const {
  if (results_.empty()) return;
  const mode_t mode = pinner_.mode_for_results(pin);
  for (const Path& folder : results_) close_as(mode, pinner_.real_path(pin.path), folder);
}

std::vector<std::string> FileStore::pin_reserve(const std::vector<Path>& ways, uint64_t bytes_max) {
  const std::lock_guard lock(mutex_);
  return pinner_.pin_reserve(ways, bytes_max);
}

Path FileStore::real_path(const std::string& path) const {
  const std::lock_guard lock(mutex_);
  return pinner_.real_path(path);
}

bool FileStore::has_stayed(const Path& then, const Path& now) const {
  const std::lock_guard lock(mutex_);
  return pinner_.has_stayed(then, now);
}

void FileStore::forget(const Pins& pins) {
  const std::lock_guard lock(mutex_);
  for (const Pin& pin : pins) pinner_.forget(pin);
}

void FileStore::look_again() {
  const std::lock_guard lock(mutex_);
  originals_->look_again();
}

Pins FileStore::contents() const {
  const std::lock_guard lock(mutex_);
  Pins pins;
  for (const auto& [path, pin] : pinner_.contents()) {
    if (is_file(pin)) pins.push_back(pin);
  }
  return pins;
}

Pin FileStore::ask(FileQuestion question, const std::string& path) {
  const std::lock_guard lock(mutex_);
  return pin(question, path);
}

BlobId FileStore::content_at(const std::string& path) {
  const std::lock_guard lock(mutex_);
  const Pin& file = pinner_.resolve(path);
  return is_file(file) ? pinner_.content(file.path).blob : BlobId{};
}

Bytes FileStore::answer(ByteView question) {
  const auto asked = decode<Question>(question);
  if (asked.path.size() >= contract::kPathBytesMax)
    throw DecodeError("a worker asked for a path that is too long");
  if (asked.kind > FileQuestion::kBlob) throw DecodeError("a worker asked an unknown question about files");
  const std::lock_guard lock(mutex_);
  if (asked.kind == FileQuestion::kBlob) return piece(asked.blob, asked.piece);
  // A pin that a guest asks for is committed with its epoch even if the launch made it, so that the manifests
  // say what the run read.
  const Pin& answer = pin(asked.kind, asked.path);
  if (answer.link_target == (answer.kind == EntryKind::kLink ? kUnfollowedTarget : kStandInMark)) {
    throw Error(
        "a program used {}, of which the pack has only a stand-in, since none of its runs did. Put the true "
        "one there.",
        pinner_.real_path(answer.path).string());
  }
  if (!asked_.contains(&answer)) {
    close_results_like(answer);
    asked_.insert(&answer);
    newly_asked_.push_back(answer);
  }
  return encode(answer);
}

Pins FileStore::take_new_pins() {
  std::unique_lock lock(mutex_);
  Pins pins = pinner_.take_new();
  std::set<std::pair<FileQuestion, std::string>> made;
  for (const Pin& pin : pins) made.emplace(pin.question, pin.path);
  for (Pin& pin : std::exchange(newly_asked_, {})) {
    if (!made.contains({pin.question, pin.path})) pins.push_back(std::move(pin));
  }
  if (std::exchange(owes_survey_, false)) {
    std::ranges::move(originals_->survey(blobs_), std::back_inserter(pins));
    for (const Survey& earlier : pinner_.earlier()) pins.push_back(earlier.as_earlier_pin());
  }
  lock.unlock();
  blobs_.make_durable(blobs_of(pins));
  return pins;
}

void FileStore::recover_blobs(const std::function<std::optional<Bytes>(BlobId)>& copies) {
  const std::lock_guard lock(mutex_);
  std::vector<BlobId> recovered;
  for (const auto& [path, pin] : pinner_.contents()) {
    if (!pin.blob || blobs_.holds(pin.blob)) continue;
    std::optional<Bytes> bytes = pinner_.read_original(pin);
    const mode_t mode = bytes ? pinner_.mode_for_copy(pin) : 0600;  // another file's mode says nothing
    if (!bytes) bytes = copies(pin.blob);
    if (!bytes) throw Error("{} has changed since the run was launched, and no copy of it is left.", path);
    recovered.push_back(blobs_.put(*bytes, mode));
  }
  blobs_.make_durable(recovered);
}

void FileStore::write_tree(const Path& root) const {
  const std::lock_guard lock(mutex_);
  pinner_.write_tree(root);
}

bool FileStore::substitute(const std::string& path, ByteView bytes) {
  const std::lock_guard lock(mutex_);
  return pinner_.substitute(path, bytes);
}

}  // namespace slowlight
