// Building Linux as a library, with the user's modules, on the launching machine. The user's cache folder
// keeps the work, and names each result by its content.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

namespace slowlight {

// In a recipe's `config`, it brings the options of linux-port/bpf/config with it.
inline constexpr const char* kBpfOption = "CONFIG_LIBRARY_BPF";

struct KernelRecipe {
  std::string source;                         // a tree or an archive of the user's; empty for Debian's
  std::map<std::string, std::string> config;  // over the port's own, each with its CONFIG_
  std::vector<std::string> modules;           // a name of Linux's, or an absolute folder
  std::map<std::string, std::map<std::string, std::string>> parameters;  // by module

  bool has_bpf() const { return config.contains(kBpfOption); }

  void serialize(auto& archive) { archive(source, config, modules, parameters); }
};

struct KernelModule {
  std::string name;
  std::string file;
  std::string debug_file;  // the same with its debug information

  void serialize(auto& archive) { archive(name, file, debug_file); }
};

// Paths are absolute, and hold no link.
struct BuiltKernel {
  std::string image;
  std::vector<KernelModule> modules;  // in the order of loading, without those that the image holds

  void serialize(auto& archive) { archive(image, modules); }
};

// Builds what the cache lacks, and shows its progress on stderr. Other threads and processes may do the same.
// Throws InputError with the remedy, or with the compiler's words.
BuiltKernel build_kernel(const KernelRecipe& recipe);

// Throws InputError unless the module has it. `read` gives the bytes of one of the kernel's files.
void require_parameter(const BuiltKernel& kernel, const std::string& module, const std::string& parameter,
                       const std::function<std::string(const std::string&)>& read);

// As Linux spells a module's name.
std::string module_name(std::string name);

// As Linux spells an option of its build.
std::string option_name(const std::string& name);

}  // namespace slowlight
