#include "experiment/linux_settings.hpp"

#include <algorithm>

#include "base/codec.hpp"
#include "experiment/text.hpp"

namespace slowlight {
namespace {

constexpr std::string_view kQdiscPath = "net/core/default_qdisc";

bool is_name(std::string_view text, std::string_view punctuation) {
  return !text.empty() && std::ranges::all_of(text, [&](unsigned char letter) {
    return std::isalnum(letter) != 0 || punctuation.find(static_cast<char>(letter)) != punctuation.npos;
  });
}

std::string joined(const Setting& values, std::string_view separator) {
  std::vector<std::string> words;
  for (const Setting& value : values.items()) words.push_back(value.text());
  std::string text = fmt::to_string(fmt::join(words, separator));
  if (text.find_first_of(std::string_view("\"\n\0", 3)) != text.npos)
    values.fail("holds a quotation mark or a line's end, which Linux cannot be given.\nRemove it.");
  return text;
}

void set_sysctl(Sysctls& sysctls, const std::string& path, const std::string& value) {
  std::erase_if(sysctls, [&](const auto& earlier) { return earlier.first == path; });
  sysctls.emplace_back(path, value);
}

void check_qdisc(const Setting& qdisc) {
  if (!is_name(qdisc.text(), "_")) {
    qdisc.fail("is {}.\nWrite only a name, such as fq. To give it options, run tc as a program.",
               quoted_text(qdisc.text()));
  }
  // These need options, without which they drop every packet or do not start.
  for (const std::string_view name : {"htb", "netem", "prio", "red", "tbf"}) {
    if (qdisc.text() == name) qdisc.fail("is {}, which needs options.\nRun tc as a program instead.", name);
  }
}

// `--set` makes a map of each part of a name.
void add_sysctls(const Setting& section, const std::string& prefix, Sysctls& sysctls) {
  for (const Setting& entry : section.entries()) {
    if (!is_name(entry.key(), "._-/") || entry.key().find("..") != std::string::npos)
      entry.fail("is no name of a sysctl.\nWrite it like net.ipv4.tcp_ecn.");
    std::string path = prefix + entry.key();
    std::ranges::replace(path, '.', '/');
    if (entry.is_map()) {
      add_sysctls(entry, path + '/', sysctls);
    } else if (entry) {
      if (!path.starts_with("net/"))
        entry.fail(
            "is not a setting of the network, which is all that this kernel runs.\nIts name must start with "
            "net.");
      if (joined(entry, " ").empty()) entry.fail("is empty.\nGive it a value.");
      if (path == kQdiscPath) check_qdisc(entry);
      if (path == "net/core/busy_poll" && entry.text() != "0") {
        entry.fail(
            "cannot be obeyed, since poll, select and epoll are not this kernel's.\nRemove it. "
            "net.core.busy_read works.");
      }
      set_sysctl(sysctls, path, joined(entry, " "));
    }
  }
}

// Those whose limits linux-port/kernel/qdisc_limits.c can raise. Others, as sfq, have limits that are fixed.
bool can_be_scaled(std::string_view qdisc) {
  constexpr std::string_view kScaled[] = {"bfifo",      "codel",          "fq", "fq_codel", "pfifo",
                                          "pfifo_fast", "pfifo_head_drop"};
  return std::ranges::count(kScaled, qdisc) != 0;
}

// Those of Linux's own limits that would keep a link from being filled are raised.
Sysctls raised_limits(const LinkDemand& demand, Duration interrupt_delay, std::string_view qdisc) {
  constexpr uint64_t kBytesMax = 256 << 20;  // a quarter of a kernel's memory
  constexpr uint64_t kLinuxsBuffer = 212'992;
  Sysctls sysctls;
  const auto raise = [&](const char* path, std::initializer_list<std::pair<uint64_t, Duration>> fields) {
    std::vector<uint64_t> values;
    for (const auto& [linuxs, time] : fields) values.push_back(demand.bytes_in(time, linuxs, kBytesMax));
    if (!std::ranges::equal(values, fields, {}, {}, &std::pair<uint64_t, Duration>::first))
      sysctls.emplace_back(path, fmt::to_string(fmt::join(values, " ")));
  };
  // Packets come and go once in an interrupt, count up to twice their bytes, and wake a writer at half.
  for (const char* path : {"net/core/rmem_max", "net/core/rmem_default"})
    raise(path, {{kLinuxsBuffer, 8 * interrupt_delay}});
  // The byte queue limit takes up to 20 interrupts to open. A receiver whose answers block does not read.
  const Duration sending_time = can_be_scaled(qdisc) ? 20 * interrupt_delay + 4 * demand.tx_delay : 0ns;
  for (const char* path : {"net/core/wmem_max", "net/core/wmem_default"})
    raise(path, {{kLinuxsBuffer, sending_time}});
  // A writer must still block before its qdisc overflows.
  const uint64_t scale = (demand.bytes_in(sending_time, 1, kBytesMax) - 1) / kLinuxsBuffer + 1;
  if (scale > 1) sysctls.emplace_back("net/core/default_qdisc_scale", fmt::to_string(scale));
  raise("net/ipv4/tcp_limit_output_bytes", {{1 << 20, 4 * interrupt_delay + 2 * demand.tx_delay}});
  // A first window that arrives within one interrupt may never grow.
  const Duration round_trip = demand.round_trip + 2 * interrupt_delay;
  raise("net/ipv4/tcp_rmem", {{4096, 0us}, {131'072, 10us}, {6 << 20, 4 * round_trip}});
  raise("net/ipv4/tcp_wmem", {{4096, 0us}, {16'384, 0us}, {4 << 20, 4 * round_trip}});
  return sysctls;
}

// HomaModule's own defaults suit 25 Gb/s on a short path. Its timers tick once a millisecond, and
// it paces and grants for a whole host.
Sysctls homa_defaults(const LinkDemand& demand, Duration interrupt_delay) {
  const Duration round_trip = demand.round_trip + 2 * interrupt_delay;
  const LinkDemand host{std::max(demand.rate, demand.host_rate)};
  constexpr uint64_t kQueueBytes = 32'000'000;  // a repeat waits for so long a queue
  const uint64_t ticks = kQueueBytes / demand.bytes_in(1ms, 1000, kQueueBytes / 5) + 4 * round_trip / 1ms;
  return {{"net/homa/link_mbps", fmt::to_string((host.rate.bits_per_second + 999'999) / 1'000'000)},
          {"net/homa/unsched_bytes", fmt::to_string(demand.bytes_in(round_trip, 10'000, 1'000'000))},
          {"net/homa/max_incoming", fmt::to_string(host.bytes_in(4 * round_trip, 400'000, 1'000'000'000))},
          {"net/homa/max_gso_size", "100000"},
          {"net/homa/resend_ticks", fmt::to_string(ticks)},
          {"net/homa/resend_interval", fmt::to_string(ticks)},
          {"net/homa/timeout_ticks", fmt::to_string(20 * ticks)}};
}

// `qdisc` is another name for a sysctl, so a later layer's choice replaces an earlier one's in either form.
Sysctls read_sysctls(const Layers& section, Sysctls sysctls) {
  const auto has_qdisc = [](const Sysctls& some) {
    return std::ranges::count(some, kQdiscPath, &Sysctls::value_type::first) != 0;
  };
  for (const Setting& layer : section.maps) {
    Sysctls own;
    add_sysctls(layer["sysctl"], "", own);
    if (const Setting qdisc = layer["qdisc"]) {
      if (has_qdisc(own))
        qdisc.fail("cannot be given beside the sysctl net.core.default_qdisc.\nRemove one of them.");
      check_qdisc(qdisc);
      own.emplace_back(kQdiscPath, qdisc.text());
    }
    for (const auto& [path, value] : own) set_sysctl(sysctls, path, value);
  }
  if (!has_qdisc(sysctls)) sysctls.emplace_back(kQdiscPath, section["qdisc"].or_default("fq_codel").text());
  // Last, wherever it was written: hosts with equal settings must get equal lists.
  std::stable_partition(sysctls.begin(), sysctls.end(),
                        [](const auto& sysctl) { return sysctl.first != kQdiscPath; });
  return sysctls;
}

KernelRecipe read_recipe(const Layers& section, const Path& folder) {
  KernelRecipe recipe;
  if (const Setting source = section["source"]) recipe.source = source.file(folder);
  for (const Setting& module : section["modules"].items()) {
    const bool is_folder = !is_name(module.text(), "_-");
    std::string named = is_folder ? module.file(folder).string() : module_name(module.text());
    if (std::ranges::count(recipe.modules, named) == 0) recipe.modules.push_back(std::move(named));
  }
  for (const Setting& layer : section.within("config").maps) {
    for (const Setting& option : layer.entries()) {
      if (!is_name(option.key(), "_")) option.fail("is no option of Linux's.\nWrite it like CONFIG_HZ_250.");
      const std::string name = option_name(option.key());
      if (name == kBpfOption) option.fail("is not set by hand.\nUse host.linux.bpf.");
      if (option) recipe.config[name] = option.text();
    }
  }
  if (section["bpf"].or_default("false").boolean()) recipe.config[kBpfOption] = "y";
  for (const Setting& layer : section.within("parameters").maps) {
    for (const Setting& module : layer.entries()) {
      for (const Setting& parameter : module.entries()) {
        if (parameter) recipe.parameters[module_name(module.key())][parameter.key()] = joined(parameter, ",");
      }
    }
  }
  return recipe;
}

// One switch for both, or a map.
bool read_offload(const Layers& section, std::string_view which) {
  for (auto layer = section.maps.rbegin(); layer != section.maps.rend(); ++layer) {
    const Setting offloads = (*layer)["offloads"];
    if (offloads.is_map()) offloads.allow_keys({"segmentation", "receive"});
    if (const Setting choice = offloads.is_map() ? offloads[which] : offloads) return choice.boolean();
  }
  return section.maps.front()["offloads"][which].or_default("true").boolean();
}

}  // namespace

std::vector<std::string> LinuxSettings::files() const {
  std::vector<std::string> paths = {built.image};
  for (const KernelModule& module : built.modules)
    paths.insert(paths.end(), {module.file, module.debug_file});
  return paths;
}

uint64_t LinkDemand::bytes_in(Duration time, uint64_t least, uint64_t most) const {
  const double bytes = static_cast<double>(rate.bits_per_second) / 8e9 * static_cast<double>(to_ns(time));
  return static_cast<uint64_t>(std::clamp(bytes, static_cast<double>(least), static_cast<double>(most)));
}

LinuxSettings read_linux_settings(const Layers& section, const LinkDemand& demand, const Path& folder) {
  section.allow_keys(
      {"sysctl", "modules", "parameters", "qdisc", "offloads", "interrupt_delay", "source", "config", "bpf"});
  const Setting delay = section["interrupt_delay"].or_default("8us");
  if (delay.duration() > 1s) delay.fail("is {}, but must be at most 1s.\nCheck its unit.", delay.text());
  const KernelRecipe recipe = read_recipe(section, folder);
  const std::string qdisc = read_sysctls(section, {}).back().second;
  return {.recipe = recipe,
          .module_defaults = recipe.modules.empty() ? Sysctls{} : homa_defaults(demand, delay.duration()),
          .sysctls = read_sysctls(section, raised_limits(demand, delay.duration(), qdisc)),
          .interrupt_delay = delay.duration(),
          .segmentation_offload = read_offload(section, "segmentation"),
          .receive_offload = read_offload(section, "receive")};
}

std::string kernel_question(KernelRecipe recipe) {
  recipe.parameters.clear();
  return "kernel " + encode(recipe);
}

std::optional<KernelRecipe> recipe_in(const std::string& question) {
  const std::string_view heading = "kernel ";
  return question.starts_with(heading) ? std::optional(decode<KernelRecipe>(question.substr(heading.size())))
                                       : std::nullopt;
}

void fill_in_kernel(LinuxSettings& settings, InputFiles& files) {
  settings.built = decode<BuiltKernel>(
      files.answer(kernel_question(settings.recipe), [&] { return encode(build_kernel(settings.recipe)); }));
  for (const auto& entry : settings.recipe.parameters) {
    for (const auto& parameter : entry.second) {
      files.answer(
          fmt::format("parameter {}.{} of {}", entry.first, parameter.first, encode(settings.built)), [&] {
            require_parameter(settings.built, entry.first, parameter.first,
                              [&](const std::string& file) { return read_file(files.copy_of(file)); });
            return "";
          });
    }
  }
}

}  // namespace slowlight
