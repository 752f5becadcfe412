// The always-on audit: running totals of what hosts, links and switches each counted for themselves, which
// must agree at the end of every epoch. It writes the tables that the digest covers. The workers' own sums of
// these (balance.hpp) have agreed before the commit; this checks what was stored.
#pragma once

#include <xxhash.h>

#include <memory>
#include <string>

#include "results/output.hpp"
#include "results/packet_numbers.hpp"
#include "results/table_file.hpp"

namespace slowlight {

struct PacketCounts {
  uint64_t sent = 0;
  uint64_t delivered = 0;
  uint64_t dropped = 0;
  uint64_t in_flight = 0;
  uint64_t hops = 0;
  uint64_t bytes_delivered = 0;
};

// drops.csv.zst, hosts.csv and links.csv.zst
class Audit : public Output {
 public:
  explicit Audit(const OutputContext& context);

  // Before any output is given the epoch. Throws Error if the counts disagree, and then has changed nothing.
  void check(const Segment& records);

  void add_epoch(const CommittedEpoch& epoch) override;
  void finish(VirtualTime end) override;

  const PacketCounts& counts() const { return counts_; }
  std::span<const HostTotals> hosts() const { return hosts_; }
  std::string digest() const;

 private:
  using HashState = std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)>;

  void check_links(const Segment& records) const;
  std::string host_rows() const;

  const OutputContext& context_;
  std::vector<HostTotals> hosts_;
  std::vector<LinkAudit> links_;  // since time zero
  std::vector<LinkId> loaded_;    // those that had packets on the wire when the last epoch ended
  PacketCounts counts_;
  PacketNumbers numbers_;
  TableFile drops_;
  HashState drops_hash_;
};

}  // namespace slowlight
