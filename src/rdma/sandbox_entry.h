// The one way into a researcher's transport. It is compiled behind that file.
#pragma once

#include "sandbox_support.h"

// `hook` counts as the fields of nic_transport do.
void nic_call_hook(uint32_t hook, struct nic_device* d, struct nic_connection* c) {
  const struct nic_transport* t = &transport;  // your file must define this, or include slowlight_law.h
  if (hook == 0) nic_seed_draws(d->seed);
  if (hook == 0) nic_construct();
  if (hook == 0 && t->setup) t->setup(d);
#ifdef LAW_HAS_HOOKS  // the NIC stands in only for the law's own
  if (hook == 0 && (t->posted != law_plan || t->transmit != law_transmit || t->receive != law_receive ||
                    t->timer != law_timer || t->device_timer))
    d->is_law = false;
#endif
  if (hook == 1 && t->start) t->start(d);
  if (hook == 2 && t->device_timer) t->device_timer(d);
  if (hook == 3 && t->open) t->open(d, c);
  if (hook == 4 && t->close) t->close(d, c);
  if (hook == 5 && t->posted) t->posted(d, c);
  if (hook == 6 && t->transmit) t->transmit(d, c);
  if (hook == 7 && t->receive) t->receive(d, c);
  if (hook == 8 && t->timer) t->timer(d, c);
}
