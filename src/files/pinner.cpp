#include "files/pinner.hpp"

#include <fcntl.h>

#include "files/paths.hpp"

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

// In the pin of a shown folder's listing that leaves out what is withheld.
constexpr std::string_view kPartialMark = "partial";

std::string_view withheld_mark(bool is_users) {
  return is_users ? contract::kWithheldDataMark : contract::kWithheldMark;
}

[[noreturn]] void refuse_unstored(const Path& real) {
  throw Error("{} is not on this machine, and the stored run has no copy, since it never read it.",
              real.string());
}

[[noreturn]] void refuse_unlisted(const Path& real) {
  throw Error(
      "{} is not on this machine, and the stored run lacks some of its names. If programs must miss those, "
      "list it under `hide`, and its wanted files under `show`.",
      real.string());
}

std::map<std::string, Pin> by_path(const Pins& pins, FileQuestion question) {
  std::map<std::string, Pin> found;
  for (const Pin& pin : pins) {
    if (pin.question == question) found[pin.path] = pin;
  }
  return found;
}

auto by_question(const Pins& pins) {
  std::map<std::pair<FileQuestion, std::string>, Pin> found;
  for (const Pin& pin : pins) found[{pin.question, pin.path}] = pin;
  return found;
}

// Python trusts a compiled module only while its source has the time that it had at installation.
bool keeps_its_time(const std::string& path) {
  return path.ends_with(".py") && path.find("/python") != std::string::npos &&
         !path.starts_with(kWorkingFolder);
}

}  // namespace

Pinner::Pinner(FilePolicy policy, const BlobFolder& blobs, const Pins& committed, Originals& originals,
               const Pins& reserve)
    : policy_(std::move(policy)),
      blobs_(blobs),
      originals_(originals),
      entries_(by_path(committed, FileQuestion::kEntry)),
      contents_(by_path(committed, FileQuestion::kContent)),
      reserve_(by_question(reserve)),
      visibility_(policy_, originals, std::bind_front(&Pinner::known_entry, this)),
      earlier_(Survey::earlier_in(committed)) {
  for (const BlobId blob : blobs_of(committed)) pinned_blobs_.insert(blob);
}

const Pin* Pinner::known_entry(const std::string& path) const {
  if (const auto known = entries_.find(path); known != entries_.end()) return &known->second;
  const auto found = reserve_.find({FileQuestion::kEntry, path});
  return found != reserve_.end() ? &found->second : nullptr;
}

// It knows the experiment's own files by their working names.
const Pin* Pinner::reserved(FileQuestion question, const std::string& path) const {
  auto found = reserve_.find({question, path});
  const std::string& own = visibility_.launch_folder().native();
  if (found == reserve_.end() && path.starts_with(own + '/') && !keeps_its_time(path))
    found = reserve_.find({question, std::string(kWorkingFolder) + path.substr(own.size())});
  return found != reserve_.end() ? &found->second : nullptr;
}

// Nothing if none of their launches looked.
std::optional<bool> Pinner::had_earlier(const Path& real) const {
  std::optional<bool> had;
  for (const Survey& survey : earlier_) had = std::max(had, survey.had(real));
  return had;
}

void Pinner::note_fresh(const Path& real) {
  if (!earlier_.empty() && on_fresh_ && visibility_.is_data(real) && fresh_.insert(real).second)
    on_fresh_(real);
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
  if (path == "/" || path == kWorkingFolder) return {.path = path, .kind = EntryKind::kFolder};
  const Path& own = visibility_.launch_folder();
  if (path == contract::kOwnPlace || path == contract::kPlaceUsed || path == contract::kWayUp)
    return {.path = path,
            .kind = EntryKind::kLink,
            .link_target = path == contract::kWayUp ? own.parent_path() : own};
  if (!is_plain(path) || entry(Path(path).parent_path()).kind != EntryKind::kFolder) return {.path = path};
  Pin pin = look_at(path);
  if (!earlier_.empty() && may_differ_from_stored(pin)) note_fresh(visibility_.real_path(path));
  return pin;
}

bool Pinner::may_differ_from_stored(const Pin& pin) const {
  const Path real = visibility_.real_path(pin.path);
  std::optional<bool> had = visibility_.is_passage(real.parent_path()) ? std::nullopt : was_listed(pin.path);
  if (!had.has_value()) had = had_earlier(real);
  if (pin.kind == EntryKind::kMissing)
    return had != false && !originals_.entry(real).exists() && visibility_.is_asked_for(real) &&
           visibility_.could_show(real);
  return pin.kind != EntryKind::kFolder || (had != true && visibility_.is_asked_for(real));
}

Pin Pinner::look_at(const std::string& path) const {
  if (const Pin* held = reserved(FileQuestion::kEntry, path)) {
    Pin pin = *held;
    pin.path = path;
    return pin;
  }
  Pin pin{.path = path};
  const Path real = visibility_.real_path(path);
  const Originals::Entry& original = originals_.entry(real);
  if (!original.exists()) {
    require_never_there(path, real);
    if (was_withheld(path, real)) pin.link_target = withheld_mark(visibility_.is_users(real, S_IROTH));
    return pin;
  }
  const struct stat& status = original.status;
  const Sight sight = visibility_.sight(real, status);
  if (sight == Sight::kWithheld) pin.link_target = withheld_mark(visibility_.is_users(real, status.st_mode));
  if (sight == Sight::kWithheld || sight == Sight::kHidden) {
    require_hidden_at_launch(path, real);
    return pin;
  }

  if (S_ISDIR(status.st_mode) && original.change == Change::kAdded) return pin;
  if (original.change != Change::kNone && (S_ISREG(status.st_mode) || !visibility_.is_machines_state(real)))
    Originals::refuse(real, original);
  pin.kind = kind_of(status);
  const uint32_t mode = visibility_.private_mode(real, status);
  pin.link_target = mode != 0 ? fmt::format("{}{:o}", kPrivateMark, mode) : original.link_target;
  if (pin.kind == EntryKind::kFolder) return pin;
  if (visibility_.is_data(real) && stand_ins().lacks_entry(real, status)) pin.link_target = kStandInMark;
  pin.size = status.st_size;
  if (keeps_its_time(path)) pin.modified_s = status.st_mtime;
  return pin;
}

const StandIns& Pinner::stand_ins() const {
  return stand_ins_ ? *stand_ins_ : stand_ins_.emplace(visibility_.pack());
}

void Pinner::require_hidden_at_launch(const std::string& path, const Path& real) const {
  const Originals::Entry& original = originals_.entry(real);
  if (original.change == Change::kNone || original.change == Change::kAdded ||
      !visibility_.is_asked_for(real))
    return;
  if (was_listed(path).value_or(originals_.had_name(real) && visibility_.could_show(real)))
    Originals::refuse(real, original);
}

void Pinner::require_never_there(const std::string& path, const Path& real) const {
  const Originals::Entry& original = originals_.entry(real);
  const bool is_passage = visibility_.is_passage(real.parent_path());
  const std::optional<bool> listed = was_listed(path);
  if (listed == false && !is_passage) return;
  if (!earlier_.empty() && (listed == true || (visibility_.is_data(real) && had_earlier(real) == true &&
                                               visibility_.could_show(real))))
    refuse_unstored(real);
  if (listed == true || (original.change != Change::kNone && visibility_.could_show(real)))
    Originals::refuse(real, original);
}

// Of an entry that is not here, and that guests were not to see. Throws if nothing tells.
bool Pinner::was_withheld(const std::string& path, const Path& real) const {
  const Originals::Entry& original = originals_.entry(real);
  if (!visibility_.could_withhold(real)) return false;
  if (original.change == Change::kChanged || had_earlier(real) == true) return true;
  if (original.change == Change::kNone) return false;
  // Only the whole listing of a shown folder vouches for a miss.
  const Pin* listing = visibility_.is_asked_for(real) ? listing_of(Path(path).parent_path()) : nullptr;
  if (listing == nullptr || listing->link_target == kPartialMark) Originals::refuse(real, original);
  return false;
}

const Pin& Pinner::content(const std::string& path) {
  if (const auto known = contents_.find(path); known != contents_.end()) return known->second;
  Pin pin{.question = FileQuestion::kContent, .path = path, .kind = entry(path).kind};
  const Path real = visibility_.real_path(path);
  if (const Pin* held = reserved(pin.question, path); held != nullptr && blobs_.holds(held->blob)) {
    pin = *held;
    pin.path = path;
    note_fresh(real);
    return remember(pin);
  }
  Bytes bytes;
  if (pin.kind == EntryKind::kFolder) {
    Listing listing = list(path);
    bytes = std::move(listing.bytes);
    pin.link_target = listing.mark;
  } else if (is_file(pin)) {
    if (!earlier_.empty() && !originals_.entry(real).exists()) refuse_unstored(real);
    auto original = originals_.content(real, policy_.sources.contains(path) ? mode_for_copy(pin) : 0644);
    if (!original) return remember(pin);
    bytes = std::move(*original);
    if (bytes.size() != entry(path).size) Originals::refuse(real, {});
  } else {
    return remember(pin);
  }
  if (visibility_.is_data(real) && stand_ins().lacks_content(real, bytes)) pin.link_target = kStandInMark;
  note_fresh(real);
  pin.size = bytes.size();
  pin.blob = blobs_.put(bytes, mode_for_copy(pin), originals_.blobs());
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

// The bundled guests are no secret, wherever they are installed.
mode_t Pinner::mode_for_results(const Pin& pin) const {
  const Path real = visibility_.real_path(pin.path);
  if (is_listing(pin) && pin.size != 0 && visibility_.may_hold_neighbours(real)) return mode_for_copy(pin);
  if (pin.kind == EntryKind::kMissing || !visibility_.is_asked_for(real) || !visibility_.is_data(real) ||
      policy_.bundled.contains(pin.path))
    return 0644;
  if (originals_.entry(real).exists()) return mode_for_copy(pin);
  return private_mode(pin) != 0 ? 0600 : 0644;
}

bool Pinner::substitute(const std::string& path, ByteView bytes) {
  const Pin& file = resolve(path);
  if (!is_file(file)) return false;
  const BlobId original = content(file.path).blob;
  const BlobId replacement = *pinned_blobs_.insert(blobs_.put(bytes)).first;
  for (auto& [name, pin] : contents_) {
    if (pin.blob != original || real_path(name) != real_path(file.path)) continue;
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
  Path above = visibility_.experiment_folder();
  for (int level = 0; level <= kDeepLevels; ++level) {
    const Path holder = level == kDeepLevels ? "/" : above.parent_path();
    fs::create_symlink(below_root(above), below_root(holder) / fmt::format("_{}", level), ignored);
    above = holder;
  }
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

// A passage that holds anything that guests may read names the neighbours too. Python lists such folders
// unasked, so a stop would refuse sound runs, and nothing tells what a program makes of a gap.
Pinner::Listing Pinner::list(const Path& path) const {
  const Path folder = visibility_.real_path(path);
  const bool is_passage = visibility_.is_passage(folder);
  const Originals::Names& found = originals_.names(folder);
  const auto require_unchanged = [&] {
    if (found.change != Change::kNone) Originals::refuse(folder, {.change = found.change});
  };
  if (!earlier_.empty() && !originals_.entry(folder).exists()) {
    if (!is_passage) refuse_unstored(folder);
    if (visibility_.may_hold_neighbours(folder)) refuse_unlisted(folder);
  }
  if (!is_passage) require_unchanged();
  std::set<std::string> all = visibility_.offered_in(folder);
  all.insert(found.names.begin(), found.names.end());
  std::map<std::string, EntryKind> names, unshown;
  bool is_cut = false, lacks_folder = false, has_program = false;
  for (const std::string& name : all) {
    const Path real = folder / name;
    const bool is_wanted = is_passage ? visibility_.is_asked_for(real) : visibility_.could_list(real);
    try {
      if (const Pin* pin = known_entry(path / name); is_passage && is_wanted && pin != nullptr) {
        if (pin->kind != EntryKind::kMissing) names.emplace(name, pin->kind);
        is_cut |= is_withheld(*pin);
        continue;
      }
      const Originals::Entry& original = originals_.entry(real);
      if (!original.exists() && (is_wanted || visibility_.could_name(real)))
        require_never_there(path / name, real);
      if (!original.exists() || original.change == Change::kAdded) continue;
      const Sight sight = visibility_.sight(real, original.status);
      if (sight == Sight::kListed) names.emplace(name, kind_of(original.status));
      if (sight != Sight::kListed && is_wanted) require_hidden_at_launch(path / name, real);
      if (is_passage && visibility_.is_neighbour(real, original.status, sight)) {
        unshown.emplace(name, S_ISREG(original.status.st_mode) ? EntryKind::kFile : kind_of(original.status));
        has_program |= sight == Sight::kReachable && S_ISREG(original.status.st_mode);
        continue;
      }
      is_cut |= sight == Sight::kWithheld;
      lacks_folder |= is_passage && sight == Sight::kReachable && S_ISDIR(original.status.st_mode);
    } catch (const DeadMount&) {  // that is for a guest that goes into it
      if (!found.folders.contains(name)) throw;
      if (is_wanted || visibility_.could_name(real))
        (is_wanted ? names : unshown).emplace(name, EntryKind::kFolder);
    }
  }
  if (names.empty() && !has_program && !unshown.empty()) return {.mark = contract::kWithheldDataMark};
  if (visibility_.may_hold_neighbours(folder)) require_unchanged();
  names.merge(unshown);
  Listing listing;
  if (is_cut || (lacks_folder && names.empty() && !visibility_.is_under_hide(folder)))
    listing.mark = is_passage ? contract::kWithheldMark : kPartialMark;
  for (const auto& [name, kind] : names) listing.bytes += static_cast<char>(kind) + name + '\0';
  return listing;
}

// A reserve lists what there is today, and not what a stored run had.
const Pin* Pinner::listing_of(const Path& folder) const {
  if (const auto pinned = contents_.find(folder); pinned != contents_.end()) return &pinned->second;
  return earlier_.empty() ? reserved(FileQuestion::kContent, folder) : nullptr;
}

// Nothing if its folder was not.
std::optional<bool> Pinner::was_listed(const Path& path) const {
  const Pin* folder = listing_of(path.parent_path());
  const auto listing = folder != nullptr ? blobs_.read(folder->blob) : std::nullopt;
  if (!listing) return std::nullopt;
  bool found = false;
  contract::for_each_listed(*listing, [&, sought = path.filename().native()](EntryKind, ByteView name) {
    found |= name == sought;
  });
  return found;
}

std::optional<Bytes> Pinner::read_original(const Pin& pin) const try {
  const Path real = visibility_.real_path(pin.path);
  Bytes bytes;
  std::error_code error;
  if (pin.kind == EntryKind::kFolder) {
    bytes = list(pin.path).bytes;
  } else if (fs::is_regular_file(real, error) && access(real.c_str(), R_OK) == 0) {
    bytes = read_file(real);
  }
  if (blob_id(bytes) != pin.blob) return std::nullopt;
  return bytes;
} catch (const Error&) {  // a copy may serve instead
  return std::nullopt;
}

}  // namespace slowlight
