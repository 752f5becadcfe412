// What is private: the files that guests do not get unless `show` names them, and who may read a copy.
#pragma once

#include <sys/types.h>

#include <functional>
#include <span>

#include "base/file.hpp"

namespace slowlight {

// By the usual families of names, with editors' backups of them.
bool has_secret_name(const Path& path);

// Those families, as patterns. Most are plain names.
std::span<const char* const> secret_names();

// Like has_secret_name(), for the names that an argument is enough to show.
bool has_secret_settings_name(const Path& file);

// Whether it is named as a script or a module of one is.
bool has_source_name(const Path& path);

// A file, by its first bytes.
enum class Nature {
  kOther,
  kGone,
  kBinary,  // an ELF file other than a core dump
  kScript,
  kPrivateKey,
  kTextWithKey,  // such as settings, notes or a program's source
  kRecord,       // as Slowlight stores one
  kReport,       // Slowlight's own page
};

// `start` gives up to so many of them.
Nature nature_of(const std::function<Bytes(size_t)>& start);

// For a copy that is made in the folder `place`: nobody may read it who could not read the original, counting
// the folders above each.
mode_t mode_for_copy(const Path& original, const Path& place);

bool is_open_to_all(const Path& file);

// Closes a folder that is to hold what `original` says to those who could not read that. It opens it to
// nobody. Throws InputError.
void close_like(const Path& original, const Path& folder);

// The same, where `mode` says who could.
void close_as(mode_t mode, const Path& original, const Path& folder);

}  // namespace slowlight
