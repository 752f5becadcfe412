#include "kernel/tree.hpp"

#include <optional>

#include "base/error.hpp"
#include "kernel/mirror.hpp"
#include "kernel/workshop.hpp"

namespace slowlight {
namespace {

constexpr const char* kDebianSource = "/usr/src/linux-source-6.12.tar.xz";
constexpr const char* kRemedy =
    "On Debian: sudo apt-get install --no-install-recommends linux-source-6.12 make gcc libc6-dev flex "
    "bison bc xz-utils";

// In the build tree, or installed.
Path port_folder() {
  const Path own_folder = fs::read_symlink("/proc/self/exe").parent_path();
  for (const Path& folder :
       {own_folder / "linux-port", own_folder.parent_path() / "share/slowlight/linux-port"}) {
    if (is_directory(folder)) return fs::canonical(folder);
  }
  throw InputError(
      "host.stack: linux needs the folder linux-port, which is not beside {} nor in "
      "../share/slowlight.\nInstall all of Slowlight on this machine.",
      (own_folder / "slowlight").string());
}

void require_tools() {
  for (const char* tool : {"make", "gcc", "objcopy", "flex", "bison", "bc", "xz", "objdump"}) {
    if (!run_tool({"sh", "-c", "command -v $0", tool}).succeeded)
      throw InputError("host.stack: linux needs {}, to build Linux, and it is not installed.\n{}", tool,
                       kRemedy);
  }
}

void require_tools_for_bpf() {
  if (run_tool(
          {"sh", "-c",
           "pahole --version && gzip --version && gcc -E -include libelf.h -include zlib.h -x c /dev/null"})
          .succeeded)
    return;
  throw InputError(
      "host.linux.bpf needs pahole, gzip, and the headers of libelf and zlib, to describe Linux's types.\n"
      "On Debian: sudo apt-get install --no-install-recommends pahole gzip libelf-dev zlib1g-dev");
}

// Half of the source is left out, which no network stack can need.
Path unpacked(const Path& archive) {
  const Path place = kernel_cache("sources") / content_name(read_file(archive));
  const BuildLock lock(place);
  if (exists(place / "linux")) return place / "linux";
  fs::remove_all(place / "part");
  fs::create_directory(place / "part");
  const ToolResult result = run_tool(
      {"tar", "-xf", archive, "-C", place / "part", "--strip-components=1", "--no-same-owner",
       "--exclude=drivers/gpu/*.[ch]", "--exclude=drivers/net/wireless/*.[ch]", "--exclude=sound/*.c",
       "--exclude=arch/*/boot/dts", "--exclude=tools/perf", "--exclude=tools/testing"},
      "Unpacking " + archive.string());
  if (!result.succeeded)
    throw InputError("cannot unpack {} in {}:\n{}", archive.string(), place.string(), result.output);
  fs::rename(place / "part", place / "linux");
  return place / "linux";
}

void link_entries(const Path& from, const Path& to) {
  fs::create_directories(to);
  for (const fs::directory_entry& entry : fs::directory_iterator(from)) {
    const Path name = entry.path().filename();
    if (!name.native().starts_with('.') && !exists(symlink_status(to / name)))
      fs::create_symlink(entry, to / name);
  }
}

// What is there already keeps its date.
void copy_port(const Path& port, const Path& to) {
  for (const Path& file : files_below(port)) {
    const Bytes bytes = read_file(port / file);
    fs::create_directories((to / file).parent_path());
    if (!exists(to / file) || read_file(to / file) != bytes) replace_file(to / file, bytes);
  }
}

void configure(const Path& tree, const KernelRecipe& recipe, const std::string& config) {
  replace_file(tree / "wanted.config", config);
  const ToolResult result =
      run_make(tree, {"KCONFIG_ALLCONFIG=" + (tree / "wanted.config").string(), "allnoconfig"});
  if (!result.succeeded) throw InputError("Linux cannot be configured:\n{}", result.output);
  const Bytes taken = read_file(objects_of(tree) / ".config");
  for (const auto& [name, value] : recipe.config) {
    const auto has = [&](const std::string& line) { return taken.find('\n' + line) != taken.npos; };
    if (value == "n" ? has(fmt::format("# {} is not set", name)) : has(fmt::format("{}={}\n", name, value)))
      continue;
    throw InputError(
        "host.linux.config sets {} to {}, which Linux did not take.\nCheck its name, and set what "
        "it depends on. {} has what was taken.",
        name, value, (objects_of(tree) / ".config").string());
  }
}

}  // namespace

KernelTree build_tree(const KernelRecipe& recipe) {
  if (recipe.source.empty() && !fs::exists(kDebianSource)) {
    throw InputError(
        "host.stack: linux needs Linux's source, and {} is not there.\n{}\nOr give a tree of "
        "Linux 6.12 as host.linux.source.",
        kDebianSource, kRemedy);
  }
  require_tools();
  if (recipe.has_bpf()) require_tools_for_bpf();
  const Path given = recipe.source.empty() ? kDebianSource : recipe.source;
  const Path source = is_directory(given) ? given : unpacked(given);
  if (!exists(source / "Kconfig") || !exists(source / "net/ipv4"))
    throw InputError("host.linux.source, {}, is not Linux's source.\nName the top of its tree.",
                     given.string());

  const Path port = port_folder();
  std::string config = read_file(port / "config");
  if (recipe.has_bpf()) config += read_file(port / "bpf/config");
  for (const auto& [name, value] : recipe.config) config += fmt::format("{}={}\n", name, value);
  std::string inputs = source.string() + config + SLOWLIGHT_VERSION +
                       run_tool({"sh", "-c", "gcc --version; ld --version"}).output;
  for (const Path& file : files_below(port)) {
    if (file.extension() != ".md") inputs += file.string() + content_name(read_file(port / file));
  }

  const Path folder = kernel_cache("builds") / content_name(inputs);
  BuildLock lock(folder);
  const std::optional<Mirror> mirror = source == given ? std::optional(Mirror(source)) : std::nullopt;
  KernelTree tree{folder, mirror ? mirror->version() : "unpacked", std::move(lock)};
  const Path record = folder / "built";
  if (exists(record) && read_file(record) == tree.version) return tree;

  fs::remove(record);
  fs::create_directories(objects_of(folder));
  copy_port(port, folder / "arch/library");
  if (mirror) {
    mirror->update(folder);
  } else {
    link_entries(source / "arch", folder / "arch");
    link_entries(source, folder);
  }
  configure(folder, recipe, config);
  const ToolResult result = run_make(folder, {"vmlinux", "modules"}, "Building Linux");
  if (!result.succeeded)
    throw InputError("Linux does not build from {}. The port is for version 6.12.\n{}", given.string(),
                     result.output);
  if (!recipe.source.empty()) refuse_real_instructions(objects_of(folder) / "vmlinux", given);
  replace_file(record, tree.version);
  return tree;
}

}  // namespace slowlight
