#include "experiment/input_files.hpp"

#include "base/error.hpp"
#include "experiment/text.hpp"

namespace slowlight {
namespace {

const std::string kText = "text ", kUnzipped = "unzipped ";

std::string kind_of(InputFiles& files, const Path& path) {
  return files.answer(InputFiles::kind_question(path), [&] {
    std::error_code absent;
    const auto status = std::filesystem::status(path, absent);
    if (absent == std::errc::io_error || absent.value() == ESTALE)
      throw InputError("cannot look at {}: {}", path.string(), absent.message());
    return is_regular_file(status) ? "file" : is_directory(status) ? "folder" : "neither";
  });
}

}  // namespace

InputFiles& InputFiles::direct() {
  static InputFiles files;
  return files;
}

std::optional<Path> InputFiles::file_read_by(const std::string& question) {
  if (question.starts_with(kUnzipped)) return question.substr(kUnzipped.size());
  return question.starts_with(kText) ? std::optional<Path>(question.substr(kText.size())) : std::nullopt;
}

bool InputFiles::is_file(const Path& path) { return kind_of(*this, path) == "file"; }

bool InputFiles::is_folder(const Path& path) { return kind_of(*this, path) == "folder"; }

std::string InputFiles::text(const Path& file, uint64_t bytes_max) {
  return answer(kText + file.string(), [&] { return read_text(file, bytes_max); });
}

Bytes InputFiles::unzipped(const Path& file, uint64_t bytes_max) {
  return answer(kUnzipped + file.string(), [&] { return read_unzipped(file, bytes_max); });
}

}  // namespace slowlight
