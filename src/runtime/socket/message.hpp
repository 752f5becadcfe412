// What the socket calls pass to a socket: addresses, control messages and option values.
// Each type hides one of Linux's conventions for lengths, truncation and guest memory.
#pragma once

#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <cstdint>
#include <cstring>
#include <string_view>

#include "runtime/fd/buffers.hpp"
#include "runtime/guest_memory.hpp"

namespace slowlight::runtime {

// A sockaddr of any family, in the runtime's memory. Only the first `bytes` are ever written or read.
struct SocketAddress {
  int family() const { return bytes >= sizeof(sa_family_t) ? storage.ss_family : -1; }

  template <class T>
  T as() const {
    T address{};
    bytes >= sizeof address ? std::memcpy(&address, &storage, sizeof address)
                            : std::memcpy(&address, &storage, bytes);
    return address;
  }

  template <class T>
  void set(const T& address, uint32_t address_bytes = sizeof(T)) {
    std::memcpy(&storage, &address, address_bytes);
    bytes = address_bytes;
  }

  // Returns 0, -EINVAL or -EFAULT.
  long read_from(GuestPtr<const void> guest, int guest_bytes) {
    if (static_cast<uint32_t>(guest_bytes) > sizeof storage) return -EINVAL;
    bytes = guest_bytes;
    return with_size(bytes, [&](size_t count) { return copy_from_guest(&storage, guest, count); });
  }

  // Writes what fits in the guest's `*room`, and sets that to the whole length.
  long write_to(GuestPtr<void> guest, GuestPtr<socklen_t> guest_room) const {
    socklen_t room = 0;
    if (!read_guest(room, guest_room)) return -EFAULT;
    if (const long error = write_to(guest, static_cast<int>(room))) return error;
    return write_guest(guest_room, bytes) ? 0 : -EFAULT;
  }
  long write_to(GuestPtr<void> guest, int room) const {
    if (room < 0) return -EINVAL;
    return with_size(std::min<uint32_t>(room, bytes),
                     [&](size_t count) { return copy_to_guest(guest, &storage, count); });
  }

  uint32_t bytes = 0;
  sockaddr_storage storage;

 private:
  // The size of an IPv4 address is a case of its own, because a constant size is much cheaper to check and
  // copy.
  static long with_size(uint32_t count, auto copy) {
    if (count == sizeof(sockaddr)) [[likely]]
      return copy(sizeof(sockaddr)) ? 0 : -EFAULT;
    return copy(count) ? 0 : -EFAULT;
  }
};

// The control messages of a send. They lie in the guest's memory, where other threads may change them, so a
// socket reads them all before it first waits.
class ControlReader {
 public:
  struct Item {
    int level;
    int type;
    std::string_view data;

    // What only Unix sockets carry. The others pass over it.
    bool is_for_unix() const {
      return level == SOL_SOCKET && (type == SCM_RIGHTS || type == SCM_CREDENTIALS);
    }

    // False if the data is not exactly a T.
    template <class T>
    bool read(T& value) const {
      if (data.size() != sizeof value) return false;
      std::memcpy(&value, data.data(), sizeof value);
      return true;
    }
  };

  ControlReader() = default;
  ControlReader(const void* readable, size_t bytes) : rest_(static_cast<const char*>(readable), bytes) {}

  bool empty() const { return rest_.size() < sizeof(cmsghdr); }

  // Takes the next message. False means EINVAL.
  bool next(Item& item);

  // Lists a message of SOL_SOCKET or SOL_IP as unsupported, and gives Linux's error.
  static long refuse(const Item& item);

 private:
  std::string_view rest_;
};

// The control messages of a receive. What does not fit is cut off, and the call reports MSG_CTRUNC.
class ControlWriter {
 public:
  ControlWriter() = default;
  ControlWriter(GuestPtr<void> guest, size_t bytes) : guest_(guest), room_(guest ? bytes : 0) {}

  void put(int level, int type, const void* data, size_t bytes) {
    size_t fitting = bytes;
    char* to = open(level, type, fitting);
    if (!to) return;
    // Apart, so that the usual case copies a constant size.
    fitting == bytes ? std::memcpy(to, data, bytes) : std::memcpy(to, data, fitting);
  }

  template <class T>
  void put(int level, int type, const T& value) {
    put(level, type, &value, sizeof value);
  }

  size_t used() const { return used_; }
  size_t data_room() const { return room_ > sizeof(cmsghdr) ? room_ - sizeof(cmsghdr) : 0; }

  bool truncated = false;

 private:
  // Writes a header, cuts `bytes` to what fits, and says where they go; null if nowhere.
  char* open(int level, int type, size_t& bytes);

  GuestPtr<void> guest_;
  size_t room_ = 0;
  size_t used_ = 0;
};

struct Outgoing {
  Buffers& data;
  int flags = 0;                      // MSG_*; MSG_DONTWAIT is set if the socket is nonblocking
  const SocketAddress* to = nullptr;  // null if the call names none
  ControlReader control;
  bool follows_at_once = false;  // the last send, in the same call, with the guest's memory as it was then
};

struct Incoming {
  // As an aggregate it would first be zeroed by a string instruction, which is slow to start.
  explicit Incoming(Buffers& data, int flags = 0, SocketAddress* from = nullptr, ControlWriter control = {})
      : data(data), flags(flags), from(from), control(control) {}

  // Both copy what fits of a datagram's next `count` bytes. They return 0 or -EFAULT.
  long put(const uint8_t* bytes, size_t count) { return put({bytes, count}, nullptr, count); }
  long put(std::span<const uint8_t> head, const uint8_t* rest, size_t count) {
    if (count > data.left()) [[unlikely]] {
      result_flags |= MSG_TRUNC;
      count = data.left();
    }
    return data.put(head, rest, count) ? 0 : -EFAULT;
  }

  Buffers& data;
  int flags;            // as in Outgoing
  SocketAddress* from;  // null if the call does not ask
  ControlWriter control;
  int result_flags = 0;  // MSG_TRUNC and the like, for msg_flags
};

// The value of a setsockopt: the guest's own memory, checked.
struct OptionValue {
  // False means EINVAL.
  template <class T>
  bool read(T& value) const {
    if (bytes.size() < sizeof value) return false;
    std::memcpy(&value, bytes.data(), sizeof value);
    return true;
  }

  // As far as the first NUL.
  std::string_view text() const { return {bytes.data(), std::min(bytes.find('\0'), bytes.size())}; }

  std::string_view bytes;
};

// The answer to a getsockopt, cut to the room that the guest gave. Both return 0 or -EFAULT.
struct OptionReply {
  long put(const void* value, size_t value_bytes) {
    if (value_bytes < bytes) bytes = value_bytes;
    return copy_to_guest(guest, value, bytes) ? 0 : -EFAULT;
  }

  template <class T>
  long put(const T& value) {
    return put(&value, sizeof value);
  }

  GuestPtr<void> guest;
  uint32_t bytes;  // the room, and then the answer's length
};

}  // namespace slowlight::runtime
