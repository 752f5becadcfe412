// What programs make on an RDMA device, and the commands that tell the NIC of it (contract/rdma.hpp).
#pragma once

#include <infiniband/verbs.h>

#include "base/addresses.hpp"
#include "base/random.hpp"
#include "contract/rdma_port.hpp"
#include "freestanding/chain_table.hpp"
#include "freestanding/list.hpp"
#include "freestanding/ring.hpp"
#include "freestanding/vector.hpp"
#include "runtime/fd/file.hpp"
#include "runtime/kernel.hpp"
#include "runtime/sched/program_priority.hpp"

namespace slowlight::runtime::verbs {

namespace rdma = contract::rdma;

inline constexpr uint32_t kRequestsMax = 1 << 15;  // of one queue
inline constexpr uint32_t kCompletionsMax = (1 << 22) - 1;
inline constexpr uint32_t kObjectsMax = 1 << 22;  // of a host, so that a number is always free
inline constexpr uint32_t kNumberMax = (1 << 24) - 1;
inline constexpr uint32_t kInlineBytesMax = 1024;
// All hold the same address, so that the index which is usual on a real NIC works.
inline constexpr uint32_t kGids = 4;

inline uint32_t device_count() { return link::port().config.nics; }
inline uint32_t address_of_device(uint32_t device) {
  return nic_address(nic_of(link::port().config.id, device));
}
inline bool has_nic(uint32_t address) { return link::port().config.has(nic_of_address(address)); }
inline uint64_t guid_of_device(uint32_t device) {
  return __builtin_bswap64(uint64_t{2} << 56 | address_of_device(device));
}

// As ibv_mtu counts.
inline uint8_t active_mtu() { return std::bit_width(rdma::path_mtu_for(link::port().config.mtu) / 256); }

bool is_reachable(uint8_t device, uint32_t address);

// 0 or an error, for the path of a connected pair or an address handle.
long check_path(uint8_t device, uint32_t address, uint8_t static_rate);

void write_gid(uint8_t* gid, uint32_t address);
uint32_t address_in_gid(const uint8_t* gid);  // 0 unless it holds one of IPv4

// Lists a command with `more` bytes after it, to be filled in before the next is listed.
template <class Command>
Command& command(uint8_t device, uint32_t more = 0, VirtualTime time = now()) {
  for (;; link::flush()) {
    if (auto* added = rdma::RdmaPort::of(link::port()).add<Command>(time, device, more)) return *added;
  }
}

// A completion channel, or a context's asynchronous events.
class EventChannel final : public File {
 public:
  explicit EventChannel(size_t record_bytes)
      : File(FileKind::kVerbsEvents, O_RDONLY), record_bytes_(record_bytes) {}
  ~EventChannel() override { events_.release(arena()); }

  long read(Buffers& buffers) override;
  uint32_t poll() override { return events_.empty() ? 0 : POLLIN; }

  void add(uint64_t user_handle, uint32_t type);
  uint32_t withdraw(uint64_t user_handle);  // returns how many

 private:
  size_t record_bytes_;
  Ring<ib_uverbs_async_event_desc> events_;
};

struct Object;

// One open of a device.
struct Context : ListNode<> {
  explicit Context(uint8_t device);
  ~Context() { destroy_objects(); }

  void destroy_objects();

  // Revokes all its pairs. True if await_nics() has to follow.
  bool stop();

  template <class T>
  T* find(uint32_t number) const;

  const uint8_t device;
  const uint8_t priority = program_priority();
  AddressSpace* space = current.space;  // null once that is gone
  uint32_t next_number = 0;             // if the program has chosen one
  bool has_connected = false;           // a pair, ever
  bool is_vouched_for = false;          // its program revokes only what is idle, so nothing waits
  FileRef alarms;                       // an EventChannel
  List<Object> objects;                 // the oldest first
};

enum class ObjectKind : uint8_t { kDomain, kRegistration, kRoute, kCompletions, kSharedQueue, kPair, kCount };

// Its number is its handle, and also its key or queue pair number.
struct Object : ListNode<> {
  static void* operator new(size_t size) { return arena().allocate(size); }
  static void operator delete(void* memory, size_t size) { arena().free(memory, size); }

  Object(ObjectKind kind, Context& context);
  virtual ~Object();

  static uint32_t hash_of(uint8_t device, ObjectKind kind, uint32_t number) {
    return (number << 8 | device << 4 | static_cast<uint8_t>(kind)) * 0x9e37'79b9'7f4a'7c15 >> 40;
  }
  uint32_t hash() const { return hash_of(device, kind, number); }

  // Tells the NIC to use it no more. True if accesses to memory may still be on their way.
  virtual bool revoke() { return false; }

  void raise_alarm(uint32_t type);
  // Before it is destroyed: takes back the unread ones, and returns how many the program has to acknowledge.
  uint32_t settle_alarms();

  Context& context;
  Object* chained = nullptr;
  uint64_t user_handle = 0;
  uint32_t number;
  uint32_t users = 0;  // other objects
  uint32_t alarms_raised = 0;
  bool is_going = false;  // a thread waits to destroy it
  const ObjectKind kind;
  const uint8_t device = context.device;
};

template <ObjectKind kOwnKind>
struct ObjectOf : Object {
  static constexpr ObjectKind kKind = kOwnKind;
  explicit ObjectOf(Context& context) : Object(kKind, context) {}
};

// Keeps an object from being destroyed. May be null.
template <class T>
class Use {
 public:
  explicit Use(T* object) : object_(object) {
    if (object_) ++object_->users;
  }
  Use(const Use&) = delete;
  ~Use() {
    if (object_) --object_->users;
  }

  T* operator->() const { return object_; }
  explicit operator bool() const { return object_ != nullptr; }

 private:
  T* object_;
};

using Domain = ObjectOf<ObjectKind::kDomain>;

// The traffic class decides the priority, or else the service level does, or else the program's own.
constexpr uint8_t tos_of(uint8_t traffic_class, uint8_t level, uint8_t programs_priority) {
  return traffic_class > 3 ? traffic_class & ~3 : (level != 0 ? level : programs_priority) << 5;
}

// 0 leaves it to the NIC.
inline uint16_t source_port_for(uint32_t flow_label) {
  return flow_label != 0 ? ibv_flow_label_to_udp_sport(flow_label) : 0;
}

// An address handle. As in Linux, the route gives its hop limit, whatever the program asks for.
struct Route final : ObjectOf<ObjectKind::kRoute> {
  Route(Domain& domain, const ib_uverbs_ah_attr& to)
      : ObjectOf(domain.context),
        domain(&domain),
        address(address_in_gid(to.grh.dgid)),
        source_port(source_port_for(to.grh.flow_label)),
        tos(tos_of(to.grh.traffic_class, to.sl, context.priority)) {}

  Use<Domain> domain;
  uint32_t address;
  uint16_t source_port;
  uint8_t tos;
};

// Of all the host's devices.
struct Objects {
  Object* find(uint8_t device, ObjectKind kind, uint32_t number);
  template <class T>
  T* find(uint8_t device, uint32_t number) {
    return static_cast<T*>(find(device, T::kKind, number));
  }

  // The last that was made or found, by device and kind. The table lies in no cache when a host wakes.
  struct Recent {
    Object* object;
    uint32_t number;
  };
  Recent& recent(uint8_t device, ObjectKind kind) { return recents[device][static_cast<size_t>(kind)]; }

  ChainTable<Object> table;
  List<Context> contexts;
  uint64_t barriers_sent = 0, barriers_passed = 0;
  WaitQueue at_barrier;
  Vector<rdma::PortCounts> port_counts{arena()};  // by device, as last told
  uint32_t count = 0;
  uint32_t epochs = 0;  // of pairs, so that no event of an earlier pair with the same number counts
  int last_numbers[static_cast<size_t>(ObjectKind::kCount)] = {};
  Recent recents[kHostNicsMax][static_cast<size_t>(ObjectKind::kCount)] = {};
};

Objects& objects();

// Blocks until the NICs have obeyed all commands so far, and all that they had accepted by then is in memory.
// Not even a kill ends that.
void await_nics();

template <class T>
T* Context::find(uint32_t number) const {
  T* object = verbs::objects().find<T>(device, number);
  return object && &object->context == this && !object->is_going ? object : nullptr;
}

}  // namespace slowlight::runtime::verbs
