// The binary form of messages and stored records: cereal archives over memory, little-endian, in which no
// claimed length is believed beyond the bytes that remain.
//
// A struct lists its fields:         void serialize(auto& archive) { archive(a, b, c); }
// A record without padding may say:  using Plain = void;   and is then copied as it lies in memory.
#pragma once

#include <cereal/cereal.hpp>
#include <cereal/types/array.hpp>
#include <cereal/types/chrono.hpp>
#include <cereal/types/map.hpp>
#include <cereal/types/optional.hpp>
#include <cereal/types/string.hpp>
#include <cereal/types/utility.hpp>
#include <cereal/types/vector.hpp>
#include <type_traits>

#include "base/bytes.hpp"
#include "base/error.hpp"

namespace slowlight {

// The bytes are not an encoding of the expected type.
class DecodeError : public Error {
 public:
  using Error::Error;
};

class Encoder : public cereal::OutputArchive<Encoder, cereal::AllowEmptyClassElision> {
 public:
  explicit Encoder(Bytes& out) : OutputArchive(this), out_(out) {}
  void write(const void* data, size_t size) {
    // A long block would fit exactly, and be copied again for the next field. Unused room takes no pages.
    constexpr size_t kLongBytes = 1 << 20;
    if (size >= kLongBytes && out_.size() + size > out_.capacity()) out_.reserve(2 * (out_.size() + size));
    out_.append(static_cast<const char*>(data), size);
  }

 private:
  Bytes& out_;
};

class Decoder : public cereal::InputArchive<Decoder, cereal::AllowEmptyClassElision> {
 public:
  explicit Decoder(ByteView in) : InputArchive(this), in_(in) {}
  size_t remaining() const { return in_.size(); }
  void require(size_t size) const {
    if (size > in_.size()) throw DecodeError("a record ends early");
  }
  void read(void* data, size_t size) {
    require(size);
    in_.remove_prefix(in_.copy(static_cast<char*>(data), size));
  }

 private:
  ByteView in_;
};

template <class T>
concept CopiedAsBytes = std::is_arithmetic_v<T> ||
    (std::has_unique_object_representations_v<T>&& requires { typename T::Plain; });

template <CopiedAsBytes T>
void save(Encoder& encoder, const T& value) {
  encoder.write(&value, sizeof value);
}

template <CopiedAsBytes T>
void load(Decoder& decoder, T& value) {
  if constexpr (std::is_same_v<T, bool>) {
    uint8_t byte = 0;
    decoder.read(&byte, 1);
    value = byte != 0;
  } else {
    decoder.read(&value, sizeof value);
  }
}

template <class T>
void serialize(Encoder& encoder, cereal::BinaryData<T>& block) {
  encoder.write(block.data, block.size);
}

template <class T>
void serialize(Decoder& decoder, cereal::BinaryData<T>& block) {
  decoder.read(block.data, block.size);
}

template <class T>
void serialize(Encoder& encoder, cereal::SizeTag<T>& tag) {
  encoder(tag.size);
}

template <class T>
void serialize(Decoder& decoder, cereal::SizeTag<T>& tag) {
  decoder(tag.size);
  decoder.require(tag.size);  // every element takes a byte at least
}

template <class T>
void serialize(Encoder& encoder, cereal::NameValuePair<T>& pair) {
  encoder(pair.value);
}

template <class T>
void serialize(Decoder& decoder, cereal::NameValuePair<T>& pair) {
  decoder(pair.value);
}

template <class T>
Bytes encode(const T& value) {
  Bytes bytes;
  Encoder{bytes}(value);
  return bytes;
}

// Throws DecodeError unless `bytes` hold exactly one T.
template <class T>
T decode(ByteView bytes) {
  T value{};
  Decoder decoder(bytes);
  decoder(value);
  if (decoder.remaining() != 0) throw DecodeError("a record has {} bytes too many", decoder.remaining());
  return value;
}

}  // namespace slowlight

CEREAL_SETUP_ARCHIVE_TRAITS(slowlight::Decoder, slowlight::Encoder)
