#include "files/pinner.hpp"

#include <fcntl.h>

namespace slowlight {
namespace {

EntryKind kind_of(const struct stat& status) {
  if (S_ISDIR(status.st_mode)) return EntryKind::kFolder;
  if (S_ISLNK(status.st_mode)) return EntryKind::kLink;
  return (status.st_mode & S_IXUSR) != 0 ? EntryKind::kProgram : EntryKind::kFile;
}

bool is_plain(const std::string& path) {
  return path.starts_with('/') && !path.ends_with('/') && path.find('\0') == std::string::npos &&
         Path(path).lexically_normal().native() == path;
}

[[noreturn]] void refuse_unstored(const Path& real) {
  throw Error("{} is not on this machine, and the stored run has no copy, since it never read it.",
              real.string());
}

std::map<std::string, Pin> by_path(const Pins& pins, FileQuestion question) {
  std::map<std::string, Pin> found;
  for (const Pin& pin : pins) {
    if (pin.question == question) found[pin.path] = pin;
  }
  return found;
}

}  // namespace

Pinner::Pinner(FilePolicy policy, const BlobFolder& blobs, const Pins& committed, Originals& originals)
    : policy_(std::move(policy)),
      blobs_(blobs),
      originals_(originals),
      entries_(by_path(committed, FileQuestion::kEntry)),
      contents_(by_path(committed, FileQuestion::kContent)),
      visibility_(policy_, originals, [this](const std::string& path) {
        const auto known = entries_.find(path);
        return known != entries_.end() ? &known->second : nullptr;
      }) {
  for (const BlobId blob : blobs_of(committed)) pinned_blobs_.insert(blob);
}

void Pinner::stand_for(Survey earlier, std::function<void(const Path&)> on_fresh) {
  earlier_ = std::move(earlier);
  on_fresh_ = std::move(on_fresh);
}

const Pin& Pinner::remember(Pin pin) {
  if (pin.blob) pinned_blobs_.insert(pin.blob);
  new_pins_.push_back(pin);
  auto& pins = pin.question == FileQuestion::kEntry ? entries_ : contents_;
  return pins.emplace(pin.path, pin).first->second;
}

const Pin& Pinner::entry(const std::string& path) {
  const auto known = entries_.find(path);
  return known != entries_.end() ? known->second : remember(look_up(path));
}

Pin Pinner::look_up(const std::string& path) {
  Pin pin{.path = path};
  if (path == "/" || path == kWorkingFolder) return {.path = path, .kind = EntryKind::kFolder};
  if (path == std::string(kWorkingFolder) + "/..") {
    return {.path = path, .kind = EntryKind::kLink, .link_target = visibility_.launch_folder().parent_path()};
  }
  if (!is_plain(path) || entry(Path(path).parent_path()).kind != EntryKind::kFolder) return pin;

  const Path real = visibility_.real_path(path);
  const Originals::Entry& original = originals_.entry(real);
  if (!original.exists()) {
    require_never_there(path, real);
    return pin;
  }
  const struct stat& status = original.status;
  const Sight sight = visibility_.sight(real, status);
  if (sight == Sight::kWithheld) pin.link_target = contract::kWithheldMark;
  if (sight == Sight::kWithheld || sight == Sight::kHidden) return pin;

  if (S_ISDIR(status.st_mode) && original.change == Change::kAdded) return pin;
  if (original.change != Change::kNone) Originals::refuse(real, original);
  pin.kind = kind_of(status);
  if (pin.kind == EntryKind::kFolder) return pin;
  pin.size = status.st_size;
  // Python trusts a compiled module only while its source has the time that it had at installation.
  if (path.ends_with(".py") && path.find("/python") != std::string::npos &&
      !path.starts_with(kWorkingFolder)) {
    pin.modified_s = status.st_mtime;
  }
  pin.link_target = original.link_target;
  return pin;
}

void Pinner::require_never_there(const std::string& path, const Path& real) const {
  const Originals::Entry& original = originals_.entry(real);
  const bool is_passage = visibility_.is_passage(real.parent_path());
  const std::optional<bool> listed = was_listed(path);
  if (listed == false && !is_passage) return;
  if (earlier_ && (listed == true || (!is_passage && visibility_.is_data(real) &&
                                      earlier_->had(real) == true && visibility_.could_show(real))))
    refuse_unstored(real);
  if (listed == true || (original.change != Change::kNone && visibility_.could_show(real)))
    Originals::refuse(real, original);
}

const Pin& Pinner::content(const std::string& path) {
  if (const auto known = contents_.find(path); known != contents_.end()) return known->second;
  Pin pin{.question = FileQuestion::kContent, .path = path, .kind = entry(path).kind};
  const Path real = visibility_.real_path(path);
  Bytes bytes;
  if (pin.kind == EntryKind::kFolder) {
    Listing listing = list(real);
    bytes = std::move(listing.bytes);
    if (listing.is_cut) pin.link_target = contract::kWithheldMark;
  } else if (is_file(pin)) {
    if (earlier_ && !originals_.entry(real).exists()) refuse_unstored(real);
    auto original = originals_.content(real);
    if (!original) return remember(pin);
    bytes = std::move(*original);
    if (bytes.size() != entry(path).size) Originals::refuse(real, {});
  } else {
    return remember(pin);
  }
  if (on_fresh_ && visibility_.is_data(real)) on_fresh_(real);
  pin.size = bytes.size();
  pin.blob = blobs_.put(bytes, mode_for_copy(pin));
  return remember(pin);
}

mode_t Pinner::mode_for_copy(const Pin& pin) const {
  const auto built = policy_.sources.find(pin.path);
  if (built == policy_.sources.end())
    return slowlight::mode_for_copy(visibility_.real_path(pin.path), blobs_.folder());
  mode_t mode = 0644;
  for (const std::string& source : built->second) mode &= slowlight::mode_for_copy(source, blobs_.folder());
  return mode;
}

bool Pinner::substitute(const std::string& path, ByteView bytes) {
  const Pin& file = resolve(path);
  if (!is_file(file)) return false;
  const BlobId original = content(file.path).blob;
  const BlobId replacement = *pinned_blobs_.insert(blobs_.put(bytes)).first;
  for (auto& [name, pin] : contents_) {
    if (pin.blob != original) continue;
    pin.blob = replacement;
    pin.size = entries_[name].size = bytes.size();
  }
  pin_dependencies(file, {});
  return true;
}

// An entry that guests know by two paths is met twice, so errors are ignored.
void Pinner::write_tree(const Path& root) const {
  const auto below_root = [base = fs::absolute(root)](const Path& path) {
    return base / path.relative_path();
  };
  std::error_code ignored;
  fs::remove_all(root);
  fs::create_directories(below_root(visibility_.experiment_folder()));
  fs::create_symlink(below_root(visibility_.experiment_folder()), below_root(kWorkingFolder), ignored);
  for (const auto& [path, pin] : entries_) {
    const Path place = below_root(visibility_.real_path(path));
    const Path target = pin.link_target;
    const auto content = contents_.find(path);
    if (pin.kind == EntryKind::kFolder) {
      fs::create_directory(place, ignored);
    } else if (pin.kind == EntryKind::kLink) {
      fs::create_symlink(target.is_absolute() ? below_root(target) : target, place, ignored);
    } else if (content != contents_.end() && content->second.blob) {
      fs::create_hard_link(blobs_.path(content->second.blob), place, ignored);
    }
  }
}

Pinner::Listing Pinner::list(const Path& folder) const {
  Listing listing;
  const bool is_passage = visibility_.is_passage(folder);
  const Originals::Names& found = originals_.names(folder);
  if (!is_passage && earlier_ && !originals_.entry(folder).exists()) refuse_unstored(folder);
  if (!is_passage && found.change != Change::kNone) Originals::refuse(folder, {});
  std::map<std::string, EntryKind> names;
  for (const std::string& name : found.names) {
    const Originals::Entry& original = originals_.entry(folder / name);
    if (!original.exists() && original.change != Change::kNone && !is_passage &&
        visibility_.could_show(folder / name))
      Originals::refuse(folder / name, original);
    if (!original.exists()) continue;
    const Sight sight = visibility_.sight(folder / name, original.status);
    if (sight == Sight::kListed) names.emplace(name, kind_of(original.status));
    listing.is_cut |= is_passage && sight == Sight::kWithheld;
  }
  for (const auto& [name, kind] : names) listing.bytes += static_cast<char>(kind) + name + '\0';
  return listing;
}

// Nothing if its folder was not.
std::optional<bool> Pinner::was_listed(const Path& path) const {
  const auto folder = contents_.find(path.parent_path());
  if (folder == contents_.end()) return std::nullopt;
  bool found = false;
  contract::for_each_listed(
      blobs_.read(folder->second.blob).value_or(""),
      [&, sought = path.filename().native()](EntryKind, ByteView name) { found |= name == sought; });
  return found;
}

std::optional<Bytes> Pinner::read_original(const Pin& pin) const try {
  const Path real = visibility_.real_path(pin.path);
  Bytes bytes;
  std::error_code error;
  if (pin.kind == EntryKind::kFolder) {
    bytes = list(real).bytes;
  } else if (fs::is_regular_file(real, error) && access(real.c_str(), R_OK) == 0) {
    bytes = read_file(real);
  }
  if (blob_id(bytes) != pin.blob) return std::nullopt;
  return bytes;
} catch (const Error&) {  // a copy may serve instead
  return std::nullopt;
}

}  // namespace slowlight
