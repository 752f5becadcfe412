#include "supervisor/file_changes.hpp"

#include <sys/stat.h>

#include <algorithm>
#include <utility>

#include "base/take_tree.hpp"
#include "contract/file_request.hpp"

namespace slowlight::supervisor {

using Kind = FileOp::Kind;

uint64_t FileChanges::File::known_end() const {
  return runs.empty() ? size : std::max(size, runs.rbegin()->first + runs.rbegin()->second.size());
}

void FileChanges::File::write(uint64_t offset, ByteView data) {
  while (!data.empty()) {
    const auto next = runs.upper_bound(offset);
    const ByteView piece = data.substr(0, next == runs.end() ? data.size() : next->first - offset);
    const auto run = next == runs.begin() ? runs.end() : std::prev(next);
    if (run != runs.end() && offset - run->first <= run->second.size()) {
      run->second.replace(offset - run->first, piece.size(), piece);
    } else {
      runs.emplace_hint(next, offset, piece);
    }
    offset += piece.size();
    data.remove_prefix(piece.size());
  }
}

void FileChanges::File::resize(uint64_t bytes) {
  cut = std::min(cut.value_or(bytes), bytes);
  size = bytes;
  runs.erase(runs.lower_bound(bytes), runs.end());
  if (known_end() == bytes) return;
  auto& [offset, last] = *runs.rbegin();
  last.resize(bytes - offset);
  if (last.size() < last.capacity() / 4) last.shrink_to_fit();
}

void FileChanges::add(Kind kind, std::string_view path, uint64_t offset, ByteView data) {
  if (contract::names_a_stream(path)) return add_in_order(kind, path, data);
  if (kind == Kind::kFolder || kind == Kind::kLink) {
    files_[std::string(path)] = {.is_new = true, .made_by = kind, .target = Bytes(data)};
    return;
  }
  if (kind == Kind::kRemove || kind == Kind::kRename) {
    if (!is_new(path)) {
      add_in_order(kind, path, data);
      if (kind == Kind::kRename) note_folders_made_for(data);
    }
    keep_folder_of(path);
    Files taken = take_tree(files_, std::string(path));
    if (kind == Kind::kRemove) return;
    const std::string to(data);
    take_tree(files_, to);
    for (auto& [name, file] : taken) files_[to + name.substr(path.size())] = std::move(file);
    return;
  }
  auto found = files_.find(path);
  if (found == files_.end()) found = files_.emplace(path, File{.is_new = kind == Kind::kCreate}).first;
  File& file = found->second;
  if (kind == Kind::kMode) {
    if (S_ISDIR(offset)) file.made_by = Kind::kFolder;
    file.mode = offset;
    return;
  }
  if (kind == Kind::kCreate) return file.resize(0);
  if (kind == Kind::kResize) return file.resize(offset);
  file.write(kind == Kind::kAppend ? std::max(offset, file.known_end()) : offset, data);
}

// Only a replay's display needs the order between streams, so that is given up before it fills the memory.
void FileChanges::add_in_order(Kind kind, std::string_view path, ByteView data) {
  constexpr size_t kInOrderMax = 1 << 16, kStreamsToSearch = 64;
  constexpr size_t kJoinedBytesMax = 64 << 20;  // a change is copied whole as it grows, and when it is coded
  const size_t depth = in_order_.size() < kInOrderMax ? 1 : kStreamsToSearch;
  for (size_t back = 1; back <= std::min(depth, in_order_.size()); ++back) {
    FileOp& earlier = in_order_[in_order_.size() - back];
    if (kind > Kind::kAppend || earlier.kind != kind) break;
    if (earlier.path != path) continue;
    if (earlier.data.size() + data.size() > kJoinedBytesMax) break;
    return void(earlier.data += data);
  }
  in_order_.push_back({host_, kind, std::string(path), 0, Bytes(data)});
}

// A removal takes the folders with it that it leaves empty, and a file that was new has made none.
void FileChanges::keep_folder_of(std::string_view path) {
  const size_t slash = path.rfind('/');
  const std::string_view folder = path.substr(0, slash == path.npos ? 0 : slash);
  if (!files_.contains(folder)) files_.emplace(folder, File{.made_by = Kind::kFolder});
}

void FileChanges::note_folders_made_for(std::string_view path) {
  for (size_t slash = path.find('/'); slash != path.npos; slash = path.find('/', slash + 1)) {
    if (const auto found = files_.find(path.substr(0, slash)); found != files_.end())
      found->second.is_new = false;
  }
}

bool FileChanges::is_new(std::string_view path) const {
  const auto found = files_.find(path);
  return found != files_.end() && found->second.is_new;
}

void FileChanges::move_to(std::vector<FileOp>& ops) {
  std::ranges::move(std::exchange(in_order_, {}), std::back_inserter(ops));
  for (auto& [path, file] : std::exchange(files_, {})) {
    if (file.made_by != Kind::kCreate) {
      ops.push_back({host_, file.made_by, path, 0, std::move(file.target)});
    } else if (file.cut == 0U && file.known_end() == 0) {
      ops.push_back({host_, Kind::kCreate, path});
    } else if (file.cut && !file.is_new) {
      ops.push_back({host_, Kind::kResize, path, *file.cut});
    }
    if (file.mode != 0) ops.push_back({host_, Kind::kMode, path, file.mode});
    if (file.cut && file.size != *file.cut) ops.push_back({host_, Kind::kResize, path, file.size});
    for (auto& [offset, data] : file.runs)
      ops.push_back({host_, Kind::kWrite, path, offset, std::move(data)});
  }
}

}  // namespace slowlight::supervisor
