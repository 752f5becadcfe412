#include "supervisor/process/block.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <cstring>
#include <utility>

#include "base/check.hpp"
#include "base/error.hpp"
#include "contract/kernel_config.hpp"
#include "supervisor/process/machine.hpp"

namespace slowlight::supervisor {
namespace {

constexpr uint64_t kHugeBytes = 2 << 20;

void punch(const Fd& file, off_t offset, uint64_t bytes) {
  fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, static_cast<off_t>(bytes));
}

// MADV_COLLAPSE waits for every core of the machine, and meanwhile no thread of its process can map memory or
// meet a new page. A worker must go on sending heartbeats, so other processes make the calls, side by side.
// If there is none to be had, the pages stay small.
void collapse_elsewhere(char* data, uint64_t pages) {
  constexpr int kCollapse = 25;  // MADV_COLLAPSE, from Linux 6.1
  if (const pid_t child = _Fork(); child != 0) {
    if (child > 0) TEMP_FAILURE_RETRY(waitpid(child, nullptr, 0));
    return;
  }
  closefrom(0);
  while (pages > 1) {
    const uint64_t half = pages / 2;
    const bool is_child = _Fork() == 0;
    data += is_child ? half * kHugeBytes : 0;
    pages = is_child ? pages - half : half;
  }
  *data = 0;
  madvise(data, kHugeBytes, kCollapse);
  while (wait(nullptr) > 0) {
  }
  _exit(0);
}

// Lays values out in block::kLaunch, and gives their addresses as the host's processes will see them.
class LaunchWriter {
 public:
  explicit LaunchWriter(HostId host) : host_(host) {}

  ByteView bytes() const { return bytes_; }

  template <class T>
  const T* put(std::span<const T> values) {
    const uint64_t offset = contract::block::kLaunch.offset + bytes_.size();
    bytes_.append(reinterpret_cast<const char*>(values.data()), values.size_bytes());
    bytes_.resize((bytes_.size() + 7) / 8 * 8);
    if (bytes_.size() > contract::block::kLaunch.bytes) {
      throw InputError(
          "the arguments and environment of h{}'s programs exceed {} bytes.\nPass a file instead.", host_,
          contract::block::kLaunch.bytes);
    }
    return reinterpret_cast<const T*>(contract::plot::block_address(host_) + offset);
  }

  const char* put(const std::string& text) { return put<char>({text.c_str(), text.size() + 1}); }

  const char* const* put(const std::vector<std::string>& texts) {
    std::vector<const char*> pointers(texts.size() + 1);
    for (size_t i = 0; i < texts.size(); ++i) pointers[i] = put(texts[i]);
    return put<const char*>(pointers);
  }

 private:
  HostId host_;
  Bytes bytes_;
};

const contract::KernelConfig* put_kernel(LaunchWriter& writer, const LinuxSettings& settings, bool crashes,
                                         bool is_debugged) {
  using contract::KernelConfig;
  auto parameters = settings.recipe.parameters;
  std::vector<KernelConfig::Module> modules;
  for (const KernelModule& module : settings.built.modules) {
    std::string words;
    for (const auto& [name, value] : parameters[module.name]) words += fmt::format("{}=\"{}\" ", name, value);
    parameters.erase(module.name);
    modules.push_back({writer.put(module.name), writer.put(module.file), writer.put(words)});
  }
  std::string built_in;
  for (const auto& [module, values] : parameters) {
    for (const auto& [name, value] : values) built_in += fmt::format("{}.{}=\"{}\" ", module, name, value);
  }
  std::vector<KernelConfig::Write> shown;
  for (const auto& [module, values] : settings.recipe.parameters) {
    for (const auto& [name, value] : values)
      shown.push_back(
          {writer.put(fmt::format("/sys/module/{}/parameters/{}", module, name)), writer.put(value)});
  }
  const auto put_sysctls = [&](const Sysctls& sysctls) -> std::span<const KernelConfig::Write> {
    std::vector<KernelConfig::Write> writes;
    for (const auto& [path, value] : sysctls)
      writes.push_back({writer.put("/proc/sys/" + path), writer.put(value)});
    return {writer.put<KernelConfig::Write>(writes), writes.size()};
  };
  const KernelConfig config{writer.put(settings.built.image),
                            {writer.put<KernelConfig::Module>(modules), modules.size()},
                            writer.put(built_in),
                            {writer.put<KernelConfig::Write>(shown), shown.size()},
                            put_sysctls(settings.module_defaults),
                            put_sysctls(settings.sysctls),
                            settings.interrupt_delay,
                            settings.segmentation_offload,
                            settings.receive_offload,
                            !crashes && !is_debugged && may_use("slices"),
                            !crashes && !is_debugged && may_use("packing"),
                            settings.recipe.has_bpf()};
  return writer.put<KernelConfig>({&config, 1});
}

}  // namespace

Mapped::Mapped(const Fd& file, contract::Region part, Pages pages)
    : bytes_(part.bytes),
      reserved_(mmap(nullptr, bytes_ + kHugeBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) {
  if (reserved_ == MAP_FAILED) throw_exhausted("map hosts' shared memory", errno);
  data_ = static_cast<char*>(reserved_) + -reinterpret_cast<uintptr_t>(reserved_) % kHugeBytes;
  if (mmap(data_, bytes_, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, file.get(),
           static_cast<off_t>(part.offset)) == MAP_FAILED) {
    throw_exhausted("map hosts' shared memory", errno);
  }
  if (pages == Pages::kHuge && may_use("huge")) {
    madvise(data_, bytes_, MADV_HUGEPAGE);
    collapse_elsewhere(data_, bytes_ / kHugeBytes);
  } else if (gives_huge_pages_unasked()) {
    madvise(data_, bytes_, MADV_NOHUGEPAGE);  // or each host would take megabytes
  }
}

Mapped::~Mapped() { munmap(reserved_, bytes_ + kHugeBytes); }

Fd make_shared_memory(const char* name, uint64_t bytes) {
  Fd file(memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file || ftruncate(file.get(), static_cast<off_t>(bytes)) < 0 ||
      fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW) < 0) {
    throw_exhausted("make hosts' shared memory", errno);
  }
  return file;
}

BlockFile::BlockFile(uint32_t blocks)
    : blocks_(blocks),
      fd_(make_shared_memory(kMappedName.substr(strlen("/memfd:")).data(), blocks * contract::block::kBytes)),
      ends_(fd_, {0, place(0).arena}) {}

contract::protocol::BlockPlace BlockFile::place(uint32_t index) const {
  using contract::block::kArena, contract::protocol::BlockPlace;
  const uint64_t mapped_bytes = blocks_ * (kArena.offset + BlockPlace::kFarMapped.bytes);
  const uint64_t arena = mapped_bytes + index * (kArena.bytes + BlockPlace::kFarRest.bytes);
  return {.near = index * kArena.offset,
          .arena = arena,
          .far_mapped = blocks_ * kArena.offset + index * BlockPlace::kFarMapped.bytes,
          .far_rest = arena + kArena.bytes};
}

uint64_t BlockFile::resident_bytes_a_block() const {
  struct stat status {};
  fstat(fd_.get(), &status);
  return status.st_blocks * 512 / blocks_;
}

void BlockFile::discard() const { punch(fd_, 0, blocks_ * contract::block::kBytes); }

Block::Block(std::shared_ptr<const BlockFile> file, uint32_t index)
    : view_(file->view(index)), file_(std::move(file)), index_(index) {}

void Block::for_each_stretch(contract::Region region, const auto& visit) const {
  CHECK(region.end() <= contract::block::kBytes);
  for (const auto& [part, place] : this->place().parts()) {
    const uint64_t begin = std::max(region.offset, part.offset), end = std::min(region.end(), part.end());
    if (begin < end)
      visit(static_cast<off_t>(place + begin - part.offset), begin - region.offset, end - begin);
  }
}

off_t Block::offset_in_file(uint64_t offset) const {
  off_t found = 0;
  for_each_stretch({offset, 1}, [&](off_t at, uint64_t, uint64_t) { found = at; });
  return found;
}

Bytes Block::read(contract::Region part) const {
  Bytes bytes(part.bytes, '\0');
  for_each_stretch(part, [&](off_t at, uint64_t from, uint64_t count) {
    CHECK(std::cmp_equal(pread(file_->fd().get(), &bytes[from], count, at), count));
  });
  return bytes;
}

void Block::write(uint64_t offset, ByteView bytes) const {
  for_each_stretch({offset, bytes.size()}, [&](off_t at, uint64_t from, uint64_t count) {
    if (!std::cmp_equal(pwrite(file_->fd().get(), &bytes[from], count, at), count))
      throw_exhausted("write hosts' shared memory", ENOMEM);
  });
}

void Block::discard(contract::Region part) const {
  const uint64_t begin = contract::page_ceil(part.offset), end = contract::page_floor(part.end());
  if (begin >= end) return;
  for_each_stretch({begin, end - begin},
                   [&](off_t at, uint64_t, uint64_t count) { punch(file_->fd(), at, count); });
}

void Block::configure(contract::HostConfig config, std::span<const Launch> programs,
                      const std::optional<LinuxSettings>& kernel, contract::Outages outages) const {
  LaunchWriter writer(config.id);
  std::vector<contract::ProgramConfig> configs;
  for (const Launch& program : programs) {
    configs.push_back({program.start, writer.put(program.executable), writer.put(program.argv),
                       writer.put(program.env), program.priority, program.plays_flows, program.is_bundled});
  }
  config.program_count = configs.size();
  config.programs = writer.put<contract::ProgramConfig>(configs);
  if (kernel) config.kernel = put_kernel(writer, *kernel, !outages.crashes.empty(), config.debugged);
  if (!outages.pauses.empty() || !outages.crashes.empty()) {
    for (std::span<const Period>* periods : {&outages.pauses, &outages.crashes})
      *periods = {writer.put<Period>(*periods), periods->size()};
    config.outages = writer.put<contract::Outages>(std::span(&outages, 1));
  }
  // Through the mapping, it would cost the worker another page table.
  write(contract::block::kLaunch.offset, writer.bytes());
  port().config = config;
  port().nics[0].id = nic_of(config.id);
  port().programs_alive = configs.size();
  port().goodput_pending_from = kNever;
}

}  // namespace slowlight::supervisor
