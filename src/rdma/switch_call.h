// What a worker and switch_entry.h agree on. The struct lies in the sandbox's memory.
#pragma once

#include "slowlight_switch.h"

enum {
  SWITCH_HOOK_SETUP,
  SWITCH_HOOK_START,
  SWITCH_HOOK_ROUTE,
  SWITCH_HOOK_ADMIT,
  SWITCH_HOOK_DEPART,
  SWITCH_HOOK_LOST,
  SWITCH_HOOK_RECEIVE,
  SWITCH_HOOK_TIMER,
};

// The calls of slowlight_switch.h that only the worker can answer. All go through switch_ask().
enum {
  SWITCH_ASK_TIMER,
  SWITCH_ASK_HOLD,
  SWITCH_ASK_RELEASE,
  SWITCH_ASK_QUEUE_BYTES,
  SWITCH_ASK_RACK,
  SWITCH_ASK_DISTANCE,
  SWITCH_ASK_PORTS,
  SWITCH_ASK_TO_NEIGHBOUR,
  SWITCH_ASK_TO_RACK,
  SWITCH_ASK_TO_HOST,
};
uint32_t switch_ask(uint32_t what, uint32_t first, int64_t second);

// What the code's `hooks` say.
struct switch_traits {
  uint32_t port_state_bytes, rack_state_bytes, queues;
  uint32_t hooks;  // a bit for each that it has
  uint8_t marks, manages_buffer, tags, reads_head, sends, any_port, unused[2];
};

enum { SWITCH_CHANGED_TAG = 1, SWITCH_CHANGED_PAYLOAD = 2 };

struct switch_call {
  struct switch_traits traits;
  uint32_t subject;  // a port, or a timer's number
  uint32_t answer, changed, queue;
  struct switch_packet packet;
  struct switch_message message;
  uint32_t choice_count, unused;
  uint32_t ports[];  // room for all of them twice: those that `route` is offered, and those that it asks for
};
