// Booting the kernel, and setting it up as the experiment says.
#include "runtime/socket/linux/linux_stack.hpp"

#include <sys/mman.h>
#include <sys/uio.h>

#include <algorithm>
#include <cstring>

#include "base/addresses.hpp"
#include "runtime/fs/blobs.hpp"
#include "runtime/socket/linux/set_up.hpp"

namespace slowlight::runtime {
namespace {

// Linux derives these from its memory, of which a server has far more, or sizes them for a small network.
constexpr KernelConfig::Write kServerSettings[] = {
    {"/proc/sys/kernel/threads-max", "32768"},  // each blocked call has one
    {"/proc/sys/kernel/pid_max", "32768"},
    {"/proc/sys/net/ipv4/tcp_mem", "131072 163840 196608"},
    {"/proc/sys/net/ipv4/udp_mem", "131072 163840 196608"},
    {"/proc/sys/net/ipv4/tcp_max_orphans", "262144"},
    {"/proc/sys/net/ipv4/tcp_max_syn_backlog", "4096"},
    {"/proc/sys/net/ipv4/tcp_max_tw_buckets", "262144"},
    {"/proc/sys/net/ipv4/neigh/default/gc_thresh2", "131072"},
    {"/proc/sys/net/ipv4/neigh/default/gc_thresh3", "131072"},
    {"/proc/sys/net/ipv4/ping_group_range", "0 2147483647"},
};

constexpr KernelConfig::Write kIpv6Settings[] = {
    {"/proc/sys/net/ipv6/neigh/default/gc_thresh2", "131072"},
    {"/proc/sys/net/ipv6/neigh/default/gc_thresh3", "131072"},
    {"/proc/sys/net/ipv6/route/gc_thresh", "131072"},
};

// A kernel may lack these: for its options or its modules.
constexpr KernelConfig::Write kSettingsIfPresent[] = {
    {"/proc/sys/net/sctp/sctp_mem", "131072 163840 196608"},
    {"/proc/sys/net/sctp/addr_scope_policy", "2"},  // pairs 198.18.0.0/15 with 240.0.0.0/4, but not with lo
};

void mount(const char* type, const char* folder) {
  set_up(__NR_mkdirat, AT_FDCWD, folder, 0755);
  set_up(__NR_mount, type, folder, type);
}

void write_setting(const KernelConfig::Write& setting) {
  const long fd = library().call(__NR_openat, words_of(AT_FDCWD, setting.path, O_WRONLY));
  if (fd == -ENOENT) {
    fail_host((Text() << "its kernel has no " << setting.path
                      << ". Check the name in host.linux, or add the module that has it")
                  .view());
  }
  const long bytes = static_cast<long>(strlen(setting.value));
  const long result = fd < 0 ? fd : library().call(__NR_write, words_of(fd, setting.value, bytes));
  if (result != bytes) {
    fail_host((Text() << "its kernel refused \"" << setting.value << "\" for " << setting.path << " (errno "
                      << (result < 0 ? -result : EINVAL)
                      << "). Correct it in host.linux, or add the module that it names")
                  .view());
  }
  set_up(__NR_close, fd);
}

void write_if_present(const KernelConfig::Write& setting) {
  if (library().call(LIBRARY_FILE_MODE, words_of(setting.path)) >= 0) write_setting(setting);
}

// With an MTU that is too small for IPv6, there are no such settings.
void configure_ipv6(const char* interface) {
  const auto set = [&](const char* name, const char* value) {
    char path[64] = {};
    (Text() << "/proc/sys/net/ipv6/conf/" << interface << "/" << name).view().copy(path, sizeof path - 1);
    write_if_present({path, value});
  };
  if (!link::port().config.has_ipv6) return set("disable_ipv6", "1");
  set("addr_gen_mode", "1");  // no link-local address, since switches go by the destination's own
  set("accept_ra", "0");
}

// A byte queue limit grows from nothing to what leaves in two interrupt delays, as a real one has done long
// before any experiment. It opens when its queue has run dry, which it never sees behind a long tx_delay.
void open_queue_limits(const HostConfig& host, uint32_t nic, Duration interrupt_delay) {
  const auto set = [&](const char* name, Duration time) {
    char value[16] = {};
    (Text() << std::min<int64_t>(time / host.link_rates[nic].time_for(1), host.net.nic_queue_bytes))
        .view()
        .copy(value, sizeof value - 1);
    for (uint32_t queue = 0; queue < LIBRARY_QUEUES && time != Duration{}; ++queue) {
      char path[80] = {};
      (Text() << "/sys/class/net/" << kInterfaceNames[nic] << "/queues/tx-" << queue << "/byte_queue_limits/"
              << name)
          .view()
          .copy(path, sizeof path - 1);
      write_setting({path, value});
    }
  };
  const Duration delay = host.net.tx_delay + host.spreads.tx_delay.most();
  set("limit", 2 * interrupt_delay);
  set("limit_min", delay + std::min(delay, 2 * interrupt_delay));
}

std::string_view take_word(std::string_view& text, std::string_view between) {
  text.remove_prefix(std::min(text.find_first_not_of(between), text.size()));
  const std::string_view word(text.data(), std::min(text.find_first_of(between), text.size()));
  text.remove_prefix(word.size());
  return word;
}

bool is_plain_number(std::string_view word) {
  word.remove_prefix(word.starts_with('-'));
  return word == "0" ||
         (!word.empty() && word[0] != '0' && word.find_first_not_of("0123456789") == word.npos);
}

// Linux rounds and limits some numbers without a word, and one setting may change another. Anything but a
// number it takes or refuses, and may spell differently.
void read_back(const KernelConfig::Write& setting, std::string_view between) {
  const long fd = library().call(__NR_openat, words_of(AT_FDCWD, setting.path, O_RDONLY));
  if (fd < 0) return;
  char letters[128];
  const iovec room{letters, sizeof letters};
  const long bytes = library().call(__NR_readv, words_of(fd, &room, 1));
  set_up(__NR_close, fd);
  if (bytes <= 0 || bytes == sizeof letters) return;
  const std::string_view shown(letters, bytes - (letters[bytes - 1] == '\n'));
  for (std::string_view wanted = setting.value, rest = shown; !wanted.empty();) {
    const std::string_view given = take_word(wanted, between), kept = take_word(rest, between);
    if (!is_plain_number(given) || !is_plain_number(kept)) return;
    if (given == kept) continue;
    fail_host((Text() << "its kernel has \"" << shown << "\" for " << setting.path << ", and not \""
                      << setting.value << "\". Correct it in host.linux")
                  .view());
  }
}

void check_settings(const KernelConfig& config) {
  for (const KernelConfig::Write& setting : config.parameters) read_back(setting, ",");
  for (const KernelConfig::Write& setting : config.writes) read_back(setting, " \t");
  if (library().call(LIBRARY_HAS_DEFAULT_QDISC, {}) != 0) return;
  const auto named = std::ranges::find_if(config.writes, [](const KernelConfig::Write& setting) {
    return std::string_view(setting.path).ends_with("/default_qdisc");
  });
  fail_host((Text() << "its kernel cannot start the qdisc " << named->value
                    << " on eth0's queues. If it needs options, run tc as a program")
                .view());
}

void load_module(const KernelConfig::Module& module) {
  const FileReply file = find_pinned(module.file);
  const uint64_t address = plot::guest_range(link::port().config.id).offset;  // no program is there yet
  fetch_blob(file.blob);
  if (const long error = link::map_blob(file.blob, address, file.size, PROT_READ, 0); error < 0)
    link::exhausted("map a kernel module", static_cast<int>(-error));
  const long result = library().call(__NR_init_module, words_of(address, file.size, module.parameters));
  link::real_syscall(SYS_munmap, address, file.size);
  if (result < 0) {
    fail_host((Text() << "its kernel cannot load the module " << module.name << " (errno " << -result
                      << "). See its dmesg")
                  .view());
  }
}

}  // namespace

LinuxStack& own_stack() { return static_cast<LinuxStack&>(*current.host->stack); }

Library& library() { return own_stack().library; }

LinuxStack::LinuxStack(nic::Nic& nic, const KernelConfig& config)
    : library(config, card), card(nic, library, config.interrupt_delay) {}

bool LinuxStack::holds_unsent() { return library.ask(&library_kernel::holds_unsent); }

// The host gets a new kernel, which boots in no time as the first one did.
void LinuxStack::wipe() {
  nic::Nic& nic = card.nic();
  for (const Umem& umem : umems) umem.file->release();
  arena().destroy(this);
  const long error = link::real_syscall(SYS_madvise, link::port().at(block::kKernel.offset),
                                        block::kKernel.bytes, MADV_REMOVE);
  if (error < 0) link::exhausted("clear a host's kernel", static_cast<int>(-error));
  start_linux_stack(nic, *link::port().config.kernel);
}

bool LinuxStack::mend_fault(const void* address) {
  if (library.boot_pages.bring_back(address)) return true;
  if (!current.host->in_kernel || !card.noted.reveal(address)) return false;
  library.boot_pages.bring_all_back();  // since they now have a second address
  return true;
}

void LinuxStack::fail_in_kernel(std::string_view what, const greg_t* registers) {
  library.fail(what, "",
               library.kernel().backtrace(registers[REG_RIP], registers[REG_RSP], registers[REG_RBP]));
}

void start_linux_stack(nic::Nic& nic, const KernelConfig& config) {
  current.host->stack = arena().create<LinuxStack>(nic, config);
  library().boot();
  if (library().kernel().refused_parameters) {
    fail_host((Text() << "its kernel refused one of " << config.built_in_parameters
                      << "in host.linux.parameters. See its dmesg")
                  .view());
  }
  if (config.has_bpf) start_bpf();
  mount("proc", "/proc");
  mount("sysfs", "/sys");
  for (const KernelConfig::Write& setting : kServerSettings) write_setting(setting);
  for (const KernelConfig::Module& module : config.modules) load_module(module);
  for (const KernelConfig::Write& setting : kSettingsIfPresent) write_if_present(setting);
  for (const KernelConfig::Write& setting : config.defaults) write_if_present(setting);
  for (uint32_t index = 0; index < link::port().config.nics; ++index) configure_ipv6(kInterfaceNames[index]);
  if (link::port().config.has_ipv6) std::ranges::for_each(kIpv6Settings, write_setting);
  for (const KernelConfig::Write& setting : config.writes) write_setting(setting);
  bring_up_interfaces();
  for (uint32_t index = 0; index < link::port().config.nics; ++index)
    open_queue_limits(link::port().config, index, config.interrupt_delay);
  check_settings(config);
  library().finish_booting();
}

}  // namespace slowlight::runtime
