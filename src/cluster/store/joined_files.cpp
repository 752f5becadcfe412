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

// Empty if it is damaged, or closed to this user.
JoinedFiles::Index JoinedFiles::index_of(const std::string& joined) try {
  const Bytes head = disk_.read_or_none(joined, 0, sizeof(uint64_t));
  const uint64_t length = std::min(decode<uint64_t>(head), kJoinedBytesMax);
  return {decode<Lengths>(unseal(disk_.read_or_none(joined, head.size(), length)).value_or("")),
          head.size() + length};
} catch (const DecodeError&) {
  return {};
} catch (const Error&) {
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

JoinedFiles::Shelf& JoinedFiles::shelf_of(const Member& member) {
  const std::string prefix = prefix_of(member);
  if (const auto known = std::ranges::find(shelves_, prefix, &Shelf::prefix); known != shelves_.end()) {
    shelves_.splice(shelves_.begin(), shelves_, known);
    return *known;
  }
  Shelf shelf{prefix};
  const std::vector<std::string>& all = joined_[member.folder];
  for (auto joined = std::ranges::lower_bound(all, prefix);
       joined != all.end() && joined->starts_with(prefix); ++joined) {
    auto [files, offset] = index_of(*joined);
    for (const auto& [name, bytes] : files)
      shelf.places.emplace(member.folder + name,
                           Place{*joined, std::exchange(offset, offset + bytes), bytes});
  }
  if (shelves_.size() == kShelvesMax) shelves_.pop_back();
  return shelves_.emplace_front(std::move(shelf));
}

std::optional<JoinedFiles::Copy> JoinedFiles::read_joined(const std::string& name, const Member& member) {
  std::unique_lock lock(mutex_);
  if (!joined_.contains(member.folder)) {
    lock.unlock();
    look_at(member.folder);
    lock.lock();
  }
  Shelf& shelf = shelf_of(member);
  std::optional<Copy> copy;
  for (auto [found, last] = shelf.places.equal_range(name); found != last; ++found) {
    const auto& [joined, offset, length] = found->second;
    const Bytes& whole = shelf.last_bytes;
    if (shelf.last_name != joined) {
      shelf.last_bytes = disk_.read_or_none(joined);
      shelf.is_last_sound = is_as_named(shelf.last_name = joined, whole);
    }
    // One bad sector need not cost the others.
    Bytes bytes =
        offset < whole.size() ? whole.substr(offset, length) : disk_.read_or_none(joined, offset, length);
    if (bytes.size() != length) continue;
    copy = {std::move(bytes), shelf.is_last_sound};
    if (copy->is_sound) break;
  }
  return copy;
}

// Another process may have joined it since the last look.
std::optional<Bytes> JoinedFiles::read_any(const std::string& name, uint64_t offset, uint64_t bytes_max) {
  const auto member = member_named(name);
  auto copy = member ? read_joined(name, *member) : std::nullopt;
  if (!copy || !copy->is_sound) {
    if (auto single = read_single(name, offset, bytes_max); single || !member) return single;
  }
  if (!copy) {
    look_at(member->folder);
    if (!(copy = read_joined(name, *member))) return std::nullopt;
  }
  Bytes& bytes = copy->bytes;
  if (offset == 0 && bytes_max >= bytes.size()) return std::move(bytes);
  return bytes.substr(std::min<uint64_t>(offset, bytes.size()), bytes_max);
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
      for (auto& [name, bytes] : index_of(all[next]).files) {
        if (!singles.contains(name)) names.push_back(std::move(name));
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
  return member && read_joined(name, *member);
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
    const std::lock_guard lock(mutex_);
    for (auto [found, last] = shelf_of(*member).places.equal_range(name); found != last; ++found)
      holders.insert(found->second.joined);
  }
  for (const std::string& joined : holders) {
    Files others;
    for (const auto& [other, length] : index_of(joined).files) {
      if (member->folder + other == name) continue;
      if (auto bytes = read_any(member->folder + other, 0, Disk::kWholeFile))  // not its damage, if any
        others.emplace_back(other, std::move(*bytes));
    }
    store(prefix_of(*member), others, joined.ends_with(kClosedSuffix));
    remove_single(joined);
  }
  if (!holders.empty()) look_at(member->folder);
}

void JoinedFiles::separate(const std::string& name) {
  const auto bytes = is_joined(name) ? read_any(name, 0, Disk::kWholeFile) : std::nullopt;
  if (!bytes) return;
  NewFile file(disk_, name);
  file.append(*bytes);
  file.replace();
}

void JoinedFiles::join_if_due(const std::string& next) try {
  const auto member = member_named(next);
  if (!member || member->epoch == 0 || member->epoch % epochs_per_join != 0) return;
  const RoomWait::Optional optional;
  join_before(*member);
} catch (const Error&) {
}

void JoinedFiles::join_before(const Member& next) {
  std::map<std::pair<std::string, bool>, std::vector<std::string>> singles;  // by prefix, and if closed
  std::vector<std::string> names = look_at(next.folder);
  std::ranges::sort(names);
  for (const std::string& name : names) {
    const std::string path = next.folder + name;
    const auto member = member_named(path);
    if (!member || member->kind != next.kind || member->epoch >= next.epoch) continue;
    if (const auto joined = read_joined(path, *member)) {
      // If the two differ, one is damaged, and read_any() takes the other.
      if (member->epoch + epochs_per_join < next.epoch &&
          read_single(path, 0, Disk::kWholeFile) == joined->bytes)
        remove_single(path);
    } else if (disk_.read_or_none(path, kMemberBytesMax, 1).empty()) {
      singles[{prefix_of(*member), disk_.is_closed(path)}].push_back(name);
    }
  }
  for (const auto& [key, some] : singles) {
    Files files;
    uint64_t bytes = 0;
    for (const std::string& name : some) {
      Bytes content = disk_.read_or_none(next.folder + name);
      if (content.empty()) continue;
      bytes += files.emplace_back(name, std::move(content)).second.size();
      if (bytes < kJoinedBytesMax) continue;
      store(key.first, std::exchange(files, {}), key.second);
      bytes = 0;
    }
    store(key.first, files, key.second);
  }
  look_at(next.folder);
}

}  // namespace slowlight
