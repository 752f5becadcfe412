// A host's TCP: its table of connections, and the listeners that make new ones.
//
// This is the emulator's own model of TCP, written from the RFCs, and not Linux's code. Where the RFCs leave
// a choice it follows Linux, with times scaled to a datacenter.
#pragma once

#include "netstack/bindings.hpp"
#include "netstack/tcp/connection.hpp"

namespace slowlight::netstack::tcp {

// A socket's hold on a port, and its queue of connections once it listens.
class Listener : public Binding {
 public:
  Listener(Observer& observer, const Options& options) : observer_(observer), options_(options) {
    receiving = false;
  }

  bool has_waiting() const { return !waiting_.empty(); }
  uint32_t waiting_count() const { return waiting_count_; }
  uint32_t backlog() const { return backlog_; }

  // The oldest established connection, or null. The caller adopts it.
  Connection* accept();

 private:
  friend class Tcp;
  friend class Connection;

  bool is_full() const { return waiting_count_ > backlog_; }
  void on_established(Connection& connection);

  Observer& observer_;
  const Options& options_;
  uint32_t backlog_ = 0;
  uint32_t waiting_count_ = 0;
  List<Connection, ListenerTag> opening_;
  List<Connection, ListenerTag> waiting_;
};

class Tcp {
 public:
  explicit Tcp(Ip& ip) : ip_(ip), buffers_(ip.nic(), ip.arena(), ip.link_mtu()) {}

  Ip& ip() const { return ip_; }
  SegmentBuffers& buffers() { return buffers_; }
  Options default_options() const;

  // These return 0 or a negated errno.
  int bind(Listener& holder, Address address);
  int listen(Listener& listener, uint32_t backlog);

  // `local` may lack its address or port.
  int connect(Address local, Address remote, const Options& options, Observer& observer, Connection*& made);

  // A connection holds its port on its listener's terms, or else for itself alone, until this changes them.
  void share_port(Connection& connection, const Sharing& sharing);

  // Resets the connections that were never accepted.
  void stop_listening(Listener& listener);
  void unbind(Listener& holder) { ports_.unbind(holder); }

  // Before it goes, with no socket left. It tells no peer.
  void release();

  // Connections go cold between activations. This fetches at once those that were active in the last one, and
  // then those of the arrivals, rather than each in its turn.
  void prefetch(Port& port) {
    if (!connections_.empty()) prefetch_connections(port);
  }

  void end_activation() {
    if (!connections_.empty()) make_forecast();
  }

  Verdict receive(const Inbound& packet, const Arrival& arrival);

  // As in Linux (RFC 6528), sequence numbers and timestamps go on with the clock from one connection to the
  // next between the same ports, since a peer in TIME-WAIT takes no other SYN (RFC 6191). These are both at
  // time zero.
  uint64_t secret_for(Address local, Address remote) const {
    return mix(ip_.config().seed, local.ip, local.port, remote.ip, remote.port) + secret_offset;
  }
  uint64_t secret_offset = 0;  // for tests of the numbers' wrap

  void note_active(Connection& connection) {
    if (!active_.is_linked(connection)) active_.push_back(connection);
  }

  // For Connection: its socket is gone, and all that it lacks is the peer's FIN.
  void await_fin(Connection& connection);

  // For Connection: it takes no more segments. If `farewell` is given, that answers them for a while.
  void remove(Entry& entry, const Segment* farewell, uint8_t tos, uint32_t flow_label);

  // Shows `visit` the entry and the connection of each that no socket has. In TIME-WAIT the second is null.
  void for_each_without_socket(const auto& visit) {
    forget_expired();
    connections_.for_each([&](const Entry& entry) {
      if (const auto& connection = static_cast<const Connection&>(entry); !connection.has_socket())
        visit(entry, &connection);
    });
    for (const Remnant& remnant : remnants_) visit(remnant, static_cast<const Connection*>(nullptr));
  }

  // Null unless `measure.tcp` watches this host.
  void (*log_sample)(const contract::TcpSample&) = nullptr;

 private:
  // All that remains of a connection in TIME-WAIT. It has no timer, which would keep a finished run going.
  struct Remnant : Entry, ListNode<> {
    VirtualTime since;
    uint32_t sequence;
    uint32_t acknowledged;
    uint8_t tos;
    bool has_timestamps;
    uint32_t timestamp;
    uint32_t flow_label;
  };

  static Entry* find(const ChainTable<Entry>& table, Address local, Address remote);
  void prefetch_connections(Port& port);
  void make_forecast();
  bool is_free(Address local, Address remote);
  Verdict receive_stray(const Segment& segment);
  Verdict open_passively(const Segment& syn);
  bool answer_for(Remnant& remnant, const Segment& segment);
  void forget(Remnant& remnant);
  void forget_older_than(Duration age);
  void forget_expired();
  void give_up_awaited_fins();

  ChainTable<Entry> connections_;
  Ip& ip_;
  List<Connection, ActiveTag> active_;  // in this activation
  SegmentBuffers buffers_;
  Forecast forecast_;
  Bindings ports_{true};
  ChainTable<Entry> remnant_table_;            // apart, so that the table of connections stays small
  List<Connection, ListenerTag> half_closed_;  // oldest first; like remnants, they have no timer
  List<Remnant> remnants_;                     // oldest first
};

}  // namespace slowlight::netstack::tcp
