// A host's list of flows, read where it lies: the file is mapped, and a row is parsed when it is needed. So a
// program's own memory does not grow with the length of a run.
#pragma once

#include <bitset>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>

#include "common/settings.hpp"

namespace guest {

struct Flow {
  uint32_t id = 0;
  uint32_t dst_address = 0;  // in network byte order
  uint32_t src = 0, dst = 0;
  bool is_reply = false;  // by its class
  bool waits = false;     // for other flows, so the list has no start for it
  uint64_t bytes = 0;
  Nanos start = 0;  // of one that waits and is not yet released: that of the rows above, which is no later
  const char* row = nullptr;  // in the list's text

  // Only where hosts have several NICs.
  uint32_t src_address = 0;
  uint8_t src_nic = 0, dst_nic = 0;
  Path path;

  bool is_inside() const { return src == dst; }
};

// The way to the other end of one of this host's flows.
inline const Path& path_of(const Settings& settings, const Flow& flow) {
  return flow.src_address != 0 ? flow.path
                               : settings.path_to(flow.src == settings.index ? flow.dst : flow.src);
}

class FlowList {
 public:
  // Goes through the flows by start time.
  class Cursor {
   public:
    std::optional<Flow> next();

    // Skips those of other senders.
    std::optional<Flow> next_from(uint32_t host);

   private:
    friend FlowList;
    Cursor(std::string_view rows, bool has_waits) : rows_(rows), has_waits_(has_waits) {}

    std::string_view rows_;  // the rest
    bool has_waits_;
    Nanos last_start_ = 0;
  };

  // Checks every row, and ends the program at a bad one.
  FlowList(const char* path, uint32_t host);
  FlowList(const FlowList&) = delete;

  Cursor begin() const { return {rows_, has_waits_}; }

  std::optional<Flow> find(uint32_t id) const;
  std::string_view class_of(const Flow& flow) const;

  // Each flow has a place of its own below places(), of which there are a few for each.
  size_t place_of(const Flow& flow) const { return (flow.row - rows_.data()) / kRowBytesMin; }
  size_t places() const { return rows_.size() / kRowBytesMin + 1; }

  // How many the host sends or receives.
  size_t own_count() const { return own_count_; }

  // How many of its NICs those use.
  size_t own_nic_count() const { return own_nics_.count(); }

  // By index, those of the host's NICs that have flows with other hosts, and else 0. Empty if no flow names
  // one.
  const std::vector<uint32_t>& own_addresses() const { return own_addresses_; }
  bool has_inside() const { return has_inside_; }

  // How many of those that it sends wait for others.
  size_t own_waiting_count() const { return own_waiting_count_; }

  // The first that the list gives, or 0.
  Nanos first_start() const { return first_start_; }

 private:
  static constexpr size_t kRowBytesMin = sizeof "0,0,0,0.0.0.0,1,,";  // with its line end

  void note_nics(const Flow& flow, uint32_t host);
  void sort_by_start();

  std::string_view rows_;
  std::string sorted_;  // holds the rows if the file had them in another order
  size_t own_count_ = 0, own_waiting_count_ = 0;
  std::bitset<UINT8_MAX + 1> own_nics_;
  std::unordered_map<uint32_t, Cursor>
      by_id_;  // only if the ids do not rise, as they do in the emulator's lists
  Nanos first_start_ = 0;
  std::vector<uint32_t> own_addresses_;
  bool has_inside_ = false, has_waits_ = false;
};

}  // namespace guest
