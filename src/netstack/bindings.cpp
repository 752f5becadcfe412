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

// A socket of IPv4 comes before one of IPv6. Among equals the latest to bind wins, unless they share
// the port: then each flow draws lots.
[[gnu::noinline]] bool Bindings::outranks(const Binding& first, const Binding& second, Address remote) {
  const auto rank = [&](const Binding& binding) {
    const uint64_t lot = binding.reuse_port ? mix(remote.ip, remote.port, binding.serial) : binding.serial;
    return std::tuple(binding.remote.ip != 0, binding.local.ip != 0, binding.interface != 0,
                      !binding.is_of_ipv6_socket, lot);
  };
  return rank(first) > rank(second);
}

}  // namespace slowlight::netstack
