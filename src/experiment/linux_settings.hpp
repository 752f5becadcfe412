// The `host.linux` section.
#pragma once

#include "experiment/layers.hpp"
#include "kernel/kernel.hpp"

namespace slowlight {

struct LinuxSettings {
  KernelRecipe recipe;
  BuiltKernel built;
  std::vector<std::pair<std::string, std::string>> sysctls;  // paths below /proc/sys, in the file's order
  Duration interrupt_delay{};
  bool segmentation_offload = true;
  bool receive_offload = true;

  // All that a run must pin.
  std::vector<std::string> files() const;

  void serialize(auto& archive) {
    archive(recipe, built, sysctls, interrupt_delay, segmentation_offload, receive_offload);
  }
};

// Leaves `built` empty. Paths start from `folder`.
LinuxSettings read_linux_settings(const Layers& section, const Path& folder);

// For InputFiles, whose answer is a BuiltKernel. Parameters need no build, and are no part of it.
std::string kernel_question(KernelRecipe recipe);
std::optional<KernelRecipe> recipe_in(const std::string& question);

// Takes a minute or more if the kernel is not in the cache, so it comes after all else has been checked.
void fill_in_kernel(LinuxSettings& settings, InputFiles& files);

}  // namespace slowlight
