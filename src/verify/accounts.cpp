#include <xxhash.h>

#include "verify/checks.hpp"

namespace slowlight::verify {
namespace {

struct Account {
  int64_t received = 0;
  int64_t sent = 0;
  int64_t dropped = 0;
};

void expect_equal(std::string_view what, int64_t claimed, int64_t found) {
  if (claimed != found)
    throw BadRecord("{} is given as {}, but the links and the drop log show {}", what, claimed, found);
}

// Returns the number of packets on wires.
int64_t add_links(const Record& record, std::vector<Account>& accounts) {
  int64_t on_wire = 0;
  for (const LinkRow& link : record.links) {
    const Count found{link.received.packets + link.on_wire.packets,
                      link.received.checksum + link.on_wire.checksum};
    if (link.sent != found) {
      throw BadRecord("{} sent {} packets to {}, which got {}{}", record.node_names[link.from],
                      link.sent.packets, record.node_names[link.to], found.packets,
                      link.sent.packets == found.packets ? ", but others or at other times" : "");
    }
    accounts[link.from].sent += link.sent.packets;
    accounts[link.to].received += link.received.packets;
    on_wire += link.on_wire.packets;
  }
  return on_wire;
}

}  // namespace

std::string check_accounts(const Record& record, DropLog& drops) {
  std::vector<Account> accounts(record.nodes.size());
  int64_t in_flight = add_links(record, accounts);
  int64_t dropped = 0;
  for (uint32_t node = 0; const int64_t count : drops.totals().by_node)
    dropped += accounts[node++].dropped = count;

  HostRow total;
  for (uint32_t node = 0; node < accounts.size(); ++node) {
    const Account& account = accounts[node];
    const std::string& name = record.node_names[node];
    if (record.is_host(node)) {
      expect_equal("what " + name + " sent", record.hosts[node].sent, account.sent);
      expect_equal("what " + name + " was delivered", record.hosts[node].delivered,
                   account.received - account.dropped);
      total.sent += account.sent;
      total.delivered += record.hosts[node].delivered;
    } else {
      const HostRow& own = record.messages[node];
      total.sent += own.sent;
      total.delivered += own.delivered;
      const int64_t queued = account.received + own.sent - own.delivered - account.sent - account.dropped;
      if (queued < 0) throw BadRecord("{} sent or dropped {} packets more than it received", name, -queued);
      in_flight += queued;
    }
  }
  expect_equal("the number sent", record.summary.sent, total.sent);
  expect_equal("the number delivered", record.summary.delivered, total.delivered);
  expect_equal("the number dropped", record.summary.dropped, dropped);
  expect_equal("the number in flight", record.summary.in_flight, in_flight);
  return fmt::format("{} sent = {} delivered + {} dropped + {} in flight; both ends of {} links agree",
                     total.sent, total.delivered, dropped, in_flight, record.links.size());
}

std::string check_digest(const Record& record, DropLog& drops) {
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(), XXH3_freeState);
  XXH3_copyState(state.get(), drops.totals().hash.get());
  for (TableReader row(record.folder / "hosts.csv", ""); row.next();) {
    XXH3_128bits_update(state.get(), row.line().data(), row.line().size());
    XXH3_128bits_update(state.get(), "\n", 1);
  }
  const XXH128_hash_t hash = XXH3_128bits_digest(state.get());
  std::string digest = fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
  if (digest != record.summary.digest) {
    throw BadRecord("the summary gives {}, but the drops and the hosts give {}", record.summary.digest,
                    digest);
  }
  return digest;
}

}  // namespace slowlight::verify
