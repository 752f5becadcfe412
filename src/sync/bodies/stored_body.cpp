#include "sync/bodies/stored_body.hpp"

#include <algorithm>
#include <cstring>

namespace slowlight::bodies {

StoredBody::StoredBody(uint16_t bytes, std::span<const Copy> copies) {
  static_assert(sizeof(Label) + Matches::kMax * sizeof(Copy) + UINT16_MAX <= kBufferBytesMax);
  size_t literal_bytes = bytes;
  for (const Copy& copy : copies) literal_bytes -= copy.bytes;
  const SizeClass size = class_for(sizeof(Label) + copies.size_bytes() + literal_bytes);
  label_.reset(new (take_buffer(size)) Label{0, bytes, static_cast<uint8_t>(copies.size()), false, size});
  for (Copy* place = this->copies(); const Copy& copy : copies)
    new (place++) Copy{copy.from, copy.at, copy.bytes};
}

StoredBody StoredBody::of(ByteView body) {
  StoredBody stored(body.size(), {});
  body.copy(stored.literal(), body.size());
  return stored;
}

StoredBody StoredBody::of(Loan loan) {
  StoredBody stored(sizeof loan, {});
  stored.label_->is_loan = true;
  std::memcpy(stored.literal(), &loan, sizeof loan);
  return stored;
}

std::optional<StoredBody::Loan> StoredBody::loan() const {
  if (!label_->is_loan) return std::nullopt;
  Loan loan{};
  std::memcpy(&loan, literal(), sizeof loan);
  return loan;
}

const char* StoredBody::split_off(uint16_t at) {
  if (copy_count() == 0 || bytes() <= at) return nullptr;
  Copy& last = copies()[copy_count() - 1];
  if (last.at > at || last.at + last.bytes != bytes()) return nullptr;
  last.bytes = at - last.at;
  label_->bytes = at;
  return last.from + last.bytes;
}

void StoredBody::assemble(char* out) const {
  const char* rest = literal();
  size_t at = 0;
  for (size_t i = 0; i < copy_count(); ++i) {
    const Copy next = copy(i);
    std::copy_n(rest, next.at - at, out + at);
    std::memcpy(out + next.at, next.from, next.bytes);
    rest += next.at - at;
    at = next.at + next.bytes;
  }
  std::copy_n(rest, bytes() - at, out + at);
}

Bytes StoredBody::assembled() const {
  Bytes whole(bytes(), '\0');
  assemble(whole.data());
  return whole;
}

}  // namespace slowlight::bodies
