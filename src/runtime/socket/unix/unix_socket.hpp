// Unix sockets: stream, datagram and sequenced. A send is copied straight into the receiver's queue, and
// waits while more than its SO_SNDBUF of the sender's own is unread. They never touch the network stack.
#pragma once

#include <sys/un.h>

#include "runtime/fs/file_system.hpp"
#include "runtime/socket/socket.hpp"

namespace slowlight::runtime {

// A sockaddr_un and its true length. With only the family, the socket has no name.
struct UnixName {
  std::string_view path() const { return {address.sun_path, bytes - sizeof(sa_family_t)}; }
  bool is_abstract() const { return !path().empty() && path()[0] == '\0'; }

  sockaddr_un address{AF_UNIX};
  uint32_t bytes = sizeof(sa_family_t);
};

struct UnixEnclosures;
struct UnixMessage;

class UnixSocket final : public Socket, public ListNode<FileSystem>, public ListNode<UnixSocket> {
 public:
  explicit UnixSocket(int type);
  ~UnixSocket() override;

  // Makes `peer` the one to which this socket sends.
  void attach(UnixSocket& peer);

  long bind(const SocketAddress& address) override;
  long connect(const SocketAddress& address) override;
  long listen(int backlog) override;
  long accept(Socket*& accepted) override;
  long shutdown(int how) override;
  long local_name(SocketAddress& address) override;
  long peer_name(SocketAddress& address) override;
  long set_option(int level, int name, OptionValue value) override;
  long get_option(int level, int name, OptionReply& reply) override;

  long send(Outgoing& message) override;
  long receive(Incoming& message) override;
  uint32_t poll() override;
  long ioctl(uint32_t request, uintptr_t argument) override;

 private:
  static constexpr uint32_t kRoom = 1 << 26;      // an event for senders: the queue or the backlog has shrunk
  static constexpr uint32_t kOwnRoom = 1 << 25;   // and for one sender: something of its own has been read
  static constexpr uint32_t kDatagramsMax = 512;  // net.unix.max_dgram_qlen, as systemd sets it

  struct PeerWatch : Waiter {
    explicit PeerWatch(UnixSocket* owner) : Waiter(on_peer_events, kRoom | kFileClosed), owner(owner) {}
    UnixSocket* owner;
  };

  static void on_peer_events(Waiter& waiter, uint32_t events);
  static ucred caller();
  UnixSocket* find_abstract(const UnixName& name) const;
  void bind_if_passing_credentials();
  void change_peer(UnixSocket* peer);
  void note_room();
  void note_shutdown();
  long find_target(const SocketAddress& address, UnixSocket*& target) const;
  long await_room(UnixSocket& target, bool may_wait, VirtualTime deadline, bool is_partly_done = false);
  long choose_target(const Outgoing& message, UnixSocket*& target);
  long await_message(const Incoming& message, VirtualTime deadline);
  long enqueue(UnixSocket& target, Buffers& data, UnixEnclosures& enclosures);
  void deliver_credentials(const ucred& sender, Incoming& message) const;
  static void deliver_files(UnixMessage& queued, Incoming& message);
  long receive_record(Incoming& message);
  long receive_bytes(Incoming& message);
  UnixMessage* first_message() const;
  void discard(UnixMessage& queued);
  void disown_unread();

  bool is_full_for(const UnixSocket& sender) const {
    return type == SOCK_DGRAM && peer_ != &sender && queued_count_ > kDatagramsMax;
  }
  bool accepts(const UnixSocket& sender) const { return !connected_ || peer_ == &sender; }
  bool listening() const override { return backlog_ >= 0; }
  int take_error() override { return std::exchange(error_, 0); }

  List<UnixMessage> queue_;
  uint32_t queued_count_ = 0;
  List<UnixMessage, UnixMessage> unread_;  // of those that this socket has sent
  size_t unread_bytes_ = 0;                // with an overhead for each message
  UnixSocket* peer_ = nullptr;
  PeerWatch peer_watch_{this};
  bool connected_ = false;  // stays true when the peer has gone
  bool read_shut_ = false;
  bool write_shut_ = false;
  bool passes_credentials_ = false;
  bool is_accepted_ = true;   // false while it waits in a listener's backlog
  bool lacked_room_ = false;  // since O_ASYNC last told of room
  uint32_t readers_ = 0;      // threads that wait for a stream's bytes, which then need no signal
  uint32_t switches_ = 0;     // a bit for each option that Linux only remembers
  struct linger linger_ {};
  int low_water_bytes_ = 1;
  int error_ = 0;
  int send_buffer_bytes_ = 212'992;  // Linux's default
  int receive_buffer_bytes_ = 212'992;
  int backlog_ = -1;
  int pending_count_ = 0;
  List<UnixSocket, UnixSocket> pending_;  // connected, but not yet accepted
  Node* node_ = nullptr;
  ucred credentials_;
  ucred peer_credentials_{0, ~0U, ~0U};
  UnixName name_;
  UnixName peer_name_;
};

}  // namespace slowlight::runtime
