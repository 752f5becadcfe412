// A body that waits on this machine, apart from its descriptor. One that came as references is kept so, and
// put together only when its host takes it. It is one buffer of the pool: two cache lines for an
// acknowledgement or a repeated payload.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "base/ids.hpp"
#include "sync/bodies/buffer_pool.hpp"
#include "sync/bodies/dictionary.hpp"

namespace slowlight::bodies {

struct BodyKey {
  using Plain = void;
  uint32_t sequence = 0;
  NicId source = 0, destination = 0;

  uint64_t id() const { return uint64_t{source.number} << 32 | sequence; }
  bool operator==(const BodyKey&) const = default;
};

class StoredBody {
 public:
  // `bytes` of the body, from `at` on, lie in a chunk that outlasts it.
  struct [[gnu::packed]] Copy {
    const char* from;
    uint16_t at, bytes;

    bool operator==(const Copy&) const = default;
  };

  StoredBody() = default;  // none
  explicit operator bool() const { return label_ != nullptr; }

  // The copies are in the body's order, and at most Matches::kMax. All that they leave out is then to be
  // written to literal(), end to end.
  StoredBody(uint16_t bytes, std::span<const Copy> copies);

  static StoredBody of(ByteView body);

  // Stands for a body that is still in its sender's pool. It has no bytes of its own.
  struct Loan {
    uint32_t handle;
    uint16_t bytes;
  };
  static StoredBody of(Loan loan);
  std::optional<Loan> loan() const;

  uint16_t bytes() const { return label_->bytes; }
  size_t copy_count() const { return label_->copy_count; }
  Copy copy(size_t index) const { return copies()[index]; }
  char* literal() const { return reinterpret_cast<char*>(copies() + copy_count()); }

  // For the store.
  const void* address() const { return label_.get(); }
  NicId destination() const { return label_->destination; }
  void set_destination(NicId nic) { label_->destination = nic; }

  // If one copy has all the bytes from `at` on, takes those away and returns where they are. Otherwise null.
  const char* split_off(uint16_t at);

  // Writes all its bytes.
  void assemble(char* out) const;
  Bytes assembled() const;

 private:
  // The copies follow it, and then the literal.
  struct Label {
    NicId destination;
    uint16_t bytes;
    uint8_t copy_count : 7;
    bool is_loan : 1;
    SizeClass size;
  };
  struct Free {
    void operator()(Label* label) const { give_buffer(label, label->size); }
  };

  Copy* copies() const { return reinterpret_cast<Copy*>(label_.get() + 1); }

  std::unique_ptr<Label, Free> label_;
};

}  // namespace slowlight::bodies
