#include "netstack/bindings.hpp"

#include <tuple>

namespace slowlight::netstack {
namespace {

template <class T>
bool has_port(const ChainTable<T>& table, uint16_t port) {
  for (const T* user = table.chain(port); user; user = user->chained)
    if (user->local.port == port) return true;
  return false;
}

// Whether `other`, a Binding or a PortHold, keeps a socket from `local`.
bool excludes(const auto& other, bool other_listens, const Sharing& wish, Address local) {
  if (other.local.port != local.port) return false;
  if (wish.interface != 0 && other.interface != 0 && wish.interface != other.interface) return false;
  const uint32_t own = local.ip, others = other.local.ip;
  const bool overlap = own != 0      ? (others != 0 ? own == others : other.takes_family_of(own))
                       : others != 0 ? wish.takes_family_of(others)
                                     : (wish.ipv6 && other.ipv6) || (!wish.ipv6_only && !other.ipv6_only);
  if (!overlap) return false;
  if (wish.reuse_port && other.reuse_port) return false;
  return !wish.reuse_address || !other.reuse_address || other_listens;
}

auto score_of(const Binding& binding) {
  return std::tuple(binding.remote.ip != 0, binding.local.ip != 0, binding.interface != 0,
                    !binding.is_of_ipv6_socket);
}

// Linux looks at the latest first, but puts a socket of IPv6 that shares its port at the end.
auto place_of(const Binding& binding) {
  const auto serial = static_cast<int64_t>(binding.serial);
  return std::tuple(binding.remote.ip == 0, binding.local.ip == 0,
                    binding.is_of_ipv6_socket && binding.reuse_port ? serial : -serial);
}

bool are_of_one_group(const Binding& one, const Binding& other) {
  return one.reuse_port && other.reuse_port && one.receiving && other.receiving && one.local == other.local &&
         one.interface == other.interface && one.is_of_ipv6_socket == other.is_of_ipv6_socket &&
         one.ipv6_only == other.ipv6_only;
}

}  // namespace

int Bindings::bind(Ip& ip, Binding& binding, Address local) {
  if (local.port == 0)
    local.port =
        choose_port(ip.random(), [&](uint16_t port) { return !in_use(port) && !has_port(holds_, port); });
  if (local.port == 0 || conflicts(binding, local)) return -EADDRINUSE;
  binding.local = local;
  binding.serial = ++serials_;
  table_.insert(ip.arena(), binding);
  return 0;
}

void Bindings::unbind(Binding& binding) {
  if (!binding.bound()) return;
  table_.remove(binding);
  binding.serial = 0;
  binding.local.port = 0;
}

void Bindings::begin_listening(Binding& binding) {
  if (!std::exchange(binding.receiving, true)) binding.serial = ++serials_;
}

PortHold* Bindings::hold(Arena& arena, Address local, const Sharing& sharing) {
  PortHold* hold = holds_.chain(local.port);
  while (hold && (hold->local != local || sharing != *hold)) hold = hold->chained;
  if (!hold) {
    hold = arena.create<PortHold>(PortHold{sharing, nullptr, local});
    holds_.insert(arena, *hold);
  }
  ++hold->count;
  return hold;
}

void Bindings::release(Arena& arena, PortHold* hold) {
  if (--hold->count != 0) return;
  holds_.remove(*hold);
  arena.destroy(hold);
}

bool Bindings::conflicts(const Binding& binding, Address local) const {
  for (const Binding* other = table_.chain(local.port); other; other = other->chained)
    if (other != &binding && excludes(*other, listeners_ && other->receiving, binding, local)) return true;
  for (const PortHold* hold = holds_.chain(local.port); hold; hold = hold->chained)
    if (excludes(*hold, false, binding, local)) return true;
  return false;
}

bool Bindings::in_use(uint16_t port) const { return has_port(table_, port); }

Binding* Bindings::first_above(const Binding* best, Address local, Address remote) const {
  Binding* first = nullptr;
  for (Binding* binding = table_.chain(local.port); binding; binding = binding->chained) {
    if (matches(*binding, local, remote) && (!best || score_of(*binding) > score_of(*best)) &&
        (!first || place_of(*binding) < place_of(*first)))
      first = binding;
  }
  return first;
}

// Linux looks for the highest score, but stops at a group that shares the port, unless one of those is
// connected. In a group each flow draws lots.
[[gnu::noinline]] Binding* Bindings::choose(Address local, Address remote) const {
  const auto lot = [&](const Binding& binding) { return mix(remote.ip, remote.port, binding.serial); };
  Binding* best = nullptr;
  while (Binding* better = first_above(best, local, remote)) {
    best = better;
    if (!better->reuse_port || better->remote.ip != 0) continue;
    bool has_connected = false;
    for (Binding* member = table_.chain(local.port); member; member = member->chained) {
      if (!are_of_one_group(*member, *better)) continue;
      has_connected |= member->remote.ip != 0;
      if (member->remote.ip == 0 && lot(*member) > lot(*best)) best = member;
    }
    if (!has_connected) break;
  }
  return best;
}

}  // namespace slowlight::netstack
