#include "report/figure_files.hpp"

#include <duktape.h>

#include <atomic>
#include <memory>

#include "base/error.hpp"
#include "base/side_by_side.hpp"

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

}  // namespace

size_t write_figures(const nlohmann::json& data, const Path& folder) {
  const std::string text = data.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
  const size_t engines = std::min<size_t>({text.size() / 100'000 + 1, kEnginesMax, busy_threads()});
  std::atomic<size_t> files = 0;
  side_by_side(engines, [&](size_t share) {
    ScriptEngine engine;
    engine.define("dataText", text);
    engine.evaluate(slowlight_report_file_script);
    engine.evaluate(fmt::format("takeShare({}, {})", share, engines).c_str());
    for (Bytes file; !(file = engine.evaluate("nextFile()")).empty(); ++files) {
      const Path path = folder / file.substr(0, file.find('\n'));
      create_directories(path.parent_path());
      replace_file(path, ByteView(file).substr(file.find('\n') + 1));
    }
  });
  return files / 2;
}

}  // namespace slowlight
