// A run's Leader on the real network: the standby's connection, and the questions to a rival.
#pragma once

#include <asio/io_context.hpp>

#include "cluster/standby/leader.hpp"
#include "transport/connection.hpp"

namespace slowlight {

// For Service::kRival. Each launch by ssh has a token of its own, so this is all that two of them share.
transport::Token token_of_run(RunId run);

class StandbyLink final : private Leader::Listener {
 public:
  struct Surroundings {
    asio::io_context& io;
    const transport::Token& token;
    Disk& ledger;
    WorkerPool& pool;
    Executor& executor;
  };

  // As Leader::Listener's, and `is_ready` as in Leader::objection_to().
  struct Handlers {
    std::function<void(const std::string&)> notify;
    std::function<void()> call_roll;
    std::function<void(const std::string&)> stand_down;
    std::function<uint32_t()> recoveries;
    std::function<bool()> is_ready;
  };

  StandbyLink(Surroundings surroundings, Handlers handlers, Charter charter, Leader::Origin origin,
              Office office);
  ~StandbyLink() override;

  Leader& leader() { return leader_; }
  const Leader& leader() const { return leader_; }

  // Returns the answer, if any is due.
  std::optional<Note> on_caller(const transport::ConnectionPtr& connection, const Note& note);
  void tick(WallDuration elapsed);

 private:
  struct Question {
    transport::ConnectionPtr connection;  // while it is under way
    WallDuration age{};                   // of the call, or else of the answer
  };

  void ask(const std::string& place, transport::Service service);
  void on_answer(const std::string& place, const Note& answer);

  void send(const Note& note) override { standby_->send(encode(note)); }
  void hang_up() override { std::exchange(standby_, nullptr)->close(); }
  void notify(const std::string& text) override { handlers_.notify(text); }
  void call_roll() override { handlers_.call_roll(); }
  void stand_down(const std::string& reason) override { handlers_.stand_down(reason); }
  uint32_t recoveries() const override { return handlers_.recoveries(); }

  Surroundings surroundings_;
  Handlers handlers_;
  Leader leader_;
  transport::ConnectionPtr standby_;
  std::map<std::string, Question> questions_;  // by the rival's address
};

}  // namespace slowlight
