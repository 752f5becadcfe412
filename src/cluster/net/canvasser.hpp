// A standby's connections to the workers' own ports, each with one question under way at most.
#pragma once

#include <asio/io_context.hpp>
#include <map>

#include "cluster/protocol/succession_messages.hpp"
#include "transport/connection.hpp"

namespace slowlight {

class Canvasser {
 public:
  // `token` outlives it.
  Canvasser(asio::io_context& io, const transport::Token& token,
            std::function<void(const message::Vote&)> on_vote)
      : io_(io), token_(token), on_vote_(std::move(on_vote)) {}
  Canvasser(const Canvasser&) = delete;
  ~Canvasser();

  void ask(const transport::NetAddress& worker, const message::Canvass& canvass);

 private:
  struct Line {
    transport::ConnectionPtr connection;
    bool is_busy = false;
  };

  asio::io_context& io_;
  const transport::Token& token_;
  std::function<void(const message::Vote&)> on_vote_;
  std::map<std::string, Line> lines_;
};

}  // namespace slowlight
