#include "experiment/transport_builder.hpp"

#include <nlohmann/json.hpp>
#include <regex>
#include <sstream>

#include "base/codec.hpp"
#include "base/error.hpp"
#include "base/terminal.hpp"
#include "experiment/limits.hpp"
#include "experiment/text.hpp"
#include "kernel/workshop.hpp"
#include "rdma/sandbox_call.h"

namespace slowlight {
namespace {

using ToolWords = std::vector<std::string>;

constexpr std::pair<const char*, std::string_view> kTransportHeaders[] = {
#include "transport_headers.inc"
};

constexpr uint64_t kTransportBytesMax = 1 << 20;

// The linker's option that puts sandbox_library.h in the place of the C library.
std::string own_library() {
  const std::string_view text =
      std::ranges::find(kTransportHeaders, std::string_view("sandbox_library.h"), [](const auto& header) {
        return header.first;
      })->second;
  const std::regex definition(R"(\n\w[\w *]* __wrap_(\w+))");
  std::string option = "-Wl";
  for (std::cregex_iterator found(text.begin(), text.end(), definition), end; found != end; ++found)
    option += ",--wrap=" + found->str(1);
  return option;
}

// No fused arithmetic, and no loop is assumed to end, so that a transport does what its source says.
ToolWords clang_with(const ToolWords& some, const ToolWords& more) {
  ToolWords words{"clang",
                  "-std=gnu17",
                  "-ffp-contract=off",
                  "-fno-finite-loops",
                  "-fno-strict-aliasing",
                  "-fno-math-errno",
                  "-fno-delete-null-pointer-checks",
                  "-fno-stack-protector",
                  "-fwrapv"};
  for (const ToolWords* part : {&some, &more}) words.insert(words.end(), part->begin(), part->end());
  return words;
}

ToolWords wasm_command(const ToolWords& sources, const ToolWords& more, const Path& output) {
  ToolWords words =
      clang_with(sources, {"--target=wasm32-wasi",
                           "-O2",
                           "-mbulk-memory",
                           "-Wall",
                           "-Wshorten-64-to-32",
                           "-Werror=implicit-function-declaration",
                           "-Werror=uninitialized",
                           "-Werror=return-type",
                           "-Werror=incompatible-function-pointer-types",
                           "-fsanitize=integer-divide-by-zero,array-bounds,shift-exponent",
                           "-fsanitize=float-cast-overflow",
                           "-fsanitize-minimal-runtime",
                           "-fno-sanitize-recover=all",
                           "-nostartfiles",
                           own_library(),
                           "-Wl,--no-entry,--import-undefined,--strip-all,--stack-first",
                           "-Wl,--export=__heap_base,--export=nic_call_hook,--export=__assert_fail",
                           fmt::format("-Wl,-z,stack-size={},--max-memory={}", int{SANDBOX_STACK_BYTES},
                                       int{SANDBOX_IMAGE_BYTES_MAX}),
                           "-o",
                           output});
  words.insert(words.end(), more.begin(), more.end());
  return words;
}

void run_build_step(const ToolWords& words, const Path& source, const CodeKind& kind) {
  const ToolResult result = run_tool(words);
  if (!result.succeeded)
    throw InputError("cannot build the {} {}:\n{}", kind.noun, source.string(), result.output);
  print_remark("{}", result.output);
}

void require_transport_tools() {
  const char* trial =
      "wasm2c --version | grep -qx 1.0.32 && echo 'int main() {}' | clang --target=wasm32-wasi -xc - -o -";
  if (run_tool({"sh", "-c", trial}).succeeded) return;
  throw InputError(
      "a transport or switch of your own is built with clang, lld, WASI's C library and wabt 1.0.32, and one "
      "of them "
      "is missing.\n"
      "On Debian 12: apt-get install clang lld wabt wasi-libc libclang-rt-dev-wasm32");
}

// Leaves the checks to sandbox_native.h, and gives a call through a pointer the instance that is running.
std::string with_own_checks(std::string code) {
  code =
      std::regex_replace(code, std::regex(R"(#define (RANGE_CHECK|MEMCHECK|FUNC_PROLOGUE|FUNC_EPILOGUE)\b)"),
                         "#define UNUSED_$1");
  code = std::regex_replace(code, std::regex(R"(\bw2c_L\d+:)"), "$& STEP;");
  return std::regex_replace(code, std::regex(R"(instance->\w+\.data\[\w+\]\.module_instance)"), "instance");
}

// Of the cache's entries that fit this Slowlight. Another's were built for other structures.
std::string prefix_of_builds() {
  Bytes interface = SLOWLIGHT_VERSION;
  for (const auto& [name, text] : kTransportHeaders) interface += text;
  return content_name(interface) + '-';
}

// Returns the options by which clang reads those in place of the machine's files.
ToolWords lay_over(const std::map<Path, Bytes>& texts, const Path& folder) {
  if (texts.empty()) return {};
  fs::create_directory(folder);
  nlohmann::json files;
  for (const auto& [file, text] : texts) {
    const Path copy = folder / std::to_string(files.size());
    replace_file(copy, text);
    files.push_back({{"type", "file"}, {"name", file.native()}, {"external-contents", copy.native()}});
  }
  const nlohmann::json overlay{{"version", 0}, {"use-external-names", false}, {"roots", files}};
  replace_file(folder / "overlay", overlay.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  return {"-ivfsoverlay", folder / "overlay"};
}

}  // namespace

rdma::OwnCode build_own_code(const Path& source, const CodeKind& kind, const std::map<Path, Bytes>& texts) {
  require_transport_tools();
  const Path folder = build_cache("transports", "a transport");
  const BuildLock lock(folder);
  for (const auto& [name, text] : kTransportHeaders) replace_file(folder / name, text);
  ToolWords own{"-isystem",
                folder,
                "-include",
                folder / kind.header,
                "-include",
                source,
                "-xc",
                folder / kind.entry,
                "-Wno-pragma-once-outside-header",
                "-fmacro-prefix-map=" + source.parent_path().string() + "=."};
  std::ranges::copy(lay_over(texts, folder / "stored"), std::back_inserter(own));
  run_build_step(clang_with(own, {"--target=wasm32-wasi", "-E", "-w", "-o", folder / "whole.i"}), source,
                 kind);
  const Bytes inputs = run_tool({"clang", "--version"}).output + read_file(folder / "whole.i");
  const Path built = folder / (prefix_of_builds() + content_name(inputs));
  if (exists(built)) return decode<rdma::OwnCode>(read_file(built));

  const auto wasm_with = [&](const ToolWords& more) {
    run_build_step(wasm_command(own, more, folder / "box.wasm"), source, kind);
    return read_file(folder / "box.wasm");
  };
  // Showing packets' bytes is dear. Code depends on them exactly if it differs when they lie elsewhere.
  const Bytes as_written = wasm_with({});
  if (kind.may_read_heads && wasm_with({"-w", "-DSWITCH_HEAD_IS_MOVED"}) != as_written) {
    own.emplace_back("-DSWITCH_USES_HEAD");
    wasm_with({"-w"});
  }
  run_build_step({"wasm2c", "-n", "box", folder / "box.wasm", "-o", folder / "box.c"}, source, kind);
  const Bytes plain = read_file(folder / "box.c");
  if (plain.find("Z_wasi_snapshot") != Bytes::npos || plain.find("wasm_rt_grow_memory") != Bytes::npos) {
    throw InputError(
        "the {0} {1} needs an operating system, as for printf, malloc or time, and a {2} has none.\n"
        "Use {3}, its state and the device's `now`.",
        kind.noun, source.string(), kind.device, kind.log);
  }
  const Bytes interface = read_file(folder / "box.h");
  if (std::smatch unknown; std::regex_search(
          interface, unknown, std::regex(fmt::format(R"(import: 'env' '(?!{})(\w+))", kind.imports))))
    throw InputError(
        "the {0} {1} calls {2}, which it does not define.\nA {0} is one file, with what that includes.",
        kind.noun, source.string(), unknown.str(1));
  replace_file(folder / "box.c", with_own_checks(plain));
  const auto shared_object = [&](const ToolWords& sources, ToolWords options) {
    options.insert(options.end(), {"-w", "-fPIC", "-shared", "-nostdlib", "-ffunction-sections",
                                   "-fuse-ld=lld", "-Wl,--gc-sections,-z,norelro", "-o", folder / "box.so"});
    run_build_step(clang_with(sources, options), source, kind);
    return read_file(folder / "box.so");
  };
  rdma::OwnCode code{.hash = content_name(read_file(folder / "box.wasm")),
                     .sandboxed = shared_object({"-xc", folder / "sandbox_native.h"},
                                                {"-O2", "-DNDEBUG", "-fvisibility=hidden", "-s"}),
                     .debuggable = shared_object(
                         own, {"-O0", "-gdwarf-4", own_library(), "-Wl,--defsym=__assert_fail=nic_trap"})};
  replace_file_durably(built, encode(code));
  return code;
}

static std::vector<std::string> headers_of_own_code(const Path& source, const CodeKind& kind) {
  const Path folder = build_cache("transports", "a transport");
  std::istringstream lines(
      run_tool(clang_with({"--target=wasm32-wasi", "-isystem", folder, "-include", folder / kind.header},
                          {"-Xclang", "-H", "-E", "-w", "-o", "/dev/null", source}))
          .output);
  std::vector<std::string> headers;
  for (std::string line; getline(lines, line);) {
    if (line.starts_with('.')) headers.push_back(line.substr(line.find(' ') + 1));
  }
  return headers;
}

rdma::OwnCode read_own_code(InputFiles& files, const Path& source, const CodeKind& kind) {
  const Bytes code = files.answer(kind.question(source), [&] {
    read_text(source, kTransportBytesMax);  // which refuses what is no such text
    return encode(build_own_code(source, kind));
  });
  const Bytes headers = files.answer(InputFiles::headers_question(source),
                                     [&] { return encode(headers_of_own_code(source, kind)); });
  if (!headers.empty()) {
    files.text(source, kTransportBytesMax);
    for (const std::string& header : decode<std::vector<std::string>>(headers))
      files.text(header, kDataFileBytesMax);
  }
  return decode<rdma::OwnCode>(code);
}

bool was_built_here(const rdma::OwnCode& code) {
  const Bytes bytes = encode(code);
  const std::string prefix = prefix_of_builds();
  return std::ranges::any_of(
      fs::directory_iterator(build_cache("transports", "a transport")), [&](const auto& entry) {
        return entry.path().filename().native().starts_with(prefix) && !entry.path().has_extension() &&
               entry.is_regular_file() && entry.file_size() == bytes.size() && read_file(entry) == bytes;
      });
}

}  // namespace slowlight
