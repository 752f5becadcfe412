#include "runtime/verbs/objects.hpp"

#include <csignal>
#include <cstring>

#include "contract/headers.hpp"
#include "runtime/cyclic_id.hpp"
#include "runtime/signal/signals.hpp"

namespace slowlight::runtime::verbs {
namespace {

constexpr uint8_t kMappedPrefix[12] = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};
// Far from the numbers that the bundled player chooses, so that any program can run beside it: those count
// its flows from 3, or have the top bit set.
constexpr int kFirstNumber = 0x7f'0000;

// By ibv_rate. The first is for no limit, and the second is no rate.
constexpr uint32_t kStaticMegabits[] = {0,       0,       2'500,   10'000,   30'000,  5'000,  20'000,
                                        40'000,  60'000,  80'000,  120'000,  14'000,  56'000, 112'000,
                                        168'000, 25'000,  100'000, 200'000,  300'000, 28'000, 50'000,
                                        400'000, 600'000, 800'000, 1'200'000};

bool is_own(uint32_t address) { return host_of(nic_of_address(address)) == link::port().config.id; }

}  // namespace

bool is_reachable(uint8_t device, uint32_t address) {
  return has_nic(address) &&
         (is_own(address) || link::port().config.has_route(device, index_of(nic_of_address(address))));
}

long check_path(uint8_t device, uint32_t address, uint8_t static_rate) {
  if (static_rate == 1 || static_rate >= std::size(kStaticMegabits)) return -EINVAL;
  if (!is_reachable(device, address)) return -ENETUNREACH;
  const HostConfig& config = link::port().config;
  const Rate rate = is_own(address) ? config.net.internal_rate : config.link_rates[device];
  if (static_rate == IBV_RATE_MAX || kStaticMegabits[static_rate] * 1'000'000UL >= rate.bits_per_second)
    return 0;
  note_unsupported("RDMA: a static_rate below the NIC's");
  return -EOPNOTSUPP;
}

void write_gid(uint8_t* gid, uint32_t address) {
  memcpy(gid, kMappedPrefix, sizeof kMappedPrefix);
  header_at<Be32>(gid + sizeof kMappedPrefix) = address;
}

uint32_t address_in_gid(const uint8_t* gid) {
  if (memcmp(gid, kMappedPrefix, sizeof kMappedPrefix) != 0) return 0;
  return header_at<Be32>(gid + sizeof kMappedPrefix);
}

long EventChannel::read(Buffers& buffers) {
  if (buffers.left() < record_bytes_) return -EINVAL;
  while (events_.empty()) {
    if (const long error = await_unless_nonblocking(POLLIN)) return error;
  }
  const ib_uverbs_async_event_desc event = events_.pop_front();
  return buffers.put(&event, record_bytes_) ? static_cast<long>(record_bytes_) : -EFAULT;
}

void EventChannel::add(uint64_t user_handle, uint32_t type) {
  events_.push_back(arena(), {user_handle, type});
  notify(POLLIN);
  signal_owner(*this, POLL_IN);
}

uint32_t EventChannel::withdraw(uint64_t user_handle) {
  const uint32_t before = events_.size();
  for (uint32_t index = before; index-- > 0;) {
    if (events_[index].element == user_handle) events_.erase(index);
  }
  return before - events_.size();
}

Context::Context(uint8_t device) : device(device) { verbs::objects().contexts.push_back(*this); }

// An object uses only older ones.
void Context::destroy_objects() {
  while (Object* newest = objects.back()) {
    newest->unlink();
    delete newest;
  }
}

bool Context::stop() {
  if (is_vouched_for) return false;
  bool was_in_use = false;
  for (Object& object : objects) was_in_use |= object.kind == ObjectKind::kPair && object.revoke();
  return was_in_use;
}

// One list has the commands of all NICs, and one their events, so any of them can answer.
void await_nics() {
  Objects& all = objects();
  Thread& self = this_thread();
  const DeferredSignals deferred;
  command<rdma::Barrier>(0);
  bool is_killed = false;
  for (const uint64_t own = ++all.barriers_sent; all.barriers_passed < own && !this_host().is_dying;
       wait(all.at_barrier))
    is_killed |= std::exchange(self.killed, false);
  if (is_killed) self.killed = self.attention = true;
}

Object::Object(ObjectKind kind, Context& context)
    : context(context), number(std::exchange(context.next_number, 0)), kind(kind) {
  Objects& all = objects();
  if (number == 0) {
    int& last = all.last_numbers[static_cast<size_t>(kind)];
    number = last = next_cyclic_id(std::max(last, kFirstNumber - 1), kFirstNumber, kNumberMax - 1,
                                   [&](int next) { return all.find(context.device, kind, next) != nullptr; });
  }
  ++all.count;
  all.table.insert(arena(), *this);
  all.recent(device, kind) = {this, number};
  context.objects.push_back(*this);
}

Object::~Object() {
  --objects().count;
  objects().table.remove(*this);
  if (Objects::Recent& recent = objects().recent(device, kind); recent.object == this) recent = {};
}

void Object::raise_alarm(uint32_t type) {
  ++alarms_raised;
  static_cast<EventChannel&>(*context.alarms).add(user_handle, type);
}

uint32_t Object::settle_alarms() {
  if (alarms_raised != 0) alarms_raised -= static_cast<EventChannel&>(*context.alarms).withdraw(user_handle);
  return alarms_raised;
}

Object* Objects::find(uint8_t device, ObjectKind kind, uint32_t number) {
  Recent& last = recent(device, kind);
  if (last.number == number) return last.object;
  Object* object = table.chain(Object::hash_of(device, kind, number));
  while (object && (object->number != number || object->kind != kind || object->device != device))
    object = object->chained;
  if (object) last = {object, number};
  return object;
}

}  // namespace slowlight::runtime::verbs
