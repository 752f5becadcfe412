#include "report/figure_files.hpp"

#include <duktape.h>
#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <atomic>
#include <fstream>
#include <memory>
#include <mutex>

#include "base/error.hpp"
#include "base/side_by_side.hpp"
#include "files/policy.hpp"

extern "C" const char slowlight_report_file_script[];

namespace slowlight {
namespace {

constexpr size_t kEnginesMax = 8;  // each holds all the data

// The engine reports errors by longjmp, so it is entered only by its protected calls, and never calls back.
class ScriptEngine {
 public:
  void define(const char* name, std::string_view text) {
    duk_push_lstring(heap_.get(), text.data(), text.size());
    duk_put_global_string(heap_.get(), name);
  }

  // Returns the bytes of the script's value, if that is a buffer.
  Bytes evaluate(const char* script) {
    if (duk_peval_string(heap_.get(), script) != 0)
      throw Error("the figures could not be drawn: {}", duk_safe_to_stacktrace(heap_.get(), -1));
    duk_size_t size = 0;
    const auto* first = static_cast<const char*>(duk_get_buffer_data(heap_.get(), -1, &size));
    Bytes value(first, first + size);
    duk_pop(heap_.get());
    return value;
  }

 private:
  std::unique_ptr<duk_context, decltype(&duk_destroy_heap)> heap_{duk_create_heap_default(),
                                                                  duk_destroy_heap};
};

// A line for each file that was written: a hash of its content, a space, and its path.
constexpr const char* kListName = ".slowlight-figures.list";

std::string hash_of(ByteView content) {
  return fmt::format("{:016x}", XXH3_64bits(content.data(), content.size()));
}

// Returns those that are no longer as they were written, and so stay.
std::vector<Path> remove_listed(const Path& folder) {
  std::vector<Path> changed;
  std::ifstream list(folder / kListName);
  for (std::string hash, name; list >> hash >> name;) {
    const Path listed = Path(name).lexically_normal();
    if (listed.is_absolute() || *listed.begin() == ".." || !is_regular_file(symlink_status(folder / listed)))
      continue;
    if (hash_of(read_file(folder / listed)) != hash) {
      changed.push_back(folder / listed);
      continue;
    }
    remove(folder / listed);
    for (Path above = listed.parent_path(); !above.empty() && rmdir((folder / above).c_str()) == 0;)
      above = above.parent_path();
  }
  return changed;
}

}  // namespace

void check_figures_folder(const Path& folder) {
  if (!exists(folder / kFiguresMarker) || exists(folder / kListName)) return;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(folder)) {
    if (entry.path().extension() != ".svg") continue;
    throw InputError(
        "--figures: {} has figures of an earlier release, which kept no list of them, so they could not be "
        "told from the new ones. Remove that folder, or name another.",
        folder.string());
  }
}

WrittenFigures write_figures(const nlohmann::json& data, const Path& folder) {
  if (create_directories(folder) && is_empty(folder)) replace_file(folder / kFiguresMarker, "");
  std::vector<Path> kept = remove_listed(folder);
  replace_file(folder / kListName, "");
  const Fd list = open_file(folder / kListName, O_WRONLY | O_APPEND);
  std::mutex mutex;
  const std::string text = data.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
  const size_t engines = std::min<size_t>({text.size() / 100'000 + 1, kEnginesMax, busy_threads()});
  std::atomic<size_t> files = 0;
  side_by_side(engines, [&](size_t share) {
    ScriptEngine engine;
    engine.define("dataText", text);
    engine.evaluate(slowlight_report_file_script);
    engine.evaluate(fmt::format("takeShare({}, {})", share, engines).c_str());
    for (Bytes file; !(file = engine.evaluate("nextFile()")).empty(); ++files) {
      const std::string name = file.substr(0, file.find('\n'));
      const ByteView content = ByteView(file).substr(name.size() + 1);
      const Path path = folder / name;
      {  // first, so that an interrupted report leaves no file unlisted
        const std::lock_guard lock(mutex);
        write_all(list, fmt::format("{} {}\n", hash_of(content), name), folder / kListName);
        std::erase(kept, path);
      }
      create_directories(path.parent_path());
      replace_file(path, content);
    }
  });
  return {files / 2, std::move(kept)};
}

}  // namespace slowlight
