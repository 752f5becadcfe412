// The folders of /proc and /sys that are the kernel's own. Their links look like what they lead to.
#include <dirent.h>

#include <algorithm>

#include "runtime/fs/builtin.hpp"
#include "runtime/fs/node_file.hpp"
#include "runtime/socket/linux/linux_stack.hpp"

namespace slowlight::runtime {
namespace {

constexpr std::string_view kTypesFolder = "/sys/kernel/btf";

long open_file(Node& node, int flags, FileRef& file);

// Those from kFirstOfBpf on exist only with BPF.
constexpr size_t kFirstOfBpf = 5;
constexpr Builtin kListed[] = {{"/proc/net", NodeType::kFolder},
                               {"/proc/sys/net", NodeType::kFolder},
                               {"/sys/class/net", NodeType::kFolder},
                               {"/sys/devices/virtual/net", NodeType::kFolder},
                               {"/sys/module", NodeType::kFolder},
                               {kTypesFolder, NodeType::kFolder},
                               {.path = kBpfFolder, .type = NodeType::kFolder, .zone = Zone::kScratch},
                               {.path = "/proc/config.gz", .open = open_file},
                               fixed_file("/proc/self/ns/net", "")};  // `bpftool net` opens it

std::span<const Builtin> listed() { return {kListed, has_bpf() ? std::size(kListed) : kFirstOfBpf}; }

// With a final zero.
class KernelPath {
 public:
  explicit KernelPath(std::string_view path) { path.copy(letters_, sizeof letters_ - 1); }
  const char* get() const { return letters_; }

 private:
  char letters_[384] = {};
};

// The link `subsystem` would make the tree endless.
bool is_kernels(std::string_view path) {
  return !path.ends_with("/subsystem") && std::ranges::any_of(listed(), [&](const Builtin& folder) {
    return folder.zone == Zone::kReadOnly && path.starts_with(folder.path) &&
           (path == folder.path || path[folder.path.size()] == '/');
  });
}

class KernelFile final : public NodeFile {
 public:
  KernelFile(Node& node, int flags, int fd) : NodeFile(node, flags), fd_(fd) {}

  ~KernelFile() override { library().close_in_background(*arena().create<KernelDescriptor>(fd_, nullptr)); }

  long read_at(Buffers& buffers, uint64_t offset) override { return transfer(__NR_preadv, buffers, offset); }
  long write_at(Buffers& buffers, uint64_t offset) override {
    return transfer(__NR_pwritev, buffers, offset);
  }

 private:
  long transfer(long number, const Buffers& buffers, uint64_t offset) const {
    const std::span vectors = buffers.vectors();
    return library().call_for_guest(number, words_of(fd_, vectors.data(), vectors.size(), offset),
                                    {region_of(vectors)});
  }

  const int fd_;
};

long open_file(Node& node, int flags, FileRef& file) {
  char buffer[sizeof(KernelPath)];
  const KernelPath path(node.path(buffer));
  const long fd = library().call(__NR_openat, words_of(AT_FDCWD, path.get(), flags & O_ACCMODE));
  if (fd < 0) return fd;
  if (std::string_view(path.get()).starts_with(kTypesFolder))  // libbpf reads as much as it says
    node.size = library().call(__NR_lseek, words_of(fd, 0, SEEK_END));
  file = FileRef(new KernelFile(node, flags, static_cast<int>(fd)));
  return 0;
}

constexpr Builtin kFolder{.type = NodeType::kFolder};
constexpr Builtin kReadOnlyFile{.open = open_file};
constexpr Builtin kWritableFile{.open = open_file, .is_writable = true};

}  // namespace

std::span<const Builtin> LinuxStack::files() const { return listed(); }

const Builtin* LinuxStack::find_file(std::string_view path) {
  if (!is_kernels(path)) return nullptr;
  const long mode = library.call(LIBRARY_FILE_MODE, words_of(KernelPath(path).get()));
  if (mode < 0) return nullptr;
  return S_ISDIR(mode) ? &kFolder : mode & S_IWUSR ? &kWritableFile : &kReadOnlyFile;
}

void LinuxStack::list_files(std::string_view path, Vector<char>& records, Vector<Listed>& entries) {
  constexpr size_t kPieceBytes = 4096;
  if (!is_kernels(path)) return;
  const long fd = library.call(__NR_openat, words_of(AT_FDCWD, KernelPath(path).get(), O_DIRECTORY));
  if (fd < 0) return;
  for (long bytes = 1; bytes > 0;) {
    const size_t done = records.size();
    records.resize(done + kPieceBytes);
    bytes = library.call(__NR_getdents64, words_of(fd, &records[done], kPieceBytes));
    records.resize(done + std::max(bytes, 0L));
  }
  library.call(__NR_close, words_of(fd));
  for (size_t at = 0; at < records.size();) {
    const auto& record = reinterpret_cast<const dirent64&>(records[at]);
    at += record.d_reclen;
    const std::string_view name = record.d_name;
    if (name != "." && name != ".." && name != "subsystem")
      entries.push_back({name, record.d_type == DT_REG ? NodeType::kGenerated : NodeType::kFolder});
  }
}

}  // namespace slowlight::runtime
