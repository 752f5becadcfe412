// The one way into a researcher's switch. It is compiled behind that file.
#pragma once

#include "sandbox_support.h"
#include "switch_call.h"

static const struct switch_device* switch_asked_device;
static struct switch_call* switch_asked;
static uint32_t switch_asked_hook;

static void switch_describe(const struct switch_hooks* h, struct switch_traits* traits) {
  *traits = (struct switch_traits){h->port_state_bytes, h->rack_state_bytes, h->queues};
  traits->hooks = !!h->route << SWITCH_HOOK_ROUTE | !!h->admit << SWITCH_HOOK_ADMIT |
                  !!h->depart << SWITCH_HOOK_DEPART | !!h->lost << SWITCH_HOOK_LOST |
                  !!h->receive << SWITCH_HOOK_RECEIVE | !!h->timer << SWITCH_HOOK_TIMER;
  traits->marks = !!h->marks;
  traits->manages_buffer = !!h->manages_buffer;
  traits->tags = !!h->tags;
#ifdef SWITCH_USES_HEAD
  traits->reads_head = 1;
#else
  traits->reads_head = !!h->reads_head;
#endif
  traits->sends = !!h->sends;
  traits->any_port = !!h->any_port;
}

void nic_call_hook(uint32_t hook, const struct switch_device* d, struct switch_call* c) {
  const struct switch_hooks* h = &hooks;  // your file must define this
  switch_asked_device = d;
  switch_asked = c;
  switch_asked_hook = hook;
  if (hook == SWITCH_HOOK_SETUP) nic_seed_draws(d->seed), nic_construct(), switch_describe(h, &c->traits);
  if (hook == SWITCH_HOOK_START && h->start) h->start(d);
  if (hook == SWITCH_HOOK_ROUTE && h->route) c->answer = h->route(d, &c->packet, c->ports, c->choice_count);
  if (hook == SWITCH_HOOK_ADMIT && h->admit) c->answer = h->admit(d, &c->packet, c->subject);
  if (hook == SWITCH_HOOK_DEPART && h->depart) c->answer = h->depart(d, &c->packet, c->subject);
  if (hook == SWITCH_HOOK_LOST && h->lost) h->lost(d, &c->packet, c->subject);
  if (hook == SWITCH_HOOK_RECEIVE && h->receive) h->receive(d, &c->packet);
  if (hook == SWITCH_HOOK_TIMER && h->timer) h->timer(d, c->subject);
}

// The ports' states follow the ports, and the racks' follow those.
void* switch_port_state(const struct switch_device* d, uint32_t port) {
  if (d->port_state_bytes == 0 || port >= d->port_count)
    return nic_fail("switch_port_state needs `.port_state_bytes`, and a port that the switch has"), NULL;
  return (char*)&d->ports[d->port_count] + port * d->port_state_bytes;
}

void* switch_rack_state(const struct switch_device* d, uint32_t rack) {
  if (d->rack_state_bytes == 0 || rack >= d->racks)
    return nic_fail("switch_rack_state needs `.rack_state_bytes`, and a rack that the network has"), NULL;
  return (char*)&d->ports[d->port_count] + d->port_count * d->port_state_bytes + rack * d->rack_state_bytes;
}

static int switch_has_packet(void) {
  return switch_asked_hook >= SWITCH_HOOK_ROUTE && switch_asked_hook <= SWITCH_HOOK_RECEIVE;
}

void switch_set_tag(uint32_t word, uint64_t value) {
  if (!hooks.tags || !switch_has_packet() || word >= SWITCH_TAG_WORDS)
    return nic_fail("switch_set_tag needs `.tags = 1`, a hook with a packet, and a word that a tag has");
  switch_asked->packet.tag[word] = value;
  switch_asked->changed |= SWITCH_CHANGED_TAG;
}

void switch_write_payload(uint32_t offset, const void* bytes, uint32_t count) {
  struct switch_packet* packet = &switch_asked->packet;
  if (!hooks.reads_head || !switch_has_packet() || (uint64_t)offset + count > packet->payload_bytes)
    return nic_fail("switch_write_payload needs `.reads_head = 1`, and must stay within `payload_bytes`");
  __builtin_memmove(packet->head + packet->payload_at + offset, bytes, count);
  switch_asked->changed |= SWITCH_CHANGED_PAYLOAD;
}

void switch_enqueue_in(uint32_t queue) {
  if (switch_asked_hook != SWITCH_HOOK_ADMIT) return nic_fail("switch_enqueue_in is for `admit`");
  switch_asked->queue = queue;
}

void switch_set_timer(uint32_t number, int64_t at) { switch_ask(SWITCH_ASK_TIMER, number, at); }
void switch_hold(uint32_t port, uint32_t queue) { switch_ask(SWITCH_ASK_HOLD, port, queue); }
void switch_release(uint32_t port, uint32_t queue) { switch_ask(SWITCH_ASK_RELEASE, port, queue); }
uint32_t switch_queue_bytes(uint32_t port, uint32_t queue) {
  return switch_ask(SWITCH_ASK_QUEUE_BYTES, port, queue);
}
uint32_t switch_rack_of(uint32_t host, uint32_t nic) { return switch_ask(SWITCH_ASK_RACK, host, nic); }
uint32_t switch_distance(uint32_t port, uint32_t rack) { return switch_ask(SWITCH_ASK_DISTANCE, port, rack); }
uint32_t switch_ports_toward(uint32_t rack, const uint32_t** ports) {
  *ports = switch_asked->ports + switch_asked_device->port_count;
  return switch_ask(SWITCH_ASK_PORTS, rack, 0);
}

static void switch_send(uint32_t how, uint32_t to, uint32_t port, const struct switch_message* message) {
  switch_asked->message = *message;
  switch_ask(how, to, port);
}
void switch_send_to_neighbour(uint32_t port, const struct switch_message* message) {
  switch_send(SWITCH_ASK_TO_NEIGHBOUR, 0, port, message);
}
void switch_send_to_rack(uint32_t rack, uint32_t port, const struct switch_message* message) {
  switch_send(SWITCH_ASK_TO_RACK, rack, port, message);
}
void switch_send_to_host(uint32_t host, uint32_t port, const struct switch_message* message) {
  switch_send(SWITCH_ASK_TO_HOST, host, port, message);
}
