// The files that describe a host: the same machine wherever it runs.
#include "base/ids.hpp"
#include "base/ipv6_addresses.hpp"
#include "base/random.hpp"
#include "runtime/bpf.hpp"
#include "runtime/cpu/fixed_cpu.hpp"
#include "runtime/fs/builtin.hpp"
#include "runtime/fs/huge_pages.hpp"
#include "runtime/procfs/core_files.hpp"
#include "runtime/sched/cores.hpp"
#include "runtime/sched/host_faults.hpp"
#include "runtime/sched/scheduler.hpp"
#include "runtime/sched/start_up.hpp"
#include "runtime/time/clocks.hpp"

namespace slowlight::runtime {
namespace {

const HostConfig& config() { return current.host->port->config; }

void print_host_name(Printer& out) { out << "h" << config().id << "\n"; }

// Lines have one length, so that a read passes over the others without printing them.
void print_host_lines(Printer& out, uint64_t line_bytes, const auto& print_address) {
  line_bytes += config().host_count > 100'000 ? 1 : 0;
  for (HostId host = 0; host < config().host_count; ++host) {
    if (out.skips(line_bytes)) continue;
    const uint64_t end = out.size() + line_bytes - 1;
    print_address(host);
    out << " h" << host;
    out.pad_to(end);
    out << "\n";
  }
}

void print_hosts(Printer& out) {
  out << "127.0.0.1 localhost\n";
  print_host_lines(out, sizeof "198.18.255.255 h99999", [&](HostId host) {
    const uint32_t address = nic_address(nic_of(host));
    out << (address >> 24) << "." << (address >> 16 & 255) << "." << (address >> 8 & 255) << "."
        << (address & 255);
  });
  if (!config().has_ipv6) return;
  out << "::1 localhost ip6-localhost ip6-loopback\n";
  print_host_lines(out, sizeof "2001:2::1:ffff h99999", [&](HostId host) {
    const Ipv6Address address = ipv6_address_of(nic_ipv6_address(nic_of(host)));
    const auto group = [&](int index) {
      return Printer::Hex{address[2 * index] * 256U + address[2 * index + 1]};
    };
    out << group(0) << ":" << group(1) << "::";
    if (group(6).value != 0) out << group(6) << ":";
    out << group(7);
  });
}

// With `multi off`, libc stops at a name's first line.
void print_resolver_settings(Printer& out) { out << (config().has_ipv6 ? "multi on\n" : "multi off\n"); }

void print_machine_id(Printer& out) {
  out << Printer::Hex{mix(config().seed, config().id), 16} << Printer::Hex{config().id, 16} << "\n";
}

void print_uuid(Printer& out, uint64_t high, uint64_t low) {
  using Hex = Printer::Hex;
  out << Hex{high >> 32, 8} << "-" << Hex{high >> 16 & 0xffff, 4} << "-4" << Hex{high & 0xfff, 3} << "-8";
  out << Hex{low >> 48 & 0xfff, 3} << "-" << Hex{low << 16 >> 16, 12} << "\n";
}

void print_boot_id(Printer& out) { print_uuid(out, mix(config().seed, config().id), config().id); }

void print_random_uuid(Printer& out) {
  uint64_t bits[2];
  fill_random(bits, sizeof bits);
  print_uuid(out, bits[0], bits[1]);
}

void print_cpu(Printer& out, uint32_t core) {
  out << "processor\t: " << core << "\nvendor_id\t: " << kCpuVendor
      << "\ncpu family\t: 6\nmodel name\t: " << kCpuBrand;
  out << "\ncpu MHz\t\t: " << static_cast<uint64_t>(1us / kTscTick) << ".000\n";
  out << "physical id\t: 0\nsiblings\t: " << core_count() << "\ncore id\t\t: " << core
      << "\ncpu cores\t: " << core_count();
  out << "\nflags\t\t: fpu tsc cx8 cmov clflush mmx fxsr sse sse2 syscall nx rdtscp lm constant_tsc "
         "nonstop_tsc pni "
         "pclmulqdq ssse3 fma cx16 sse4_1 sse4_2 movbe popcnt aes xsave avx f16c lahf_lm abm bmi1 avx2 bmi2\n"
         "clflush size\t: 64\ncache_alignment\t: 64\n\n";
}

void print_cpus(Printer& out) {
  for (uint32_t core = 0; core < core_count(); ++core) print_cpu(out, core);
}

void print_all_cores(Printer& out) {
  print_core_list(out, all_cores());
  out << "\n";
}

void print_mask_of_all_cores(Printer& out) {
  print_core_mask(out, all_cores());
  out << "\n";
}

void print_memory_of_node(Printer& out) {
  for (const char* name : {"MemTotal:", "MemFree:"})
    out << "Node 0 " << name << " " << kHostMemoryBytes / 1024 << " kB\n";
}

void print_memory(Printer& out) {
  for (const char* name : {"MemTotal:", "MemFree:", "MemAvailable:"}) {
    out << name << " " << kHostMemoryBytes / 1024 << " kB\n";
  }
  out << "Buffers: 0 kB\nCached: 0 kB\nSwapTotal: 0 kB\nSwapFree: 0 kB\nHugePages_Total: "
      << config().huge_pages << "\nHugePages_Free: " << free_huge_pages() << "\nHugepagesize: 2048 kB\n";
}

void print_hundredths(Printer& out, uint64_t hundredths) {
  out << hundredths / 100 << "." << hundredths / 10 % 10 << hundredths % 10;
}

// The machine was idle until the run began.
Duration idle_since_boot(uint32_t core) {
  const Cores* cores = this_host().cores;
  return since_boot() - own_time(cores ? kTimeZero + cores->busy_time(core) : now() - this_core().idle_time);
}

LongDuration idle_since_boot() {
  LongDuration idle{};
  for (uint32_t core = 0; core < core_count(); ++core) idle += idle_since_boot(core);
  return idle;
}

void print_uptime(Printer& out) {
  note_time_shown();
  print_hundredths(out, since_boot() / 10ms);
  out << " ";
  print_hundredths(out, idle_since_boot() / 10ms);
  out << "\n";
}

uint64_t running_threads() { return this_core().runnable.count() + 1; }

// As for each process, all CPU time counts as user time.
void print_statistics(Printer& out) {
  note_time_shown();
  const auto print_times = [&](LongDuration all, LongDuration idle) {
    out << " " << static_cast<uint64_t>((all - idle) / kClockTick) << " 0 0 "
        << static_cast<uint64_t>(idle / kClockTick) << " 0 0 0 0 0 0\n";
  };
  out << "cpu ";
  print_times(core_count() * since_boot(), idle_since_boot());
  for (uint32_t core = 0; core < core_count(); ++core) {
    out << "cpu" << core;
    print_times(since_boot(), idle_since_boot(core));
  }
  const SchedulerCounts counts = HostFaults::counts_since_boot();
  out << "intr 0\nctxt " << counts.switches << "\nbtime "
      << kRealtimeStartSeconds - std::chrono::ceil<std::chrono::seconds>(config().uptime).count();
  out << "\nprocesses " << counts.threads << "\nprocs_running " << running_threads() << "\nprocs_blocked 0\n";
}

void print_load(Printer& out) {
  note_time_shown();
  for (const uint64_t load : load_average().loads()) {
    print_hundredths(out, (load * 100 + LoadAverage::kOne / 2) / LoadAverage::kOne);
    out << " ";
  }
  uint64_t threads = 0;
  for (const Process& process : this_host().processes) threads += process.threads.count();
  out << running_threads() << "/" << threads << " " << this_host().last_pid << "\n";
}

void print_mounts(Printer& out) {
  out << "root / tmpfs ro 0 0\nexperiment " << kDeepWorkingFolder << " tmpfs rw 0 0\n";
  for (const char* path : {"/tmp", "/run", "/var", "/dev/shm"}) out << "tmpfs " << path << " tmpfs rw 0 0\n";
  if (config().huge_pages != 0) out << "hugetlbfs " << kHugePageFolder << " hugetlbfs rw,pagesize=2M 0 0\n";
  if (has_bpf()) out << "bpf " << kBpfFolder << " bpf rw 0 0\n";
}

void print_users(Printer& out) {
  out << "root:x:0:0:root:" << kDeepWorkingFolder << ":/bin/sh\n"
      << "www-data:x:33:33:www-data:/var:/bin/false\nsshd:x:100:65534:sshd:/run/sshd:/bin/false\n"
         "tcpdump:x:101:65534:tcpdump:/var:/bin/false\nnobody:x:65534:65534:nobody:/var:/bin/false\n";
}

constexpr Builtin kMachineFiles[] = {
    fixed_file("/etc/group", "root:x:0:\nwww-data:x:33:\nnogroup:x:65534:\n"),
    printed_file("/etc/host.conf", print_resolver_settings),
    printed_file("/etc/hostname", print_host_name),
    printed_file("/etc/hosts", print_hosts),
    printed_file("/etc/machine-id", print_machine_id),
    fixed_file(
        "/etc/nsswitch.conf",
        "passwd: files\ngroup: files\nhosts: files\nnetworks: files\nprotocols: files\nservices: files\n"),
    printed_file("/etc/passwd", print_users),
    fixed_file("/etc/resolv.conf",
               "# Nothing answers here: /etc/hosts lists every host.\nnameserver 127.0.0.1\n"),
    printed_file("/proc/cpuinfo", print_cpus),
    fixed_file("/proc/filesystems", "nodev\ttmpfs\n"),
    printed_file("/proc/loadavg", print_load),
    printed_file("/proc/meminfo", print_memory),
    printed_file("/proc/mounts", print_mounts),
    printed_file("/proc/self/mounts", print_mounts),
    printed_file("/proc/stat", print_statistics),
    printed_file("/proc/uptime", print_uptime),
    printed_file("/proc/sys/kernel/hostname", print_host_name),
    fixed_file("/proc/sys/kernel/ngroups_max", "32\n"),
    fixed_file("/proc/sys/kernel/ostype", "Linux\n"),
    fixed_file("/proc/sys/kernel/pid_max", "4194304\n"),
    printed_file("/proc/sys/kernel/random/boot_id", print_boot_id),
    printed_file("/proc/sys/kernel/random/uuid", print_random_uuid),
    fixed_file("/proc/sys/kernel/shmmax", "1073741824\n"),
    fixed_file("/proc/sys/vm/overcommit_memory", "1\n"),
    fixed_file("/sys/devices/system/clocksource/clocksource0/current_clocksource", "tsc\n"),
    printed_file("/sys/devices/system/cpu/online", print_all_cores),
    printed_file("/sys/devices/system/cpu/possible", print_all_cores),
    printed_file("/sys/devices/system/cpu/present", print_all_cores),
    fixed_file("/sys/devices/system/node/has_cpu", "0\n"),
    fixed_file("/sys/devices/system/node/has_memory", "0\n"),
    printed_file("/sys/devices/system/node/node0/cpulist", print_all_cores),
    printed_file("/sys/devices/system/node/node0/cpumap", print_mask_of_all_cores),
    fixed_file("/sys/devices/system/node/node0/distance", "10\n"),
    printed_file("/sys/devices/system/node/node0/meminfo", print_memory_of_node),
    fixed_file("/sys/devices/system/node/online", "0\n"),
    fixed_file("/sys/devices/system/node/possible", "0\n"),
    fixed_file("/sys/kernel/mm/transparent_hugepage/enabled", "always madvise [never]\n"),
    fixed_file("/sys/kernel/mm/transparent_hugepage/hpage_pmd_size", "2097152\n"),
    {"/sys/module", NodeType::kFolder},  // DPDK gives up if it cannot look for VFIO here
};

}  // namespace

std::span<const Builtin> machine_files() { return kMachineFiles; }

}  // namespace slowlight::runtime
