// A recipe's modules: finding Linux's own, building the user's, and ordering them.
#include "kernel/kernel.hpp"

#include <algorithm>
#include <map>
#include <sstream>

#include "base/error.hpp"
#include "kernel/module_inputs.hpp"
#include "kernel/tree.hpp"
#include "kernel/workshop.hpp"

namespace slowlight {
namespace {

// By name, from one of the lists that Linux's build leaves. In the list's order.
using ModuleFiles = std::vector<std::pair<std::string, Path>>;

ModuleFiles listed_in(const Path& list) {
  ModuleFiles modules;
  std::istringstream lines(exists(list) ? read_file(list) : "");
  for (std::string line; std::getline(lines, line);)
    modules.emplace_back(module_name(Path(line).stem()),
                         (list.parent_path() / line).replace_extension(".ko"));
  return modules;
}

const Path* file_of(const ModuleFiles& modules, const std::string& name) {
  const auto found = std::ranges::find(modules, name, &ModuleFiles::value_type::first);
  return found != modules.end() ? &found->second : nullptr;
}

// Left by a build for the user's own machine.
bool is_build_product(const Path& file) {
  constexpr std::string_view kEndings[] = {".o", ".ko", ".mod", ".mod.c", "Module.symvers", "modules.order"};
  return std::ranges::any_of(kEndings, [&](std::string_view end) { return file.native().ends_with(end); });
}

std::string replaced(std::string text, const std::string& from, const std::string& to) {
  for (size_t at = 0; (at = text.find(from, at)) != text.npos; at += to.size())
    text.replace(at, from.size(), to);
  return text;
}

Path kept_copy(const Path& file, std::vector<std::string> changes) {
  const Path copy = file.parent_path() / ".changed" / file.filename();
  fs::create_directory(copy.parent_path());
  changes.insert(changes.begin(), {"objcopy", file, copy});
  const ToolResult result = run_tool(changes);
  if (!result.succeeded) throw Error("cannot copy {}:\n{}", file.string(), result.output);
  return keep_result(copy);
}

class ModuleChooser {
 public:
  explicit ModuleChooser(const KernelTree& tree)
      : tree_(tree),
        built_in_(listed_in(objects_of(tree.folder) / "modules.builtin")),
        available_(listed_in(objects_of(tree.folder) / "modules.order")) {}

  void add_by_name(const std::string& name) {
    if (file_of(built_in_, name) != nullptr || find(name) != nullptr) return;
    const Path* file = file_of(available_, name);
    if (file == nullptr) {
      throw InputError(
          "host.linux.modules names {0}, which this kernel does not have.\nFor a folder of yours, write "
          "./{0}. "
          "For one of Linux's own, turn on its option in host.linux.config, as in {{CONFIG_NET_SCH_CAKE: "
          "m}}.",
          name);
    }
    std::istringstream needed(text_after(read_file(*file), std::string("\0depends=", 9)));
    for (std::string other; std::getline(needed, other, ',');) add_by_name(module_name(other));
    // The first does not depend on where the source lies. gdb places sections apart only if all are at 0.
    chosen_.push_back({name, kept_copy(*file, {"--strip-debug", "--remove-section=.note.gnu.build-id"}),
                       kept_copy(*file, {"--change-section-vma=*=0"})});
  }

  void add_folder(const Path& folder) {
    const ModuleFiles modules = listed_in(built_copy_of(folder) / "modules.order");
    if (modules.empty())
      throw InputError("{} builds no module.\nList it in its Kbuild file, as in \"obj-m := mine.o\".",
                       folder.string());
    for (const auto& [name, file] : modules) {
      if (file_of(built_in_, name) != nullptr || find(name) != nullptr) {
        throw InputError(
            "{} builds the module {}, which this kernel has already.\nRename yours, or turn Linux's off "
            "in host.linux.config.",
            folder.string(), name);
      }
    }
    available_.insert(available_.begin(), modules.begin(), modules.end());
    for (const auto& [name, file] : modules) add_by_name(name);
  }

  const std::vector<KernelModule>& chosen() const { return chosen_; }

 private:
  const KernelModule* find(const std::string& name) const {
    const auto found = std::ranges::find(chosen_, name, &KernelModule::name);
    return found != chosen_.end() ? &*found : nullptr;
  }

  static std::string text_after(const Bytes& bytes, const std::string& mark) {
    const size_t at = bytes.find(mark);
    return at == bytes.npos ? "" : bytes.c_str() + at + mark.size();
  }

  // The user's folder stays clean. A module may use the symbols of those listed before it.
  Path built_copy_of(const Path& folder) {
    if (!exists(folder / "Kbuild") && !exists(folder / "Makefile")) {
      throw InputError(
          "host.linux.modules names {}, which has no Kbuild file or Makefile.\nName the folder of a "
          "module's source. A .ko that was built for a real machine cannot be loaded.",
          folder.string());
    }
    std::map<Path, Bytes> sources;
    std::string inputs = tree_.version + folder.string() + symbol_lists_;
    for (const Path& file : files_below(folder)) {
      if (is_build_product(file)) continue;
      inputs += file.string() + content_name(sources[file] = read_file(folder / file));
    }
    const Path top = tree_.folder / "own-modules" / content_name(inputs);
    Path copy = place_of_copy(top, folder);
    const Path holds_with = top / ".holds-with";  // there only if the build may be used again
    if (!exists(holds_with) || read_file(holds_with) != outside_inputs(copy, top)) {
      fs::remove_all(top);
      for (const auto& [file, bytes] : sources) {
        refuse_outside_objects(folder, file, bytes);
        fs::create_directories((copy / file).parent_path());
        replace_file(copy / file, bytes);
        fs::permissions(copy / file, fs::status(folder / file).permissions() | fs::perms::owner_write);
      }
      const UnlistedReads unlisted(sources, copy);
      compile(copy, folder, top);
      for (const auto& [name, file] : listed_in(copy / "modules.order"))
        refuse_real_instructions(file, folder);
      if (const auto outside = outside_inputs(copy, top); outside && !unlisted.may_have_happened())
        replace_file(holds_with, *outside);
    }
    symbol_lists_ += (copy / "Module.symvers").string() + ' ';
    return copy;
  }

  void compile(const Path& copy, const Path& folder, const Path& top) const {
    const std::vector<Path> links = link_surroundings(copy, folder);
    const ToolResult result =
        run_make(tree_.folder,
                 {"M=" + copy.string(), "KBUILD_EXTRA_SYMBOLS=" + symbol_lists_,
                  fmt::format("KCFLAGS=-g -fmacro-prefix-map={}/=", copy.string()), "modules"},
                 "Building " + folder.string());
    for (const Path& link : links) fs::remove(link);
    const std::string said = replaced(result.output, copy, folder);
    if (!result.succeeded) {
      fs::remove_all(top);
      throw InputError("the module in {} does not build. Correct it, and run again.\n{}", folder.string(),
                       said);
    }
    fmt::print(stderr, "{}", said);
  }

  const KernelTree& tree_;
  const ModuleFiles built_in_;
  ModuleFiles available_;
  std::string symbol_lists_;
  std::vector<KernelModule> chosen_;
};

}  // namespace

std::string module_name(std::string name) {
  std::ranges::replace(name, '-', '_');
  return name;
}

std::string option_name(const std::string& name) {
  return (name.starts_with("CONFIG_") ? "" : "CONFIG_") + name;
}

BuiltKernel build_kernel(const KernelRecipe& recipe) {
  const KernelTree tree = build_tree(recipe);
  ModuleChooser modules(tree);
  for (const std::string& module : recipe.modules)
    module.starts_with('/') ? modules.add_folder(module) : modules.add_by_name(module);
  const Path image = objects_of(tree.folder) / "vmlinux";
  // With BPF it has debug information only for pahole's sake, which would make it ten times as large.
  return {recipe.has_bpf() ? kept_copy(image, {"--strip-debug"}) : keep_result(image), modules.chosen()};
}

// Linux would only mention in its log that it ignores one.
void require_parameter(const BuiltKernel& kernel, const std::string& module, const std::string& parameter,
                       const std::function<std::string(const std::string&)>& read) {
  const auto loaded = std::ranges::find(kernel.modules, module, &KernelModule::name);
  const bool is_loaded = loaded != kernel.modules.end();
  const Bytes file = read(is_loaded ? loaded->file : kernel.image);
  const std::string prefix = is_loaded ? "__param_str_" : module + '.';
  if (file.find(prefix + parameter + '\0') != file.npos) return;
  if (!is_loaded && file.find('\0' + prefix) == file.npos) {
    throw InputError(
        "host.linux.parameters names {}, which is no module of this kernel.\nAdd it to host.linux.modules.",
        module);
  }
  throw InputError("host.linux.parameters sets {}, which the module {} does not have.\nCheck its spelling.",
                   parameter, module);
}

}  // namespace slowlight
