#include "cluster/store/stored.hpp"

#include <random>

#include "base/compress.hpp"

namespace slowlight {
namespace {

constexpr uint32_t kMagic = 0x776f6c53;     // "Slow"
constexpr size_t kExpansionMax = 32 << 10;  // Zstandard needs four bytes for a block of 128 KiB
constexpr size_t kBufferBytes = 512 << 10;

struct Header {
  using Plain = void;
  uint32_t magic = kMagic;
  uint32_t version = kStoreVersion;
  uint64_t checksum = 0;
};

// Covers the version, so that damage to it is not mistaken for another format.
uint64_t checksum_of(uint32_t version, ByteView body) {
  return XXH3_64bits_withSeed(body.data(), body.size(), version);
}

std::string folder_of(const std::string& name) {
  const size_t slash = name.rfind('/');
  return slash == std::string::npos ? "" : name.substr(0, slash);
}

// Workers that share a folder may write one file at the same time.
uint64_t unique_number() {
  thread_local std::mt19937_64 generator(uint64_t{std::random_device{}()} << 32 | std::random_device{}());
  return generator();
}

}  // namespace

uint64_t checksum(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

Bytes seal(ByteView content) {
  Bytes record = compress_in_parts(content, encode(Header{}));
  const Header header{.checksum = checksum_of(kStoreVersion, ByteView(record).substr(sizeof(Header)))};
  record.replace(0, sizeof header, encode(header));
  return record;
}

std::optional<Bytes> unseal(ByteView record) {
  if (record.size() < sizeof(Header)) return std::nullopt;
  const auto header = decode<Header>(record.substr(0, sizeof(Header)));
  const ByteView body = record.substr(sizeof(Header));
  if (header.magic != kMagic || header.checksum != checksum_of(header.version, body)) return std::nullopt;
  if (header.version != kStoreVersion) {
    throw VersionError(
        "the run was stored in format {}, and this slowlight reads format {}. Use the one that "
        "started the run.",
        header.version, kStoreVersion);
  }
  try {
    return decompress(body, body.size() * kExpansionMax);
  } catch (const Error&) {
    return std::nullopt;
  }
}

NewFile::NewFile(Disk& disk, std::string name, bool in_haste)
    : disk_(disk),
      name_(std::move(name)),
      passing_name_(fmt::format("{}.{:x}.part", name_, unique_number())),
      in_haste_(in_haste) {}

NewFile::~NewFile() {
  try {
    if (!passing_name_.empty()) disk_.remove(passing_name_);
  } catch (const std::exception&) {  // The error that brought us here is the one to report.
  }
}

void NewFile::append(ByteView bytes) {
  if (buffer_.size() + bytes.size() < kBufferBytes) {
    buffer_ += bytes;
    return;
  }
  flush();
  write(bytes);
}

void NewFile::write(ByteView bytes) {
  in_haste_ ? disk_.append_in_haste(passing_name_, bytes) : disk_.append(passing_name_, bytes);
}

void NewFile::flush() {
  write(buffer_);
  buffer_.clear();
}

bool NewFile::finish() {
  flush();
  disk_.sync(passing_name_);
  const bool placed = disk_.rename(passing_name_, name_);
  if (placed) passing_name_.clear();
  disk_.sync(folder_of(name_));
  return placed;
}

void NewFile::replace() {
  flush();
  disk_.sync(passing_name_);
  disk_.rename_over(passing_name_, name_);
  passing_name_.clear();
  disk_.sync(folder_of(name_));
}

bool store_file(Disk& disk, const std::string& name, ByteView bytes) {
  NewFile file(disk, name);
  file.append(bytes);
  return file.finish();
}

void mend_file(Disk& disk, const std::string& name, ByteView bytes) {
  NewFile file(disk, name);
  file.append(bytes);
  if (!file.finish() && disk.read_or_none(name) != bytes) file.replace();
}

void make_durable_folder(Disk& disk, const std::string& name) {
  disk.make_folder(name);
  disk.sync(folder_of(name));
}

}  // namespace slowlight
