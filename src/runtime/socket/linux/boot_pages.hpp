// The pages that a kernel fills as it boots. Most are never touched again: tables of idle queues, the nodes
// of /sys, protocols that nobody uses. So after the boot all are packed and protected, and each comes back
// when it faults. Nothing has to know which are needed. journal/linux-hosts-at-their-bound.md has the gain.
//
// They are packed only once, before the host has a second process. So a page that any process can reach is
// never packed, and each lifts its own protection.
#pragma once

#include <span>

#include "freestanding/vector.hpp"
#include "runtime/kernel.hpp"

namespace slowlight::runtime {

class BootPages {
 public:
  // Of the kernel's memory, after `shared_bytes` that are mapped from its file.
  void pack(uint64_t shared_bytes);

  // After a fault. False if that is none of its business.
  bool bring_back(const void* address);
  void bring_all_back();

  // Any whole pages of the kernel's become zeros, and take no memory.
  void discard(const void* pages, uint64_t bytes);

 private:
  struct Page {
    uint32_t number;
    uint32_t place;  // of its packed bytes
    bool is_packed = true;
  };

  void pack_resident(uint32_t first, uint32_t end, uint64_t room, uint32_t& used);
  Page* first_from(uint64_t number);
  void bring_back(Page& page);
  void drop(Page& page);

  Vector<Page> pages_{arena()};  // ascending
};

}  // namespace slowlight::runtime
