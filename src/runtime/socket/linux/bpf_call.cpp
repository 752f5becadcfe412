// bpf(). It goes to the host's own kernel, with the guest's pointers and descriptors. Paths, and the cores
// beyond the kernel's one, are the runtime's.
#include <cstring>

#include "runtime/fd/descriptors.hpp"
#include "runtime/fs/builtin.hpp"
#include "runtime/fs/process_files.hpp"
#include "runtime/fs/walk.hpp"
#include "runtime/sched/host.hpp"
#include "runtime/socket/linux/bpf_file.hpp"
#include "runtime/socket/linux/bpf_refusals.hpp"
#include "runtime/socket/linux/set_up.hpp"
#include "runtime/syscall_table.hpp"

namespace slowlight::runtime {
namespace {

// The attributes of BPF_OBJ_PIN and BPF_OBJ_GET, which the headers may have in an older form.
struct PathAttributes {
  static constexpr uint32_t kHasFolder = 1 << 14;  // BPF_F_PATH_FD

  long find(int at_flags, Place& place) const {
    return find_place(flags & kHasFolder ? folder_fd : AT_FDCWD, GuestString(path), at_flags, place);
  }

  uint64_t path;
  int fd;
  uint32_t flags;
  int folder_fd;
};

bool gives_descriptor(int command) {
  constexpr int kTokenCreate = 36;
  constexpr int kCommands[] = {BPF_MAP_CREATE,       BPF_PROG_LOAD,   BPF_PROG_GET_FD_BY_ID,
                               BPF_MAP_GET_FD_BY_ID, BPF_BTF_LOAD,    BPF_RAW_TRACEPOINT_OPEN,
                               BPF_BTF_GET_FD_BY_ID, BPF_LINK_CREATE, BPF_LINK_GET_FD_BY_ID,
                               BPF_ENABLE_STATS,     BPF_ITER_CREATE, kTokenCreate};
  return std::ranges::count(kCommands, command) != 0;
}

long install(long fd) { return fd < 0 ? fd : descriptors().install(new BpfFile(FileKind::kOther, fd), true); }

long reopen(const File& file, uint32_t flags) {
  return file.kernel_descriptor() < 0
             ? -EINVAL
             : library().call(LIBRARY_BPF_REOPEN, words_of(file.kernel_descriptor(), flags));
}

long pin(const PathAttributes& attributes) {
  if (attributes.flags & ~PathAttributes::kHasFolder) return -EINVAL;
  const FileRef object = file_at(attributes.fd);
  const long fd = object ? reopen(*object, 0) : -EINVAL;
  if (fd < 0) return fd;
  const FileRef pinned(new BpfFile(FileKind::kOther, fd));
  Place place;
  if (const long error = attributes.find(AT_SYMLINK_NOFOLLOW, place)) return error;
  if (place.exists()) return -EEXIST;
  if (place.must_be_folder) return -ENOENT;
  if (const long error = check_creatable(place)) return error;
  if (!lies_in_builtin(*place.folder, kBpfFolder) || place.name.find('.') != place.name.npos) return -EPERM;
  create_at(place, NodeType::kFile, 0600).pinned = pinned.get();
  pinned->retain();
  return 0;
}

long get_pinned(const PathAttributes& attributes) {
  if (attributes.fd != 0 || (attributes.flags & ~(PathAttributes::kHasFolder | BPF_F_RDONLY | BPF_F_WRONLY)))
    return -EINVAL;
  Place place;
  if (const long error = attributes.find(0, place)) return error;
  if (!place.exists()) return -ENOENT;
  if (!place.node || !place.node->pinned) return -EACCES;
  return install(reopen(*FileRef(place.node->pinned), attributes.flags));
}

// A program gives room for a value of each core. The kernel has one CPU, so those of the others are 0.
class OtherCores {
 public:
  OtherCores(int command, const bpf_attr& attributes)
      : command_(command),
        is_batch_(command == BPF_MAP_LOOKUP_BATCH || command == BPF_MAP_LOOKUP_AND_DELETE_BATCH ||
                  command == BPF_MAP_UPDATE_BATCH) {
    const uint32_t others = link::port().config.cpu.cores - 1;
    if (others == 0 || !(is_batch_ || is_lookup() || command == BPF_MAP_UPDATE_ELEM)) return;
    const File* map =
        descriptors().find(static_cast<int>(is_batch_ ? attributes.batch.map_fd : attributes.map_fd));
    const int fd = map ? map->kernel_descriptor() : -1;
    const long each = library().call(LIBRARY_BPF_PER_CPU_BYTES, words_of(fd));
    values_ = GuestPtr<uint8_t>(attributes.value + each);
    bytes_ = others * each;
  }

  long check() const {
    if (bytes_ == 0 || is_lookup()) return 0;
    if (!is_batch_) {
      const auto given = guest_readable(values_, bytes_);
      if (!given) return -EFAULT;
      if (std::ranges::all_of(std::span(given.data, bytes_), std::logical_not{})) return 0;
    }
    note_unsupported(is_batch_ ? "BPF batch on a per-CPU map: it needs host.cores: 1"
                               : "BPF per-CPU value for a core but the first: it needs host.cores: 1");
    return -EINVAL;
  }

  long fill_in() const {
    if (bytes_ == 0 || !is_lookup()) return 0;
    const auto room = guest_writable(values_, bytes_);
    if (room) memset(room.data, 0, bytes_);
    return room ? 0 : -EFAULT;
  }

 private:
  bool is_lookup() const {
    return command_ == BPF_MAP_LOOKUP_ELEM || command_ == BPF_MAP_LOOKUP_AND_DELETE_ELEM;
  }

  int command_;
  bool is_batch_;
  GuestPtr<uint8_t> values_;
  size_t bytes_ = 0;
};

long sys_bpf(int command, GuestPtr<void> guest_attributes, uint32_t bytes) {
  if (!has_bpf()) {
    note_lack_of_bpf("bpf");
    return -ENOSYS;
  }
  union {
    bpf_attr attributes;
    PathAttributes of_path;
  };
  memset(&attributes, 0, sizeof attributes);
  if (!copy_from_guest(&attributes, guest_attributes, std::min<size_t>(bytes, sizeof attributes)))
    return -EFAULT;
  if (command == BPF_OBJ_PIN) return pin(of_path);
  if (command == BPF_OBJ_GET) return get_pinned(of_path);
  if (const long error = refusal_of(command, attributes)) return error;
  if (command == BPF_MAP_FREEZE) {  // the kernel does not learn how long a mapping lasts
    const FileRef map = file_at(static_cast<int>(attributes.map_fd));
    if (map && BpfFile::is_mapped_for_writing(*map)) return -EBUSY;
  }
  const OtherCores other_cores(command, attributes);
  if (const long error = other_cores.check()) return error;
  const long result =
      library().call_for_guest(__NR_bpf, words_of(command, guest_attributes.address(), bytes), {});
  return gives_descriptor(command) ? install(result) : result == 0 ? other_cores.fill_in() : result;
}

// The call's task may run while another of the host's processes does.
int descriptor_for(library_call* call, int fd) {
  const Thread* caller = Library::caller_of(*call);
  const File* file = caller ? caller->process->files->descriptors.find(fd) : nullptr;
  if (!file) return -1;
  return file->kernel_descriptor() >= 0 ? file->kernel_descriptor() : own_stack().stand_in_descriptor;
}

constexpr library_bpf_host kHost{descriptor_for, hold_umem, release_umem};

}  // namespace

bool has_bpf() {
  const KernelConfig* kernel = link::port().config.kernel;
  return kernel != nullptr && kernel->has_bpf;
}

void note_lack_of_bpf(std::string_view what) {
  note_unsupported((Text() << what << ": set host.stack to linux, and host.linux.bpf to true").view());
}

void start_bpf() {
  set_up(LIBRARY_BPF_START, &kHost);
  own_stack().stand_in_descriptor = static_cast<int>(set_up(__NR_openat, AT_FDCWD, "/", O_DIRECTORY));
}

SYSCALL(bpf, sys_bpf);

}  // namespace slowlight::runtime
