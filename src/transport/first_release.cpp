#include "transport/first_release.hpp"

#include <sys/socket.h>

#include <asio/read.hpp>

#include "transport/connection.hpp"

namespace slowlight::transport {
namespace {

void send_now(Tcp::socket& socket, ByteView bytes) {
  send(socket.native_handle(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

struct Question {
  Tcp::socket socket;
  asio::steady_timer deadline;
  Bytes answer = Channel::version_bytes();
};

}  // namespace

bool tell_version(Tcp::socket& socket, ByteView opening) {
  const Bytes own = Channel::version_bytes();
  const ByteView theirs = opening.substr(1, own.size());
  if (Channel::other_version(theirs)) send_now(socket, own);
  return theirs != own;
}

void ask_version(const asio::any_io_executor& executor, const Tcp::endpoint& listener,
                 std::function<void(const std::string& cause)> refused) {
  const int fd = socket(listener.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (fd < 0) return;
  const auto question = std::make_shared<Question>(Question{
      {executor, listener.protocol(), fd}, asio::steady_timer(executor, Connection::kHandshakePatience)});
  question->deadline.async_wait([question](asio::error_code ignored) { question->socket.close(ignored); });
  const auto on_answer = [question, refused = std::move(refused)](asio::error_code error, size_t) {
    question->deadline.cancel();
    if (const auto cause = error ? std::nullopt : Channel::other_version(question->answer)) refused(*cause);
  };
  question->socket.async_connect(listener, [question, on_answer](asio::error_code error) {
    if (error) return on_answer(error, 0);
    send_now(question->socket,
             static_cast<char>(Service::kJoin) + Channel::version_bytes() + Bytes(sizeof(Greeting), '\0'));
    asio::async_read(question->socket, asio::buffer(question->answer), on_answer);
  });
}

}  // namespace slowlight::transport
