#include "cluster/store/joined_files.hpp"

#include <algorithm>
#include <charconv>
#include <set>
#include <unordered_set>

#include "base/room_wait.hpp"
#include "cluster/store/stored.hpp"

namespace slowlight {
namespace {

constexpr std::string_view kJoinedSuffix = ".joined", kClosedSuffix = ".closed.joined";

// A larger file is worth its name, and copying it would take from the run.
constexpr uint64_t kMemberBytesMax = 512 << 10;
constexpr uint64_t kJoinedBytesMax = 4 << 20;

// Two threads may each be reading manifests and segments.
constexpr size_t kShelvesMax = 4;

std::string without_slash(const std::string& folder) {
  return folder.substr(0, folder.size() - !folder.empty());
}

std::string hash_of(ByteView record, ByteView contents) {
  return fmt::format("{:016x}", checksum(record) ^ checksum(contents));
}

bool is_as_named(std::string_view name, ByteView whole) {
  if (whole.size() < sizeof(uint64_t)) return false;
  const auto length = decode<uint64_t>(whole.substr(0, sizeof(uint64_t)));
  whole.remove_prefix(sizeof(uint64_t));
  return length <= whole.size() &&
         name.substr(name.rfind('-') + 1).starts_with(hash_of(whole.substr(0, length), whole.substr(length)));
}

}  // namespace

// With SLOWLIGHT_TEST_JOINS=N, a short run has joins too.
uint32_t JoinedFiles::usual_epochs_per_join() {
  const char* const given = getenv("SLOWLIGHT_TEST_JOINS");
  return given != nullptr ? std::max(1UL, strtoul(given, nullptr, 10)) : 500;
}

// A ledger's kinds are its manifests and its segments. On a worker the last number of a name is the kind, so
// workers that share a folder each join their own segments.
std::optional<JoinedFiles::Member> JoinedFiles::member_named(const std::string& name) {
  const size_t start = name.rfind('/') + 1;
  Member member{name.substr(0, start)};
  if (std::from_chars(name.data() + start, name.data() + name.size(), member.epoch).ec != std::errc{})
    return std::nullopt;
  member.kind = name.substr(name.find_last_of(".-") + 1);
  const bool is_ledgers = start == 0 && (member.kind == "manifest" || member.kind == "segments");
  const bool is_workers = (member.folder.ends_with("/segments/") || member.folder.ends_with("/manifests/")) &&
                          name.find('.', start) == name.npos;
  return is_ledgers || is_workers ? std::optional(std::move(member)) : std::nullopt;
}

std::string JoinedFiles::prefix_of(const Member& member) const {
  return fmt::format("{}{:06}-{}-", member.folder, member.epoch - member.epoch % epochs_per_join,
                     member.kind);
}

// Empty if it is damaged.
JoinedFiles::Index JoinedFiles::parse_index(const std::function<Bytes(uint64_t, uint64_t)>& read) try {
  const Bytes head = read(0, sizeof(uint64_t));
  const uint64_t length = std::min(decode<uint64_t>(head), kJoinedBytesMax);
  return {decode<Lengths>(unseal(read(head.size(), length)).value_or("")), head.size() + length};
} catch (const DecodeError&) {
  return {};
}

// Also empty if it is closed to this user.
JoinedFiles::Index JoinedFiles::index_of(const std::string& joined) try {
  return parse_index(
      [&](uint64_t offset, uint64_t bytes) { return disk_.read(joined, offset, bytes).value_or(""); });
} catch (const Forbidden&) {
  if (joined.ends_with(kClosedSuffix)) return {};
  throw;
}

std::vector<std::string> JoinedFiles::look_at(const std::string& folder) {
  std::vector<std::string> names = list_single(without_slash(folder)), joined;
  std::erase_if(names, [&](const std::string& name) {
    if (name.ends_with(kJoinedSuffix)) joined.push_back(folder + name);
    return name.ends_with(kJoinedSuffix);
  });
  std::ranges::sort(joined);
  const std::lock_guard lock(mutex_);
  joined_[folder] = std::move(joined);
  std::erase_if(shelves_, [&](const Shelf& shelf) { return shelf.prefix.starts_with(folder); });
  return names;
}

JoinedFiles::Shelf& JoinedFiles::shelf_of(const Member& member, std::unique_lock<std::mutex>& lock) {
  if (!joined_.contains(member.folder)) {
    lock.unlock();
    look_at(member.folder);
    lock.lock();
  }
  const std::string prefix = prefix_of(member);
  if (const auto known = std::ranges::find(shelves_, prefix, &Shelf::prefix); known != shelves_.end()) {
    shelves_.splice(shelves_.begin(), shelves_, known);
    return *known;
  }
  Shelf shelf{prefix};
  const std::vector<std::string>& all = joined_[member.folder];
  for (auto joined = std::ranges::lower_bound(all, prefix);
       joined != all.end() && joined->starts_with(prefix); ++joined) {
    try {
      auto [files, offset] = index_of(*joined);
      for (const auto& [name, bytes] : files)
        shelf.places.emplace(member.folder + name,
                             Place{*joined, std::exchange(offset, offset + bytes), bytes});
    } catch (const Unreadable& error) {
      shelf.problem = error.what();
    }
  }
  if (shelves_.size() == kShelvesMax) shelves_.pop_back();
  return shelves_.emplace_front(std::move(shelf));
}

JoinedFiles::Copies JoinedFiles::read_joined(const std::string& name, const Member& member) {
  std::unique_lock lock(mutex_);
  Shelf& shelf = shelf_of(member, lock);
  Copies copies{.problem = shelf.problem};
  for (auto [found, last] = shelf.places.equal_range(name); found != last; ++found) {
    const auto& [joined, offset, length] = found->second;
    const Bytes& whole = shelf.last_bytes;
    if (shelf.last_name != joined) {
      shelf.last_bytes = disk_.read_or_none(joined);
      shelf.is_last_sound = is_as_named(shelf.last_name = joined, whole);
    }
    try {
      // One bad sector need not cost the others.
      Bytes bytes = offset < whole.size() ? whole.substr(offset, length)
                                          : disk_.read(joined, offset, length).value_or("");
      if (bytes.size() == length)
        copies.found.insert(shelf.is_last_sound ? copies.found.begin() : copies.found.end(),
                            std::move(bytes));
    } catch (const Unreadable& error) {
      copies.problem = error.what();
    }
  }
  return copies;
}

// Another process may have joined it since the last look.
JoinedFiles::Copies JoinedFiles::find_joined(const std::string& name, const Member& member) {
  if (Copies copies = read_joined(name, member); !copies.found.empty()) return copies;
  look_at(member.folder);
  return read_joined(name, member);
}

std::optional<Bytes> JoinedFiles::read_any(const std::string& asked, uint64_t offset, uint64_t bytes_max) {
  const std::string name = asked.ends_with(Disk::kJoinedCopy) ? asked.substr(0, asked.rfind('@')) : asked;
  const auto member = member_named(name);
  std::string problem;
  try {
    if (auto single = read_single(asked, offset, bytes_max); single || !member) return single;
  } catch (const Unreadable& error) {
    if (!member) throw;
    problem = error.what();
  }
  const Copies copies = find_joined(name, *member);
  if (!copies.found.empty())
    return copies.found[0].substr(std::min<uint64_t>(offset, copies.found[0].size()), bytes_max);
  if (problem.empty() && copies.problem.empty()) return std::nullopt;
  throw Unreadable("{}", problem.empty() ? copies.problem : problem);
}

bool JoinedFiles::offer_copies(const std::string& name, const ReadableDisk::Accept& accept) {
  std::optional<Bytes> single;
  try {
    single = read_single(name, 0, Disk::kWholeFile);
  } catch (const Unreadable&) {  // It counts as damaged.
  }
  if (single && accept(*single)) return true;
  const auto member = member_named(name);
  if (!member) return false;
  return std::ranges::any_of((single ? read_joined(name, *member) : find_joined(name, *member)).found,
                             accept);
}

std::vector<std::string> JoinedFiles::list_all(const std::string& folder) {
  const std::string path = folder.empty() ? "" : folder + '/';
  if (!member_named(path + "0.manifest") && !member_named(path + "0")) return list_single(folder);
  std::vector<std::string> names = look_at(path);
  std::unique_lock lock(mutex_);
  const std::vector<std::string> all = joined_[path];
  lock.unlock();
  if (all.empty()) return names;
  // Only the files of one shelf can hold the same name.
  const std::unordered_set<std::string> singles(names.begin(), names.end());
  const auto shelf = [](std::string_view joined) { return joined.substr(0, joined.rfind('-')); };
  for (size_t next = 0; next < all.size();) {
    const size_t first = next, start = names.size();
    for (; next < all.size() && shelf(all[next]) == shelf(all[first]); ++next) {
      try {
        for (auto& [name, bytes] : index_of(all[next]).files) {
          if (!singles.contains(name)) names.push_back(std::move(name));
        }
      } catch (const Unreadable&) {  // Its epochs count as damaged, so that they can be mended.
      }
    }
    if (next == first + 1) continue;
    std::sort(names.begin() + start, names.end());
    names.erase(std::unique(names.begin() + start, names.end()), names.end());
  }
  return names;
}

std::vector<std::string> JoinedFiles::list_unjoined(const std::string& folder) {
  return look_at(folder.empty() ? "" : folder + '/');
}

bool JoinedFiles::is_joined(const std::string& name) {
  const auto member = member_named(name);
  if (!member) return false;
  std::unique_lock lock(mutex_);
  return shelf_of(*member, lock).places.contains(name);
}

void JoinedFiles::store(const std::string& prefix, const Files& files, bool is_closed) {
  if (files.empty()) return;
  Lengths index;
  Bytes contents;
  for (const auto& [name, bytes] : files) {
    index.emplace_back(name, bytes.size());
    contents += bytes;
  }
  const Bytes record = seal(encode(index));
  NewFile file(disk_, fmt::format("{}{}{}", prefix, hash_of(record, contents),
                                  is_closed ? kClosedSuffix : kJoinedSuffix));
  if (is_closed) file.close_to_others();
  file.append(encode(uint64_t{record.size()}) + record);
  file.append(contents);
  file.replace();
}

void JoinedFiles::take_out(const std::string& name) {
  const auto member = member_named(name);
  if (!member) return;
  look_at(member->folder);
  std::set<std::string> holders;
  {
    std::unique_lock lock(mutex_);
    const Shelf& shelf = shelf_of(*member, lock);
    for (auto [found, last] = shelf.places.equal_range(name); found != last; ++found)
      holders.insert(found->second.joined);
  }
  for (const std::string& joined : holders) {
    const Bytes whole = disk_.read_whole(joined).value_or("");
    const auto part = [&](uint64_t offset, uint64_t bytes) {
      return whole.substr(std::min<uint64_t>(offset, whole.size()), bytes);
    };
    auto [files, offset] = parse_index(part);
    if (files.empty()) throw Error("{} has changed while it was being read", joined);
    Files others;
    for (const auto& [other, length] : files) {
      Bytes bytes = part(std::exchange(offset, offset + length), length);
      if (member->folder + other != name) others.emplace_back(other, std::move(bytes));
    }
    store(prefix_of(*member), others, joined.ends_with(kClosedSuffix));
    remove_single(joined);
  }
  if (!holders.empty()) look_at(member->folder);
}

void JoinedFiles::join_if_due(const std::string& next) {
  const auto member = member_named(next);
  if (!member || member->epoch == 0 || member->epoch % epochs_per_join != 0) return;
  const RoomWait::Optional optional;
  try {
    remove_doubles(member->folder, [&](const Member& each) {
      return each.kind == member->kind && each.epoch + epochs_per_join < member->epoch;
    });
    join(*member);
  } catch (const Error&) {  // It may have been a quota.
    sweep(member->folder);
  }
}

void JoinedFiles::join(const Member& next) {
  std::map<std::pair<std::string, bool>, std::vector<std::string>> singles;  // by prefix, and if closed
  std::vector<std::string> names = look_at(next.folder);
  std::ranges::sort(names);
  for (const std::string& name : names) {
    const std::string path = next.folder + name;
    const auto member = member_named(path);
    if (member && member->kind == next.kind && member->epoch < next.epoch && !is_joined(path) &&
        disk_.read_or_none(path, kMemberBytesMax, 1).empty())
      singles[{prefix_of(*member), disk_.is_closed(path)}].push_back(name);
  }
  for (const auto& [key, some] : singles) {
    for (auto name = some.begin(); name != some.end();) {
      Files files;
      uint64_t bytes = 0;
      for (; name != some.end() && bytes < kJoinedBytesMax; ++name) {
        if (Bytes content = disk_.read_or_none(next.folder + *name); !content.empty())
          bytes += files.emplace_back(*name, std::move(content)).second.size();
      }
      if (disk_.room().free_bytes / 2 < bytes) throw Error("the records need the room");
      store(key.first, files, key.second);
      if (is_short_of_room(0)) sweep(next.folder);
    }
  }
  look_at(next.folder);
  const std::lock_guard lock(mutex_);
  swept_.erase(next.folder);
}

// One that differs from a joined copy stays, since it may be the only sound one.
void JoinedFiles::remove_doubles(const std::string& folder,
                                 const std::function<bool(const Member&)>& is_meant) {
  std::vector<std::string> names = look_at(folder);
  std::ranges::sort(names, {}, [](const std::string& name) {  // so that each joined file is read once
    return std::pair(name.substr(name.find_last_of(".-") + 1), name);
  });
  disk_.sync(without_slash(folder));  // Whoever joined them may have been killed before that.
  for (const std::string& name : names) {
    const auto member = member_named(folder + name);
    if (!member || !is_meant(*member)) continue;
    const Copies copies = read_joined(folder + name, *member);
    if (copies.found.empty() || !copies.problem.empty()) continue;
    const auto own = read_single(folder + name, 0, Disk::kWholeFile);
    if (std::ranges::all_of(copies.found, [&](const Bytes& copy) { return copy == own; }))
      remove_single(folder + name);
  }
}

void JoinedFiles::sweep(const std::string& folder) try {
  {
    const std::lock_guard lock(mutex_);
    swept_.insert(folder);
  }
  remove_doubles(folder, [](const Member&) { return true; });
} catch (const Error&) {  // They only take room.
}

bool JoinedFiles::is_short_of_room(uint64_t bytes) {
  const Disk::Room room = disk_.room();
  return room.free_bytes < room.ample_bytes + bytes;
}

void JoinedFiles::make_room(uint64_t bytes) {
  std::vector<std::string> folders;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [folder, joined] : joined_) {
      if (!joined.empty() && !swept_.contains(folder)) folders.push_back(folder);
    }
  }
  if (folders.empty() || !is_short_of_room(bytes)) return;
  for (const std::string& folder : folders) sweep(folder);
}

}  // namespace slowlight
