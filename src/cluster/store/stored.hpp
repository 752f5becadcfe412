// How everything durable is stored. A file is written once under a passing name, synced, and renamed into
// place, so that it is whole or absent after a power cut. Records carry a version and a checksum, so that
// later damage is noticed too.
#pragma once

#include <xxhash.h>

#include <memory>
#include <optional>
#include <string>

#include "base/codec.hpp"
#include "cluster/store/disk.hpp"

namespace slowlight {

inline constexpr uint32_t kStoreVersion = 1;

uint64_t checksum(ByteView bytes);

// The same, of bytes that come in pieces.
class RunningChecksum {
 public:
  RunningChecksum() { XXH3_64bits_reset(state_.get()); }
  void add(ByteView bytes) { XXH3_64bits_update(state_.get(), bytes.data(), bytes.size()); }
  uint64_t value() const { return XXH3_64bits_digest(state_.get()); }

 private:
  std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state_{XXH3_createState(), XXH3_freeState};
};

// A file that was written by a Slowlight with another kStoreVersion.
class VersionError : public InputError {
 public:
  using InputError::InputError;
};

Bytes seal(ByteView content);

// Nothing if the record is damaged. Throws VersionError.
std::optional<Bytes> unseal(ByteView record);

// Nothing if it is damaged.
template <class T>
std::optional<T> parse_record(ByteView sealed) try {
  const auto content = unseal(sealed);
  return content ? std::optional(decode<T>(*content)) : std::nullopt;
} catch (const DecodeError&) {
  return std::nullopt;
}

// Nothing if the file is missing or damaged.
template <class T>
std::optional<T> load_record(ReadableDisk& disk, const std::string& name) {
  std::optional<T> record;
  disk.read_accepted(name, [&](ByteView copy) { return (record = parse_record<T>(copy)).has_value(); });
  return record;
}

// A file on its way to the disk. It leaves nothing behind unless it is finished.
class NewFile {
 public:
  // `in_haste` leaves all waiting for the device to finish().
  NewFile(Disk& disk, std::string name, bool in_haste = false);
  NewFile(const NewFile&) = delete;
  ~NewFile();

  void close_to_others() { disk_.make_closed_file(passing_name_); }  // before any append
  void append(ByteView bytes);

  // The file is durable on return. False if there was one of that name already, which stays.
  bool finish();
  // The same, but such a file gives way. A crash leaves one or the other.
  void replace();

  static bool is_unfinished(const std::string& name) { return name.ends_with(".part"); }

 private:
  void write(ByteView bytes);
  void flush();

  Disk& disk_;
  std::string name_;
  std::string passing_name_;
  bool in_haste_;
  Bytes buffer_;
};

bool store_file(Disk& disk, const std::string& name, ByteView bytes);

template <class T>
bool store_record(Disk& disk, const std::string& name, const T& value) {
  return store_file(disk, name, seal(encode(value)));
}

// The same, but a file of that name with other bytes gives way. A crash leaves one or the other.
void mend_file(Disk& disk, const std::string& name, ByteView bytes);

void make_durable_folder(Disk& disk, const std::string& name);

}  // namespace slowlight
