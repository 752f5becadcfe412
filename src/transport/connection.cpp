#include "transport/connection.hpp"

#include <asio/post.hpp>

#include "base/build.hpp"
#include "base/model.hpp"

namespace slowlight::transport {
namespace {

// Before the other connections get a turn.
constexpr int kCallsPerTurn = 8;

}  // namespace

void Connection::dial(const NetAddress& address, Service service, const Token& token, WallDuration patience) {
  service_ = service;
  open_channel(Channel::Role::kDialer, token);
  expire_after(patience, "no answer");
  asio::error_code error;
  if (const auto numeric = asio::ip::make_address(address.host, error); !error) {
    return connect({{numeric, address.port}});
  }
  lookup_.emplace(address);
  await_lookup();
}

// The lookup may outlast this executor, so it cannot post its result.
void Connection::await_lookup() {
  lookup_timer_.expires_after(2ms);
  lookup_timer_.async_wait([this, self = shared_from_this()](asio::error_code) {
    if (closed_) return;
    try {
      auto endpoints = lookup_->poll();
      if (!endpoints) return await_lookup();
      lookup_.reset();
      connect(std::move(*endpoints));
    } catch (const Error& error) {
      fail(error.what());
    }
  });
}

void Connection::connect(std::vector<Tcp::endpoint> endpoints) {
  auto on_stream = [this, self = shared_from_this()](std::shared_ptr<Stream> stream) {
    dialer_.reset();
    stream->queue(Bytes(1, static_cast<char>(service_)));
    begin(std::move(stream));
  };
  auto on_failure = [this, self = shared_from_this()](const std::string& cause) { fail(cause); };
  const auto dialer = std::make_shared<Dialer>(socket_.get_executor(),
                                               Dialer::Handlers{std::move(on_stream), std::move(on_failure)});
  dialer_ = dialer;
  dialer->dial(std::move(endpoints));
}

void Connection::accept(std::shared_ptr<Stream> stream, TokenFor token_for) {
  token_for_ = std::move(token_for);
  begin(std::move(stream));
}

void Connection::begin(std::shared_ptr<Stream> stream) {
  stream_ = std::move(stream);
  stream_->watch([this](int socket) { watch(socket); });
  asio::error_code ignored;  // a connection that has already ended fails at its first read
  local_ = unmapped(socket_.local_endpoint(ignored));
  remote_ = unmapped(socket_.remote_endpoint(ignored));
  expire_after(kHandshakePatience, "it did not finish the handshake");
  await_input();
  write();
}

// Waits on the last socket are cancelled, and so begin again on this one.
void Connection::watch(int socket) {
  if (socket_.is_open()) socket_.release();
  socket_.assign(Tcp::v6(), socket);  // the protocol plays no part in waiting
}

void Connection::stop_watching() {
  if (stream_) stream_->watch(nullptr);
  asio::error_code ignored;
  socket_.release(ignored);
}

void Connection::open_channel(Channel::Role role, const Token& token) {
  // Peers have both joined, and `status` reads only clocks.
  const bool joins = service_ == Service::kJoin || service_ == Service::kFollow;
  const auto build = joins ? Channel::Build{kModel, build_hash()} : Channel::Build{};
  channel_.emplace(
      role, token,
      Channel::Options{
          .frame_bytes_max = kFrameBytesMax, .context = {static_cast<char>(service_)}, .build = build});
  reassembler_.emplace(message_bytes_max(service_));
}

void Connection::expire_after(WallDuration patience, const char* cause) {
  deadline_.expires_after(patience);
  deadline_.async_wait([this, self = shared_from_this(), cause](asio::error_code cancelled) {
    if (!cancelled && !announced_ && deadline_.expiry() <= std::chrono::steady_clock::now())
      fail(lookup_ ? "the name server does not answer" : cause);
  });
}

void Connection::await_input() {
  socket_.async_wait(Tcp::socket::wait_read,
                     [self = shared_from_this()](asio::error_code) { self->take_turn(); });
}

void Connection::take_turn() try {
  if (!closed_) read();
} catch (const WireError& error) {
  if (!closed_) write();  // the refusal tells the other end why
  fail(error.what(), !announced_);
} catch (const std::bad_alloc&) {
  reassembler_.reset();
  if (!closed_) handlers.on_out_of_memory();
  fail(kOutOfMemory);
} catch (const std::exception& error) {
  fail(error.what());
}

void Connection::read() {
  if (!channel_ && !read_service()) return await_input();
  bool is_empty = false;
  for (int call = 0; call < kCallsPerTurn && !is_empty; ++call) {
    const std::span<char> space = channel_->input_space();
    const size_t count = stream_->receive(space);
    if (count > 0) {
      channel_->received(count);
      deliver();
    }
    if (closed_) return;
    is_empty = count < space.size();
  }
  write();
  if (closed_) return;
  if (is_empty) return await_input();
  // The rest may lie in an earlier leg, which no wait would see.
  asio::post(socket_.get_executor(), [self = shared_from_this()] { self->take_turn(); });
}

bool Connection::read_service() {
  if (stream_->receive({reinterpret_cast<char*>(&service_), 1}) == 0) return false;
  const auto token = token_for_(service_);
  if (!token) throw Error("it asked for nothing that is served here");
  open_channel(Channel::Role::kListener, *token);
  return true;
}

void Connection::deliver() {
  while (!closed_) {
    const auto frame = channel_->next_frame();
    if (channel_->established() && !std::exchange(announced_, true)) {
      deadline_.cancel();
      handlers.on_established();
    }
    if (announced_ && !closed_) handlers.on_heard();
    if (!frame || closed_) return;
    if (auto message = reassembler_->add(*frame)) handlers.on_message(std::move(*message));
  }
}

void Connection::send(Bytes message) {
  if (closed_) return;
  messages_.push_back(std::move(message));
  write();
}

void Connection::write() {
  if (!stream_ || !channel_ || awaiting_room_) return;
  try {
    for (int call = 0; call < kCallsPerTurn && stream_->flush(); ++call) {
      while (!channel_->has_output() && !messages_.empty()) {
        ByteView rest = ByteView(messages_.front()).substr(message_offset_);
        channel_->send(take_frame(rest));
        message_offset_ = rest.empty() ? 0 : messages_.front().size() - rest.size();
        if (rest.empty()) messages_.pop_front();
      }
      if (!channel_->has_output()) return;
      stream_->queue(channel_->take_output());
    }
  } catch (const StreamEnded&) {
    return;  // the reader will find out, after it has read what came before
  }
  awaiting_room_ = true;
  socket_.async_wait(Tcp::socket::wait_write, [this, self = shared_from_this()](asio::error_code) {
    awaiting_room_ = false;
    if (!closed_) write();
  });
}

void Connection::fail(const std::string& cause, bool refused) {
  if (closed_) return;
  asio::post(socket_.get_executor(), [this, self = shared_from_this(), cause, refused] {
    if (!std::exchange(abandoned_, true)) handlers.on_closed(cause, refused);
  });
  shut();
}

void Connection::close() {
  abandoned_ = true;
  if (!closed_) shut();
}

void Connection::shut() {
  closed_ = true;
  stop_watching();
  if (stream_) stream_->close();
  if (const auto dialer = dialer_.lock()) dialer->cancel();
  lookup_.reset();
  deadline_.cancel();
  messages_.clear();
  // Later, since one of them may be running.
  asio::post(socket_.get_executor(), [self = shared_from_this()] { self->handlers = {}; });
}

std::pair<std::shared_ptr<Stream>, Channel> Connection::detach() {
  if (!messages_.empty() || channel_->has_output()) throw Error("the connection is congested");
  stop_watching();
  std::shared_ptr<Stream> stream = std::move(stream_);
  close();
  return {std::move(stream), std::move(*channel_)};
}

}  // namespace slowlight::transport
