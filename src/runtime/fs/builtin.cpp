#include "runtime/fs/builtin.hpp"

#include "runtime/fs/huge_pages.hpp"
#include "runtime/fs/proc_folders.hpp"
#include "runtime/network_stack.hpp"
#include "runtime/pci.hpp"
#include "runtime/rdma.hpp"
#include "runtime/starts.hpp"
#include "runtime/text.hpp"

namespace slowlight::runtime {
namespace {

constexpr Builtin folder(std::string_view path, Zone zone) {
  return {.path = path, .type = NodeType::kFolder, .zone = zone, .from_launcher = true};
}

constexpr Builtin device(std::string_view path, DeviceNumber number) {
  return {.path = path, .type = NodeType::kDevice, .device = number};
}

// Even /tmp shows the launcher's entries, since the experiment or its programs may lie there.
constexpr Builtin kLayout[] = {
    folder("/", Zone::kReadOnly),
    fixed_link(kWorkingFolder, kDeepWorkingFolder),
    folder("/slowlight", Zone::kReadOnly),
    folder("/etc", Zone::kReadOnly),
    folder("/tmp", Zone::kScratch),
    folder("/run", Zone::kScratch),
    folder("/var", Zone::kScratch),
    folder("/var/log", Zone::kScratch),
    folder("/var/tmp", Zone::kScratch),
    fixed_link("/var/run", "/run"),
    folder("/dev/shm", Zone::kScratch),
    device("/dev/full", kFull),
    device("/dev/null", kNull),
    device("/dev/random", kRandom),
    device("/dev/urandom", kUrandom),
    device("/dev/zero", kZero),
    fixed_link("/dev/fd", kDescriptorFolder),
    fixed_link("/dev/stdin", "/proc/self/fd/0"),
    fixed_link("/dev/stdout", "/proc/self/fd/1"),
    fixed_link("/dev/stderr", "/proc/self/fd/2"),
    fixed_link("/etc/mtab", "/proc/mounts"),
    {"/proc/thread-self", NodeType::kShortcut},
    {kDescriptorFolder, NodeType::kFolder},
    {kThreadFolder, NodeType::kFolder},
    {"/proc/self/cwd", NodeType::kShortcut},
    {"/proc/self/exe", NodeType::kShortcut},
    fixed_link("/proc/self/net", "/proc/net"),
    fixed_link("/proc/self/root", "/"),
};

constexpr Builtin kFolderOnTheWay{.type = NodeType::kFolder};
constexpr Builtin kMadeShortcut{.type = NodeType::kShortcut};

void for_each_builtin(const auto& visit) {
  const auto of_rdma = current.host->rdma ? current.host->rdma->files() : std::span<const Builtin>();
  for (const auto table : {layout_files(), machine_files(), core_files(), current.host->stack->files(),
                           self_files(), of_rdma, starts_files(), huge_page_files(), pci_files()}) {
    for (const Builtin& entry : table) visit(entry);
  }
}

// What follows `folder/` in `path`; empty if that is not how it starts.
std::string_view below(std::string_view folder, std::string_view path) {
  if (folder == "/") folder = {};
  if (path.size() <= folder.size() || path[folder.size()] != '/' || !path.starts_with(folder)) return {};
  path.remove_prefix(folder.size() + 1);
  return path;
}

// Takes `folder`/NUMBER from the front of `path`, if that is how it starts.
bool skip_numbered(std::string_view folder, std::string_view& path) {
  const std::string_view rest = below(folder, path);
  const std::string_view name(rest.data(), std::min(rest.find('/'), rest.size()));
  if (parse_number(name) < 0) return false;
  path = {name.end(), rest.end()};
  return true;
}

// The path under which the tables list `path`: /proc/self/stat for /proc/12/stat and /proc/12/task/13/stat.
std::string_view listed_path(std::string_view path, Text& storage) {
  if (!skip_numbered("/proc", path)) return path;
  skip_numbered("/task", path);
  return (storage << kOwnFolder << path).view();
}

const Builtin* find_builtin(const Node& folder, std::string_view path, std::string_view name) {
  if (folder.builtin->path == kDescriptorFolder) return parse_number(name) >= 0 ? &kMadeShortcut : nullptr;
  if (path == kOwnFolder) return &kMadeShortcut;
  Text storage;
  path = listed_path(path, storage);
  const Builtin* found = nullptr;
  for_each_builtin([&](const Builtin& entry) {
    // Paths differ most at their ends. DPDK's start looks for 5,000 that are missing.
    if (entry.path.size() < path.size() || entry.path[path.size() - 1] != path.back()) return;
    if (entry.path == path) found = &entry;
    if (found == nullptr && !below(path, entry.path).empty()) found = &kFolderOnTheWay;
  });
  return found != nullptr ? found : current.host->stack->find_file(path);
}

uint32_t permissions_of(const Builtin& entry) {
  if (entry.type == NodeType::kFolder) return entry.zone == Zone::kScratch ? 01777 : 0755;
  if (entry.is_writable) return 0644;
  return entry.type == NodeType::kDevice ? 0666 : entry.type == NodeType::kGenerated ? 0444 : 0777;
}

}  // namespace

std::span<const Builtin> layout_files() { return kLayout; }

Node* make_builtin(const Node& folder, std::string_view path, std::string_view name) {
  const Builtin* entry = find_builtin(folder, path, name);
  if (entry == nullptr) return nullptr;
  Node& node = Node::make(entry->type, entry->zone, permissions_of(*entry));
  node.builtin = entry;
  node.from_launcher = entry->from_launcher;
  if (entry->type == NodeType::kLink) node.target = keep_text(entry->text);
  if (entry->type == NodeType::kGenerated && path.starts_with("/etc/"))
    node.size = printed_bytes(node);  // the others vary
  return &node;
}

void list_builtins(std::string_view path, Vector<char>& names, Vector<Listed>& entries) {
  current.host->stack->list_files(path, names, entries);
  Text storage;
  path = listed_path(path, storage);
  for_each_builtin([&](const Builtin& entry) {
    const std::string_view rest = below(path, entry.path);
    const size_t slash = rest.find('/');
    if (rest.empty()) return;
    entries.push_back(slash == rest.npos ? Listed{rest, entry.type}
                                         : Listed{{rest.data(), slash}, NodeType::kFolder});
  });
}

bool is_kernel_folder(const Node& folder) {
  if (folder.builtin == nullptr || folder.zone != Zone::kReadOnly) return false;
  const Node* top = &folder;
  while (top->parent->parent != top->parent) top = top->parent;
  return top->name == "proc" || top->name == "dev";
}

bool lies_in_builtin(const Node& node, std::string_view path) {
  const Node* mount = &node;
  while (mount && !mount->builtin) mount = mount->parent;
  return mount && mount->builtin->path == path;
}

void note_kernel_file(std::string_view action, const Node& folder, std::string_view name) {
  if (!is_kernel_folder(folder)) return;
  char path[384];
  Text storage;
  note_unsupported((Text() << action << listed_path(folder.path(path, name), storage)).view());
}

void print_builtin(const Node& file, Printer& text) {
  const Builtin& entry = *file.builtin;
  text << entry.text;
  if (entry.print != nullptr) entry.print(text);
  if (entry.print_numbered != nullptr) entry.print_numbered(text, entry.number);
  const bool is_task = entry.describe_task != nullptr && !is_proc(*file.parent->parent);
  if (const Thread* thread = entry.describe != nullptr ? thread_of(file) : nullptr)
    (is_task ? entry.describe_task : entry.describe)(text, *thread);
}

uint64_t printed_bytes(const Node& file) {
  Buffers nowhere({});
  Printer text(nowhere, 0);
  print_builtin(file, text);
  return text.size();
}

}  // namespace slowlight::runtime
