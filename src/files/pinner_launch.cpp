// What the Pinner pins before any guest asks.
#include <algorithm>
#include <deque>

#include "files/elf_file.hpp"
#include "files/mounts.hpp"
#include "files/paths.hpp"
#include "files/pinner.hpp"

namespace slowlight {
namespace {

// A larger file that an argument names is copied only if a guest opens it.
constexpr uint64_t kArgumentBytesMax = 64 << 20;

// These bound the work, since the experiment may lie in a home folder.
constexpr size_t kListingsMax = 32;
constexpr size_t kSurveyedEntriesMax = 10'000;    // below each folder that is shown
constexpr off_t kSurveyedFileBytesMax = 1 << 20;  // a larger one is not read to see whether it is a key

constexpr int kLinksMax = 40;

constexpr const char* kLibraryFolders[] = {"/lib/x86_64-linux-gnu", "/usr/local/lib", "/lib64", "/lib"};

// Where shells and interpreters look in vain, and where installing a package adds names.
constexpr const char* kBusyFolders[] = {"/usr/local/sbin", "/usr/local/bin",  "/usr/local/share",
                                        "/usr/sbin",       "/usr/bin",        "/usr/libexec",
                                        "/usr/share",      "/usr/share/perl5"};
constexpr const char* kPackageFolders[] = {"/usr/lib", "/usr/lib64", "/usr/local/lib", "/usr/local/lib64"};

// Another job may be changing the folder. That matters only to a guest that wants the file, which is told
// then.
void as_precaution(const auto& pin) {
  try {
    pin();
  } catch (const std::runtime_error&) {  // it stays unpinned
  }
}

ElfFile::Dependencies dependencies_of(ByteView program) {
  if (!program.starts_with("#!")) return ElfFile(program).dependencies();
  program.remove_prefix(std::min(program.find_first_not_of(" \t", 2), program.size()));
  return {.interpreter = std::string(program.substr(0, program.find_first_of(" \t\n")))};
}

}  // namespace

void Pinner::pin_launch_files() {
  std::vector<std::string> programs = policy_.programs;
  std::vector<std::string> folders;  // any may be an LD_LIBRARY_PATH
  for (const std::string& word : policy_.words) {
    for (const std::string& path : paths_in(word)) {
      if (path.size() >= contract::kPathBytesMax) continue;
      // Each host's arguments may differ, and most are a name of nothing.
      const bool is_name = path.find_first_of("/.") == path.npos;
      if (is_name && entry(std::string(kWorkingFolder) + '/' + path).kind == EntryKind::kMissing) continue;
      const Pin& pin = resolve(Path(kWorkingFolder) / path);
      if (pin.kind == EntryKind::kFolder) folders.push_back(pin.path);
      if (is_file(pin) && pin.size <= kArgumentBytesMax) programs.push_back(pin.path);
    }
  }
  for (const std::string& program : programs) {
    pin_program(program, folders);
    // Guests may know it by its place in the working folder too.
    const Path relative = Path(program).lexically_relative(policy_.experiment_folder);
    if (!program.starts_with(kWorkingFolder)) pin_program(Path(kWorkingFolder) / relative, folders);
  }
  pin_program(kLibraryCache, folders);
  if (earlier_.empty()) pin_listings();
  std::vector<Path> seen(policy_.shown.begin(), policy_.shown.end());
  survey_below(visibility_.experiment_folder(), seen);
  for (const std::string& shown : policy_.shown) survey_below(shown, seen);
  for (const auto& [path, pin] : entries_) {
    if (is_file(pin) && !contents_.contains(path)) seen.push_back(real_path(path));
  }
  hash_contents(seen);
  survey_ways();
  for (const Path& folder : visibility_.naming_passages()) survey_neighbours(folder);
  if (earlier_.empty() && may_run_python()) pin_listings_beside_python();
  if (policy_.bundled.size() < policy_.programs.size()) survey_surroundings();
  survey_software();
  for (const char* folder : kPackageFolders) survey_packages(folder);
  for (const Path& folder : visibility_.installed()) survey_packages(folder);
  new_pins_.clear();
  for (const auto* pins : {&entries_, &contents_}) {
    for (const auto& [path, pin] : *pins) new_pins_.push_back(pin);
  }
}

void Pinner::pin_program(const std::string& path, const std::vector<std::string>& library_folders) {
  const Pin& file = resolve(path);
  if (is_file(file) && programs_.insert(file.path).second) pin_dependencies(file, library_folders);
}

void Pinner::pin_dependencies(const Pin& file, const std::vector<std::string>& library_folders) {
  const auto needs = dependencies_of(blobs_.read(content(file.path).blob).value_or(""));
  if (!needs.interpreter.empty()) pin_program(needs.interpreter, library_folders);

  std::vector<std::string> folders;
  for (std::string folder : paths_in(needs.search_path)) {
    std::string anchor = folder;  // $ORIGIN moves with the project
    for (const std::string_view origin : {"$ORIGIN", "${ORIGIN}"}) {
      if (!folder.starts_with(origin)) continue;
      folder.replace(0, origin.size(), Path(file.path).parent_path());
      anchor.replace(0, origin.size(), real_path(file.path).parent_path());
    }
    visibility_.add_anchor(anchor);
    folders.push_back(folder);
  }
  folders.insert(folders.end(), std::begin(kLibraryFolders), std::end(kLibraryFolders));
  for (const std::string& library : needs.libraries) {
    // Each program may be given another of these.
    for (const Path folder : library_folders) pin_program(folder / library, library_folders);
    for (const Path folder : folders) {
      if (!is_file(resolve(folder / library))) continue;
      pin_program(folder / library, library_folders);
      break;
    }
  }
}

void Pinner::pin_listings() {
  const Mounts mounts;
  std::deque<Path> folders = {kWorkingFolder};
  for (size_t count = 0; count < kListingsMax && !folders.empty(); ++count, folders.pop_front()) {
    if (mounts.holds_silent(visibility_.real_path(folders.front()))) continue;
    Bytes listing;
    as_precaution([&] {
      const Pin& pin = content(folders.front());
      // The run's record would name the folders within a closed one.
      if (mode_for_copy(pin) == mode_for_copy(entry(std::string(kWorkingFolder))))
        listing = blobs_.read(pin.blob).value_or("");
    });
    contract::for_each_listed(listing, [&](EntryKind kind, ByteView name) {
      if (kind == EntryKind::kFolder) folders.push_back(folders.front() / name);
    });
  }
}

void Pinner::survey_below(const Path& top, std::vector<Path>& listed) {
  if (!originals_.is_to_survey(top)) return;
  const Mounts mounts;
  std::deque<Path> folders = {top};
  for (size_t left = kSurveyedEntriesMax; left > 0 && !folders.empty(); folders.pop_front()) {
    as_precaution([&] {
      for (const std::string& name : originals_.names(folders.front()).names) {
        if (left == 0) return;
        --left;
        const Path path = folders.front() / name;
        if (mounts.is_silent(path)) continue;
        as_precaution([&] {
          const struct stat& status = originals_.entry(path).status;
          const bool is_large = S_ISREG(status.st_mode) && status.st_size > kSurveyedFileBytesMax;
          if (is_large ? !visibility_.could_list(path) : visibility_.sight(path, status) != Sight::kListed) {
            originals_.note_unlisted(path);
            const bool is_special =
                !S_ISREG(status.st_mode) && !S_ISDIR(status.st_mode) && !S_ISLNK(status.st_mode);
            if (earlier_.empty() && (is_special || visibility_.sight(path, status) != Sight::kHidden))
              pin_unlisted(path);
            return;
          }
          if (S_ISDIR(status.st_mode)) folders.push_back(path);
          listed.push_back(path);
        });
      }
    });
  }
}

// No listing holds it, so a machine that lacks the project could not tell what guests get there.
void Pinner::pin_unlisted(const Path& real) {
  const Path& own = visibility_.experiment_folder();
  // The run's record would name what a closed folder holds.
  if ((slowlight::mode_for_copy(own, blobs_.folder()) &
       ~slowlight::mode_for_copy(real.parent_path(), blobs_.folder())) != 0)
    return;
  entry(is_within(real, own) ? kWorkingFolder / real.lexically_relative(own) : real);
}

// An entry is private unless all may read it, since the run's record may be open to all.
void Pinner::hash_contents(const std::vector<Path>& paths) {
  std::map<Path, mode_t> folders;
  std::map<Path, bool> entries;
  for (const Path& path : paths) {
    as_precaution([&] {
      const mode_t mode = originals_.entry(path).status.st_mode;
      if (!S_ISREG(mode) && !S_ISLNK(mode)) return;
      const Path folder = path.parent_path();
      if (!folders.contains(folder)) folders[folder] = slowlight::mode_for_copy(folder, blobs_.folder());
      entries[path] = (mode & folders.at(folder) & S_IROTH) == 0;
    });
  }
  originals_.note_contents(entries);
}

// Guests miss files in the folders that lead to their own, and others write there.
void Pinner::survey_ways() {
  std::set<Path> folders(std::begin(kBusyFolders), std::end(kBusyFolders));
  for (const auto& [path, pin] : entries_) {
    if (pin.kind == EntryKind::kFolder) folders.insert(visibility_.real_path(path));
  }
  std::vector<std::string> places = policy_.shown;
  places.push_back(visibility_.experiment_folder());
  for (Path place : places) {
    while (place.has_filename()) folders.insert(place = place.parent_path());
  }
  for (const Path& folder : folders) {
    if (!Visibility::is_private(folder)) as_precaution([&] { originals_.names(folder); });
  }
}

// A listing then holds them as they are now, and a change to the folder's other entries does not matter.
void Pinner::survey_neighbours(const Path& folder) {
  if (!originals_.is_to_survey(folder / ".")) return;
  const Mounts mounts;
  as_precaution([&] {
    for (size_t count = 0; const std::string& name : originals_.names(folder).names) {
      if (++count > kSurveyedEntriesMax) return;
      const Path path = folder / name;
      if (visibility_.is_asked_for(path) || mounts.is_point(path)) continue;
      const struct stat& status = originals_.entry(path).status;
      if (S_ISREG(status.st_mode) ? !visibility_.could_name(path)  // which spares reading it
                                  : !visibility_.is_neighbour(path, status, visibility_.sight(path, status)))
        originals_.note_unlisted(path);
    }
  });
}

// Python lists the folders of its module path unasked, and the survey keeps only hashes of their names. A
// large one is slow to list, so it must hold a module.
void Pinner::pin_listings_beside_python() {
  const Mounts mounts;
  for (const Path& folder : visibility_.naming_passages()) {
    if (mounts.holds_silent(folder)) continue;
    as_precaution([&] {
      const auto is_module = [&](const std::string& name) {
        return name.ends_with(".py") || originals_.entry(folder / name / "__init__.py").exists();
      };
      if (originals_.names(folder).names.size() <= kSurveyedEntriesMax ||
          std::ranges::any_of(visibility_.offered_in(folder), is_module))
        content(folder);
    });
  }
}

// Once a folder has changed, only the names that it had can vouch for a miss there. The nearest come first.
void Pinner::survey_surroundings() {
  const Path top = visibility_.experiment_folder().parent_path();
  if (!visibility_.may_hold_neighbours(top) || !originals_.is_to_survey(top / "..")) return;
  const Mounts mounts;
  std::deque<Path> folders = {top};
  for (size_t count = 0; count < kSurveyedEntriesMax && !folders.empty(); folders.pop_front()) {
    as_precaution([&, &folder = folders.front()] {
      const struct stat& status = originals_.entry(folder).status;
      if (status.st_size > kSurveyedFileBytesMax ||
          (folder != top && !visibility_.is_neighbour(folder, status, visibility_.sight(folder, status))))
        return;
      const Originals::Names& found = originals_.names(folder);
      count += found.names.size();
      for (const std::string& name : found.names) {
        // Judging every file took 0.2 s. Those that come and go, and that no listing holds, begin so.
        if (!found.folders.contains(name) && name[0] != '.' && name[0] != '#') continue;
        const Path path = folder / name;
        if (mounts.is_point(path) || visibility_.is_asked_for(path)) continue;
        if (!visibility_.could_name(path)) {
          if (originals_.entry(path).exists()) originals_.note_unlisted(path);
        } else if (found.folders.contains(name)) {
          folders.push_back(path);
        }
      }
    });
  }
}

// Python lists the folders of its packages at every start.
void Pinner::survey_packages(const Path& folder) {
  as_precaution([&] {
    if (!S_ISDIR(originals_.entry(folder).status.st_mode)) return;
    for (const std::string& name : originals_.names(folder).names) {
      if (name.starts_with("python") || name == "site-packages" || name == "dist-packages" ||
          name == "__pycache__")
        survey_packages(folder / name);
    }
  });
}

const Pin& Pinner::resolve(const Path& path) {
  static const Pin kMiss;
  std::deque<Path> parts(path.begin(), path.end());
  Path at = kWorkingFolder;
  bool went_up = false;  // since the last absolute path
  for (int links = 0; !parts.empty();) {
    const Path part = std::move(parts.front());
    parts.pop_front();
    if (part.empty() || part == ".") continue;
    const Pin& next = entry(part == ".." && at != kWorkingFolder ? at.parent_path() : at / part);
    if (next.kind == EntryKind::kMissing || (is_file(next) && !parts.empty())) return kMiss;
    if (next.path == contract::kWayUp) {
      at = next.link_target;
      went_up = true;
      continue;
    }
    went_up &= part != "/";
    if (next.kind != EntryKind::kLink) {
      at = went_up && next.path == visibility_.launch_folder() ? kWorkingFolder : next.path;
      continue;
    }
    if (++links > kLinksMax) return kMiss;
    const Path target = next.link_target;
    parts.insert(parts.begin(), target.begin(), target.end());
  }
  return entry(at);
}

}  // namespace slowlight
