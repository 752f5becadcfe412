// A TCP socket: blocking, flags and Linux's errors around a listener or a connection of netstack/tcp.
#pragma once

#include "runtime/socket/model/inet_socket.hpp"

namespace slowlight::runtime {

class TcpSocket final : public InetSocket {
 public:
  explicit TcpSocket(int domain);
  ~TcpSocket() override;

  long send(Outgoing& message) override;
  long receive(Incoming& message) override;
  long bind(const SocketAddress& address) override;
  long connect(const SocketAddress& address) override;
  long listen(int backlog) override;
  long accept(Socket*& accepted) override;
  long shutdown(int how) override;
  long local_name(SocketAddress& name) override;
  long peer_name(SocketAddress& name) override;
  long accepted_name(SocketAddress& name) override;
  uint32_t poll() override;
  void linger() override;
  void defer_error(int error) override { error_ = error; }
  long ioctl(uint32_t request, uintptr_t argument) override;

  const tcp::Listener& listener() const { return port_; }

  // In tcp_options.cpp.
  long set_option(int level, int name, OptionValue value) override;
  long get_option(int level, int name, OptionReply& reply) override;

 private:
  Binding& binding() override { return port_; }
  SocketSettings& settings() override { return options_; }
  void options_changed() override;
  int take_error() override;
  bool listening() const override { return port_.receiving; }

  long await_connection(long if_late);
  void disconnect(bool by_reset);
  void give_up_chance_port();
  static long check_send(Outgoing& message);
  bool await_other_write();
  long write_what_fits(Outgoing& message);
  bool write_piece(Buffers& data, size_t bytes);
  long send_error(int flags);
  long receive_data(Incoming& message);
  void mark_read(size_t bytes) const;
  long read_what_came(Incoming& message);

  long set_tcp_number(int name, int number);
  long set_congestion(OptionValue value);
  long get_tcp_option(int name, OptionReply& reply);
  long get_info(OptionReply& reply);

  tcp::Connection* connection_ = nullptr;  // another thread may replace it while a call blocks
  bool connect_reported_ = false;          // a connect() has returned success
  bool port_named_ = false;     // by bind(). Any other lasts only for one connection, or while it listens.
  bool receive_shut_ = false;   // while it had no connection
  bool tells_unread_ = false;   // TCP_INQ
  uint8_t error_ = 0;           // pending, besides the connection's
  uint16_t last_port_ = 0;      // getsockname goes on showing it
  bool is_amid_write_ = false;  // a thread pays for a part of its bytes, which no other's may follow
  bool has_other_writers_ = false;  // so that each call need not touch their queue
  tcp::Options options_ = stack().tcp().default_options();
  tcp::Listener port_{relay_, options_};
  WaitQueue other_writers_;
};

}  // namespace slowlight::runtime
