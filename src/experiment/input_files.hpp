// Every question that reading an experiment asks of the file system. This class asks the machine each time. A
// subclass may remember the answers, so that a sweep sees one state of its files and a stored run needs none.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/file.hpp"

namespace slowlight {

class InputFiles {
 public:
  using Lookup = std::function<std::string()>;

  virtual ~InputFiles() = default;

  static InputFiles& direct();

  // `lookup` asks the machine, and may throw InputError. `question` says all that its answer depends on.
  virtual std::string answer(const std::string& /*question*/, const Lookup& lookup) { return lookup(); }

  // Whether the launching shell's PATH may put folders before the standard ones.
  virtual bool follows_shell() const { return true; }

  // Where the bytes of a program that an answer names can be read.
  virtual Path copy_of(const Path& file) const { return file; }

  // The file whose text a question asks for, if it does.
  static std::optional<Path> file_read_by(const std::string& question);

  // Their answers are a path without links, "file" or "folder" or "neither", and the program's path.
  static std::string place_question(const Path& path) { return "place " + path.string(); }
  static std::string kind_question(const Path& path) { return "kind " + path.string(); }
  static std::string program_question(const std::string& name, const Path& folder) {
    return "program " + name + " from " + folder.string();
  }
  // Its answer is an encoded OwnFolder.
  static std::string path_question(const Path& program) { return "PATH of " + program.string(); }
  // Its answer is an encoded bool.
  static std::string bundled_question(const Path& program) { return "bundled " + program.string(); }
  // Of a researcher's source: the encoded names of its headers, or nothing at all if only the code is left.
  static std::string headers_question(const Path& source) { return "headers of " + source.string(); }

  bool is_file(const Path& path);
  bool is_folder(const Path& path);

  // As read_text().
  std::string text(const Path& file, uint64_t bytes_max);

  // As read_unzipped().
  Bytes unzipped(const Path& file, uint64_t bytes_max);
};

}  // namespace slowlight
