#include "results/host_folders.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "base/guest_paths.hpp"
#include "base/room_wait.hpp"
#include "base/short_path.hpp"
#include "base/side_by_side.hpp"

namespace slowlight {
namespace {

constexpr size_t kHostsPerShare = 256;
constexpr size_t kEpochsMax = 16;
constexpr size_t kWaitingBytesMax = 16 << 10;  // of one host

// Guests write these paths, so nothing is taken on trust.
std::string name_of(HostId host, const std::string& path) {
  const std::string name = fmt::format("h{}/{}/", host, path);
  for (const ByteView odd : {ByteView("//"), ByteView("/./"), ByteView("/../"), ByteView("\0", 1)}) {
    if (name.find(odd) != std::string::npos)
      throw Error("h{} wrote to '{}', which is outside its folder", host, path);
  }
  return name.substr(0, name.size() - 1);
}

bool is_about_folder(const FileOp& op) {
  return op.kind == FileOp::Kind::kFolder || (op.kind == FileOp::Kind::kMode && S_ISDIR(op.offset));
}

std::string name_of(const FileOp& op) {
  return is_about_folder(op) && op.path.empty() ? fmt::format("h{}", op.host) : name_of(op.host, op.path);
}

// A guest's link may lead anywhere, and no honest operation goes through one.
void refuse_links(const DerivedFiles& files, const std::string& prefix, const std::string& name,
                  bool may_be_one) {
  const std::string path = prefix + name + (may_be_one ? "" : "/");
  for (size_t end = path.find('/', prefix.size()); (end = path.find('/', end + 1)) != path.npos;) {
    const mode_t mode = files.mode_of(path.substr(0, end));
    if (mode == 0) return;
    if (S_ISLNK(mode)) throw Error("'{}' leads through a link, and may be outside its host's folder", name);
  }
}

void remove_empty_parents(const Path& root, const Path& name) {
  Path folder = name.parent_path();
  while (!folder.empty() && rmdir(ShortPath(root / folder).c_str()) == 0) folder = folder.parent_path();
}

bool is_host_folder_name(const std::string& name) {
  return name.size() > 1 && name[0] == 'h' && name.find_first_not_of("0123456789", 1) == std::string::npos;
}

bool is_write(const FileOp& op) {
  return op.kind == FileOp::Kind::kWrite || op.kind == FileOp::Kind::kAppend;
}

bool continues(const FileOp& first, size_t bytes_so_far, const FileOp& next) {
  return next.host == first.host && next.kind == first.kind && next.path == first.path &&
         (first.kind == FileOp::Kind::kAppend || next.offset == first.offset + bytes_so_far);
}

// Writes the first operation, joined with those that continue it. Returns how many that was.
size_t write_run(DerivedFiles& files, const std::string& name, std::span<const FileOp> ops) {
  const FileOp& first = ops.front();
  constexpr size_t kJoinedBytesMax = 1 << 20;
  Bytes joined;
  ByteView data = first.data;
  size_t count = 1;
  while (count < ops.size() && continues(first, data.size(), ops[count]) &&
         data.size() + ops[count].data.size() <= kJoinedBytesMax) {
    if (count == 1) joined = first.data;
    data = joined += ops[count++].data;
  }
  if (data.empty()) return count;
  files.write(name, first.kind == FileOp::Kind::kAppend ? std::nullopt : std::optional(first.offset), data);
  return count;
}

// The hosts' folders are named `prefix` and h<i>.
void apply_below(DerivedFiles& files, const std::string& prefix, std::span<const FileOp> ops) {
  const Path root = files.held(prefix);
  while (!ops.empty()) {
    const FileOp& op = ops.front();
    const std::string name = name_of(op);
    refuse_links(files, prefix, name, op.kind == FileOp::Kind::kRemove || op.kind == FileOp::Kind::kRename);
    size_t count = 1;
    if (is_write(op)) {
      count = write_run(files, prefix + name, ops);
    } else if (op.kind == FileOp::Kind::kRename) {
      const std::string to = name_of(op.host, op.data);
      refuse_links(files, prefix, to, true);
      if (to != name) files.rename(prefix + name, prefix + to);
      remove_empty_parents(root, name);
      remove_empty_parents(root, to);
    } else if (op.kind == FileOp::Kind::kResize && op.offset > 0) {
      files.resize(prefix + name, op.offset);
    } else if (op.kind == FileOp::Kind::kCreate) {
      const bool is_written = ops.size() > 1 && is_write(ops[1]) && !ops[1].data.empty() &&
                              ops[1].host == op.host && ops[1].path == op.path;
      is_written ? files.remove(prefix + name) : files.create(prefix + name, {});
    } else if (op.kind == FileOp::Kind::kFolder) {
      files.make_folder(prefix + name);
    } else if (op.kind == FileOp::Kind::kMode) {
      files.set_mode(prefix + name, op.offset);
    } else if (op.kind == FileOp::Kind::kLink) {
      files.make_link(prefix + name, op.data);
    } else {
      files.remove(prefix + name);
      // One that is only emptied keeps its folders, and so their modes.
      const bool goes_on = ops.size() > 1 && ops[1].host == op.host && ops[1].path == op.path;
      if (op.kind == FileOp::Kind::kRemove || !goes_on) remove_empty_parents(root, name);
    }
    ops = ops.subspan(count);
  }
}

}  // namespace

void apply_file_ops(const Path& root, std::span<const FileOp> ops) {
  DerivedFiles files(root);
  apply_below(files, "", ops);
}

const char* series_begun_by(const FileOp& op) {
  const std::string& name = op.kind == FileOp::Kind::kRename ? op.data : op.path;
  if (op.kind == FileOp::Kind::kRemove) return nullptr;
  const auto* found = std::ranges::find(kSeriesFiles, name);
  return found != std::end(kSeriesFiles) ? *found : nullptr;
}

HostFolders::HostFolders(DerivedFiles& files, size_t hosts) : files_(files), hosts_(hosts) {
  const Path root = files_.folder() / "hosts";
  if (!is_directory(symlink_status(root))) files_.remove("hosts");
  RoomWait::make_folders(root);
}

void WrittenNames::add(const Segment& epoch) {
  for (const FileOp& op : epoch.file_ops) {
    const std::string name = name_of(op);
    names_[name] |= !is_about_folder(op);
    if (op.kind != FileOp::Kind::kRename && op.kind != FileOp::Kind::kRemove) {
      present_.insert(name);
      continue;
    }
    const auto first = present_.lower_bound(name + '/'), last = present_.lower_bound(name + char{'/' + 1});
    const std::vector<std::string> below(first, last);
    present_.erase(first, last);
    present_.erase(name);
    if (op.kind == FileOp::Kind::kRemove) continue;
    const std::string to = name_of(op.host, op.data);
    names_[*present_.insert(to).first] = true;
    for (const std::string& old : below)
      names_[*present_.insert(to + old.substr(name.size())).first] |= names_[old];
  }
}

// Backwards, so that a folder comes after what it holds. What stands in a folder's place goes too.
std::vector<std::string> WrittenNames::remove_from(const Path& root, bool is_at_end) const {
  std::vector<std::string> in_the_way;
  if (!is_directory(symlink_status(root))) return in_the_way;
  for (auto entry = names_.rbegin(); entry != names_.rend(); ++entry) {
    const auto& [name, is_taken] = *entry;
    const auto is_folder = [&](const std::string& part) {
      return is_directory(symlink_status(ShortPath(root / part).path()));
    };
    size_t end = name.find('/');
    while (end != std::string::npos && is_folder(name.substr(0, end))) end = name.find('/', end + 1);
    const std::string found = name.substr(0, end);
    if (!is_folder(found)) {
      if (is_at_end && names_.contains(found) && !present_.contains(found)) {
        in_the_way.push_back(found);
      } else {
        fs::remove(ShortPath(root / found).path());
      }
    } else if (rmdir(ShortPath(root / found).c_str()) < 0 && is_taken) {
      in_the_way.push_back(found);
    }
    remove_empty_parents(root, found);
  }
  std::ranges::reverse(in_the_way);
  return in_the_way;
}

std::vector<std::string> host_folders_in(const Path& root) {
  std::vector<std::string> names;
  if (!is_directory(symlink_status(root))) return names;
  for (const Path& entry : fs::directory_iterator(root)) {
    if (is_host_folder_name(entry.filename())) names.push_back(entry.filename());
  }
  return names;
}

std::vector<std::string> reports_in(const Path& root) {
  std::vector<std::string> names;
  for (const std::string& host : host_folders_in(root)) {
    if (!is_directory(symlink_status(root / host))) continue;
    for (const Path& entry : fs::directory_iterator(root / host)) {
      const std::string name = entry.filename();
      if (name == kCompletionsFile || name == kCarriedFile || name == kCountersFile ||
          name.find(".by.") != std::string::npos)
        names.push_back(Path(host) / name);
    }
  }
  return names;
}

Path set_aside(const Path& root, const std::vector<std::string>& names) {
  Path aside;
  for (const std::string& name : names) {
    const Path entry = root / name;
    if (rmdir(ShortPath(entry).c_str()) == 0 || !exists(symlink_status(ShortPath(entry).path()))) continue;
    for (int number = 1; aside.empty(); ++number) {
      const Path candidate = root.parent_path() / fmt::format("set-aside-{}", number);
      if (!exists(symlink_status(candidate))) aside = candidate;
    }
    RoomWait::make_folders((aside / name).parent_path());
    RoomWait::change(aside / name, [&](std::error_code& error) { fs::rename(entry, aside / name, error); });
    remove_empty_parents(root, name);
  }
  return aside;
}

void HostFolders::add_epoch(const CommittedEpoch& epoch) {
  constexpr size_t kCopiedBytesMax = 16 << 20;  // a flood is written straight from the epoch
  std::vector<HostId> due;
  for (std::span<const FileOp> rest = epoch.records.file_ops; !rest.empty();) {
    const HostId host = rest.front().host;
    const std::span own(rest.begin(),
                        std::ranges::find_if(rest, [&](const FileOp& op) { return op.host != host; }));
    rest = rest.subspan(own.size());
    if (std::ranges::any_of(own, [](const FileOp& op) { return op.data.size() > kCopiedBytesMax; })) {
      if (waiting_.contains(host)) apply({&host, 1});
      begun_.insert(host);
      apply_below(files_, "hosts/", own);
      continue;
    }
    Waiting& waiting = waiting_[host];
    bool is_first = !begun_.contains(host);
    for (const FileOp& op : own) {
      if (const char* series = series_begun_by(op)) is_first |= begun_series_.emplace(host, series).second;
      waiting.bytes += op.data.size();
      if (is_write(op) && !waiting.ops.empty() &&
          continues(waiting.ops.back(), waiting.ops.back().data.size(), op)) {
        waiting.ops.back().data += op.data;
      } else {
        waiting.bytes += sizeof op + op.path.size();
        waiting.ops.push_back(op);
      }
    }
    if (waiting.bytes > kWaitingBytesMax || is_first) due.push_back(host);
  }
  apply(std::exchange(due, {}));

  const size_t turns =
      std::min(waiting_.size(), std::max(kHostsPerShare, (hosts_ + kEpochsMax - 1) / kEpochsMax));
  for (auto host = waiting_.lower_bound(next_); due.size() < turns; ++host) {
    if (host == waiting_.end()) host = waiting_.begin();
    due.push_back(host->first);
    next_ = HostId(host->first + 1);
  }
  apply(due);
}

void for_each_host_file(const OutputContext& context, std::string_view name,
                        const std::function<void(HostId, const Path& folder, const Bytes& text)>& visit) {
  const size_t hosts = context.topology.hosts();
  const auto read = [&](size_t host) {
    if (!S_ISREG(context.files.mode_of(fmt::format("hosts/h{}/{}", host, name)))) return;
    const std::string folder = fmt::format("{}/hosts/h{}/", context.files.folder().native(), host);
    visit(HostId(host), folder, read_file(folder + std::string(name)));
  };
  side_by_side(hosts, read, std::min(busy_threads(), hosts / kHostsPerShare));
}

void HostFolders::catch_up() {
  std::vector<HostId> hosts;
  for (const auto& [host, waiting] : waiting_) hosts.push_back(host);
  apply(hosts);
}

void HostFolders::apply(std::span<const HostId> hosts) {
  std::vector<std::vector<FileOp>> ops;
  for (const HostId host : hosts) ops.push_back(std::move(waiting_.extract(host).mapped().ops));
  // Threads that make folders side by side in one parent only hold up each other, and those that make files.
  for (const std::vector<FileOp>& own : ops) {
    const FileOp& first = own.front();
    const bool makes_file = first.kind == FileOp::Kind::kCreate || (is_write(first) && !first.data.empty());
    if (begun_.insert(first.host).second && makes_file)
      files_.prepare_folder(fmt::format("hosts/h{}", first.host));
  }
  side_by_side(
      ops.size(), [&](size_t host) { apply_below(files_, "hosts/", ops[host]); },
      std::min(busy_threads(), (ops.size() + kHostsPerShare - 1) / kHostsPerShare));
}

}  // namespace slowlight
