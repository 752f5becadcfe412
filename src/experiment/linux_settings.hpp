// The `host.linux` section.
#pragma once

#include "experiment/layers.hpp"
#include "kernel/kernel.hpp"

namespace slowlight {

using Sysctls = std::vector<std::pair<std::string, std::string>>;  // by paths below /proc/sys

struct LinuxSettings {
  KernelRecipe recipe;
  BuiltKernel built;
  Sysctls module_defaults;  // each is written only if a module has it
  Sysctls sysctls;          // in the file's order
  Duration interrupt_delay{};
  bool segmentation_offload = true;
  bool receive_offload = true;

  // All that a run must pin.
  std::vector<std::string> files() const;

  void serialize(auto& archive) {
    archive(recipe, built, module_defaults, sysctls, interrupt_delay, segmentation_offload, receive_offload);
  }
};

// The most that some hosts' links ask of them. The defaults of their buffers follow it.
struct LinkDemand {
  Rate rate;
  Duration round_trip{};
  Rate host_rate;       // of all of a host's links together
  Duration tx_delay{};  // the longest, without an RDMA NIC's bus

  // What the link carries in that time, within bounds.
  uint64_t bytes_in(Duration time, uint64_t least, uint64_t most) const;
};

// Leaves `built` empty. Paths start from `folder`.
LinuxSettings read_linux_settings(const Layers& section, const LinkDemand& demand, const Path& folder);

// For InputFiles, whose answer is a BuiltKernel. Parameters need no build, and are no part of it.
std::string kernel_question(KernelRecipe recipe);
std::optional<KernelRecipe> recipe_in(const std::string& question);

// Takes a minute or more if the kernel is not in the cache, so it comes after all else has been checked.
void fill_in_kernel(LinuxSettings& settings, InputFiles& files);

}  // namespace slowlight
