#include "cluster/simulated_disk.hpp"

#include "base/error.hpp"
#include "cluster/store/stored.hpp"

namespace slowlight {
namespace {

std::string parent_of(const std::string& name) {
  const size_t slash = name.rfind('/');
  return name.substr(0, slash == std::string::npos ? 0 : slash);
}

}  // namespace

void SimulatedDisk::begin_change() {
  if (has_stopped()) throw Error("the disk has stopped");
  if (changes_left_ && --*changes_left_ == 0) throw Error("the disk has stopped");
}

SimulatedDisk::Node& SimulatedDisk::make(const std::string& name, bool is_folder) {
  begin_change();
  if (!parent_of(name).empty() && !names_.contains(parent_of(name))) throw Error("no such folder");
  auto& node = names_[name];
  if (!node) node = std::make_shared<Node>(Node{++nodes_, is_folder});
  return *node;
}

std::optional<Bytes> SimulatedDisk::read(const std::string& name, uint64_t offset, uint64_t bytes_max) {
  const auto found = names_.find(name);
  if (found == names_.end()) return std::nullopt;
  Bytes bytes = found->second->bytes.substr(std::min(offset, found->second->bytes.size()), bytes_max);
  largest_read = std::max(largest_read, bytes.size());
  return bytes;
}

std::vector<std::string> SimulatedDisk::list(const std::string& folder) {
  std::vector<std::string> entries;
  for (const auto& [name, node] : names_) {
    if (parent_of(name) == folder) entries.push_back(name.substr(name.rfind('/') + 1));
  }
  return entries;
}

void SimulatedDisk::make_folder(const std::string& name) { make(name, true); }

void SimulatedDisk::append(const std::string& name, ByteView bytes) {
  if (const auto notice = on_append) notice();  // a copy, since it may remove itself
  while (is_full && await_room && await_room()) {
  }
  make(name, false).bytes += bytes.substr(0, is_full ? bytes.size() / 2 : bytes.size());
  if (is_full) throw Error("the disk is full");
}

void SimulatedDisk::sync(const std::string& name) {
  begin_change();
  const auto found = names_.find(name);
  if (found != names_.end() && !found->second->is_folder) {
    if (!ignores_sync) found->second->synced = found->second->bytes.size();
    return;
  }
  const std::string prefix = name.empty() ? "" : name + '/';
  const auto each_child = [&](Names& names, const auto& visit) {
    for (auto entry = names.lower_bound(prefix); entry != names.end() && entry->first.starts_with(prefix);) {
      const auto child = entry++;
      if (child->first.find('/', prefix.size()) == std::string::npos) visit(child);
    }
  };
  each_child(synced_names_, [&](auto child) {
    if (!names_.contains(child->first)) synced_names_.erase(child);
  });
  each_child(names_, [&](auto child) { synced_names_[child->first] = child->second; });
}

bool SimulatedDisk::rename(const std::string& from, const std::string& to) {
  begin_change();
  if (!names_.contains(from)) throw Error("no such file");
  if (!names_.emplace(to, names_.at(from)).second) return false;
  names_.erase(from);
  return true;
}

void SimulatedDisk::rename_over(const std::string& from, const std::string& to) {
  if (!rename(from, to)) names_[to] = names_.extract(from).mapped();
}

void SimulatedDisk::remove(const std::string& name) {
  begin_change();
  names_.erase(name);
  names_.erase(names_.lower_bound(name + '/'), names_.lower_bound(name + static_cast<char>('/' + 1)));
}

// Choices are keyed by the node, since passing names are random and a seed must replay.
void SimulatedDisk::lose_power(uint64_t seed) {
  Names all = names_;
  all.insert(synced_names_.begin(), synced_names_.end());
  Names kept;
  for (const auto& [name, node] : all) {
    const Names& source = mix(seed, node->id, NewFile::is_unfinished(name)) % 2 == 0 ? names_ : synced_names_;
    const bool has_folder = parent_of(name).empty() || kept.contains(parent_of(name));
    if (has_folder && source.contains(name)) kept[name] = source.at(name);
  }
  for (const auto& [name, node] : kept) {
    node->synced += mix(seed, node->id) % (node->bytes.size() - node->synced + 1);
    node->bytes.resize(node->synced);
  }
  names_ = synced_names_ = kept;
}

SimulatedDisk SimulatedDisk::clone() const {
  SimulatedDisk copy;
  copy.nodes_ = nodes_;
  for (const auto& [name, node] : names_) {
    copy.names_[name] =
        std::make_shared<Node>(Node{node->id, node->is_folder, node->bytes, node->bytes.size()});
  }
  copy.synced_names_ = copy.names_;
  return copy;
}

SimulatedDisk SimulatedDisk::after_power_cut(uint64_t seed) const {
  SimulatedDisk copy;
  for (const auto names : {&SimulatedDisk::names_, &SimulatedDisk::synced_names_}) {
    for (const auto& [name, node] : this->*names) (copy.*names)[name] = std::make_shared<Node>(*node);
  }
  copy.lose_power(seed);
  return copy;
}

void SimulatedDisk::corrupt(std::string_view part, Random& random) {
  std::vector<Node*> files;
  for (const auto& [name, node] : names_) {
    if (name.find(part) != std::string::npos && !NewFile::is_unfinished(name) && !node->bytes.empty())
      files.push_back(node.get());
  }
  if (files.empty()) return;
  Bytes& bytes = files[random.below(files.size())]->bytes;
  bytes[random.below(bytes.size())] ^= static_cast<char>(1 << random.below(8));
}

}  // namespace slowlight
