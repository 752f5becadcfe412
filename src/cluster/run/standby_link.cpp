#include "cluster/run/standby_link.hpp"

#include "cluster/monitor/machine_facts.hpp"
#include "cluster/net/seeker.hpp"

namespace slowlight {
namespace {

constexpr WallDuration kRivalInterval = 1s;

}  // namespace

transport::Token token_of_run(RunId run) { return transport::Token(fmt::format("who has run {:016x}", run)); }

StandbyLink::StandbyLink(Surroundings surroundings, Handlers handlers, Charter charter, Leader::Origin origin,
                         Office office)
    : surroundings_(surroundings),
      handlers_(std::move(handlers)),
      leader_({.charter = std::move(charter), .view = view_of_files()}, origin, std::move(office),
              random_word(), surroundings.ledger, surroundings.pool, surroundings.executor, *this) {}

StandbyLink::~StandbyLink() {
  if (standby_) standby_->close();
  for (const auto& [place, question] : questions_) {
    if (question.connection) question.connection->close();
  }
}

std::optional<Note> StandbyLink::on_caller(const transport::ConnectionPtr& connection, const Note& note) {
  if (connection == standby_) {
    leader_.on_note(note);
    return std::nullopt;
  }
  const bool has_token = connection->service() == transport::Service::kFollow;
  if (const auto* rival = std::get_if<note::Rival>(&note)) {
    if (has_token && rival->term.run == leader_.claim().run) leader_.on_claim(leader_.rival(), rival->term);
    return note::Rival{leader_.has_stood_down() ? Term{leader_.claim().run} : leader_.claim()};
  }
  const auto* follow = std::get_if<note::Follow>(&note);
  if (!follow || !has_token) return std::nullopt;
  if (auto objection = leader_.objection_to(*follow, handlers_.is_ready())) return objection;
  standby_ = connection;
  standby_->handlers.on_heard = [this] { leader_.on_heard(); };
  standby_->handlers.on_closed = [this](const std::string& cause, bool) { leader_.drop_standby(cause); };
  leader_.welcome(*follow);
  return std::nullopt;
}

void StandbyLink::tick(WallDuration elapsed) {
  leader_.tick(elapsed);
  for (auto& [place, question] : questions_) {
    if ((question.age += elapsed) > kDialPatience && question.connection) on_answer(place, note::Rival{});
  }
  const auto ask_if_due = [this](const std::string& place, WallDuration interval) {
    const auto last = questions_.find(place);
    if (last == questions_.end() || (!last->second.connection && last->second.age >= interval))
      ask(place, transport::Service::kFollow);
  };
  for (const std::string& place : leader_.places_to_ask()) ask_if_due(place, kJoinInterval);
  if (!leader_.rival().empty() && !leader_.has_standby() && !leader_.has_stood_down())
    ask_if_due(leader_.rival(), kRivalInterval);
}

// A refused token says nothing of the run that is there, so the question is put again with the run's own.
void StandbyLink::ask(const std::string& place, transport::Service service) {
  const bool has_token = service == transport::Service::kFollow;
  const auto connection = std::make_shared<transport::Connection>(surroundings_.io.get_executor());
  questions_[place] = {connection};
  connection->handlers.on_message = [this, place](const Bytes& bytes) {
    on_answer(place, decode<Note>(bytes));
  };
  connection->handlers.on_closed = [this, place, has_token](const std::string& cause, bool refused) {
    if (refused && has_token) return ask(place, transport::Service::kRival);
    if (shows_vacancy(cause)) leader_.on_vacant(place);
    on_answer(place, note::Rival{});
  };
  connection->dial(transport::NetAddress::parse(place), service,
                   has_token ? surroundings_.token : token_of_run(leader_.claim().run), kDialPatience);
  connection->send(
      encode(Note{note::Rival{leader_.claim(), place == leader_.rival() ? leader_.last_standby() : 0}}));
}

void StandbyLink::on_answer(const std::string& place, const Note& answer) {
  const transport::ConnectionPtr connection = std::exchange(questions_.at(place), {}).connection;
  connection->close();
  if (std::holds_alternative<note::Wait>(answer) && connection->service() == transport::Service::kRival)
    return;
  const auto* rival = std::get_if<note::Rival>(&answer);
  leader_.on_rival(place, rival ? rival->term : Term{});
}

}  // namespace slowlight
