// /dev/infiniband/rdma_cm, for reliable connections over IPv4. The library moves the queue pairs itself, with
// the settings that the two ends agree on here. A message that has no answer is sent again.
#pragma once

#include <rdma/rdma_user_cm.h>

#include "runtime/verbs/manager_messages.hpp"
#include "runtime/verbs/objects.hpp"

namespace slowlight::runtime::verbs {

inline constexpr uint32_t kManagerDeviceNumber = 10 << 8 | 58;

// With librdmacm's numbers.
enum class ManagerEvent : uint32_t {
  kAddressResolved = 0,
  kAddressError = 1,
  kRouteResolved = 2,
  kConnectRequest = 4,
  kConnectResponse = 5,
  kUnreachable = 7,
  kRejected = 8,
  kEstablished = 9,
  kDisconnected = 10,
  kTimeWaitExit = 15,
};

class ManagerFile;

struct Rejection {
  uint16_t reason = 0;
  rdma_ucm_conn_param words{};
};

// What librdmacm calls an id.
struct Connection : ListNode<> {
  enum class State : uint8_t {
    kIdle,
    kListening,
    kResolved,
    kRouted,
    kRequestSent,
    kReplyReceived,
    kRequestReceived,
    kReplySent,
    kEstablished,
    kLeaving,
    kEnded
  };
  using Kind = ManagerMessage::Kind;

  Connection(ManagerFile& file, uint64_t user_handle, uint16_t port_space);
  ~Connection();

  uint32_t hash() const { return number; }
  bool is_only_ipv6() const { return is_ipv6 && keeps_to_family; }

  long connect(const rdma_ucm_conn_param& own_offer);
  long accept(const rdma_ucm_conn_param& own_offer);
  long reject(const rdma_ucm_conn_param& words, uint16_t reason);
  long disconnect();

  // The program has let go of it. It lasts until the peer knows.
  void abandon();

  void receive(const ManagerMessage& message);
  void take_offer(const ManagerMessage& message);
  void report(ManagerEvent event, int status = 0, const rdma_ucm_conn_param& peer_offer = {});

  // Of a request that comes again after its end.
  Rejection rejection() const;

  ib_uverbs_qp_attr attributes_for(uint32_t pair_state) const;

  ManagerFile* file;  // null once it is abandoned
  Connection* chained = nullptr;
  uint64_t user_handle;
  uint32_t number;
  uint32_t listener = 0;  // until the program has read its request
  uint32_t events_read = 0;
  State state = State::kIdle;
  std::optional<uint8_t> device;
  bool owns_port = false, shares_port = false;
  bool is_ipv6 = false;          // it is bound to `::`
  bool keeps_to_family = false;  // RDMA_OPTION_ID_AFONLY
  uint32_t peer_loopback = 0;    // the address by which the program named its own host, if it did
  uint16_t port_space, port = 0, peer_port = 0;
  uint32_t address = 0, peer_address = 0;
  uint32_t peer_number = 0;
  uint8_t tos = 0;
  uint8_t priority = 0;  // its program's
  uint8_t timeout = 17;  // Linux's, which is half a second

 private:
  uint32_t first_psn() const { return mix(address, number) & kNumberMax; }
  void send(Kind kind, uint16_t reason = 0) const;
  void enter(State next);
  void on_timer(VirtualTime now);
  void end_with(ManagerEvent event, int status = 0, const rdma_ucm_conn_param& words = {});

  uint32_t peer_pair_ = 0, peer_psn_ = 0;
  uint8_t retries_ = 7, not_ready_retries_ = 7, reads_out_ = 0, reads_in_ = 0;
  uint8_t repeats_ = 0;
  uint16_t rejected_for_ = 0;  // if the program has rejected the peer; `offer_` then has its words
  Timer timer_ = Timer::calling<&Connection::on_timer>(this);
  rdma_ucm_conn_param offer_{};
};

// An event channel.
class ManagerFile final : public File {
 public:
  explicit ManagerFile(int flags) : File(FileKind::kOther, flags) {}
  ~ManagerFile() override;

  long write(Buffers& buffers) override;
  uint32_t poll() override { return events_.empty() ? 0 : POLLIN; }
  void stat(struct stat& status) override;

  void add(const rdma_ucm_event_resp& event);

 private:
  struct Request;

  long dispatch(const Request& request);
  long create(const Request& request);
  long take_event(const Request& request);
  void destroy(Connection& connection);
  void adopt(Connection& connection);

  Ring<rdma_ucm_event_resp> events_;
};

// A request that no Connection stands for any more, for as long as its sender may repeat it.
struct EndedRequest : ListNode<> {
  static uint32_t hash_of(uint32_t address, uint32_t number) { return mix(address, number); }
  uint32_t hash() const { return hash_of(peer_address, peer_number); }

  EndedRequest* chained = nullptr;
  VirtualTime until;
  uint32_t peer_address = 0, peer_number = 0;
  Rejection rejection;  // of a repeat
};

// Of the whole host.
struct Connections {
  Connection* find(uint32_t number) const;
  void receive(const rdma::ManagerDatagram& datagram);  // it waits for the end of a pause
  void wipe();

  void note_ended(uint32_t peer_address, uint32_t peer_number, const Rejection& rejection);
  const EndedRequest* find_ended(uint32_t peer_address, uint32_t peer_number) const;

  ChainTable<EndedRequest> ended_table;
  List<EndedRequest> ended;  // the oldest first
  ChainTable<Connection> table;
  List<Connection> all;
  uint32_t last_number = 0;
  int last_port = 0;

 private:
  struct Arrived {
    uint8_t device;
    uint32_t source_address;
    ManagerMessage message;
  };

  void handle(const Arrived& arrived);
  void handle_held(VirtualTime now);
  void forget_oldest_ended();

  Ring<Arrived> held_;
  Timer held_timer_ = Timer::calling<&Connections::handle_held>(this);
};

Connections& connections();

}  // namespace slowlight::runtime::verbs
