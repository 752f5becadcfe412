#include "fabric/mptcp_mapping.hpp"

#include <openssl/sha.h>

namespace slowlight {
namespace {

constexpr uint8_t kEnd = 0, kPadding = 1, kMptcp = 30;
constexpr uint8_t kCapable = 0, kDataSignal = 2;                                     // subtypes
constexpr uint8_t kHasAck = 1, kAckIsLong = 2, kHasMapping = 4, kMappingIsLong = 8;  // a signal's flags

uint64_t number_in(ByteView bytes) {
  uint64_t number = 0;
  for (const char byte : bytes) number = number << 8 | static_cast<uint8_t>(byte);
  return number;
}

// Linux always writes the long form.
MptcpMapping in_option(ByteView option) {
  const uint8_t subtype = static_cast<uint8_t>(option[2]) >> 4, flags = option[3];
  if (subtype == kCapable &&
      option.size() >= 22) {  // the first data, whose number follows from the sender's key
    char hash[SHA256_DIGEST_LENGTH];
    SHA256(reinterpret_cast<const uint8_t*>(&option[4]), 8, reinterpret_cast<uint8_t*>(hash));
    return {number_in({std::end(hash) - 8, 8}) + 1, 1};
  }
  const size_t at = 4 + ((flags & kHasAck) == 0 ? 0 : (flags & kAckIsLong) != 0 ? 8 : 4);
  if (subtype != kDataSignal || (~flags & (kHasMapping | kMappingIsLong)) != 0 || option.size() < at + 12)
    return {};
  return {number_in(option.substr(at, 8)), number_in(option.substr(at + 8, 4))};
}

}  // namespace

MptcpMapping MptcpMapping::in(ByteView options) {
  while (options.size() >= 2 && options[0] != kEnd) {
    const size_t bytes = options[0] == kPadding ? 1 : static_cast<uint8_t>(options[1]);
    if (bytes == 0 || bytes > options.size()) break;
    if (options[0] == kMptcp && bytes >= 4) {
      if (const MptcpMapping mapping = in_option(options.substr(0, bytes)); mapping.data_sequence != 0)
        return mapping;
    }
    options.remove_prefix(bytes);
  }
  return {};
}

}  // namespace slowlight
