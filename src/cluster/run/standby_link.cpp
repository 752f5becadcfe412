#include "cluster/run/standby_link.hpp"

#include "cluster/monitor/machine_facts.hpp"
#include "cluster/net/seeker.hpp"

namespace slowlight {
namespace {

constexpr WallDuration kRivalInterval = 1s;

}  // namespace

StandbyLink::StandbyLink(Surroundings surroundings, Handlers handlers, Charter charter, Leader::Origin origin,
                         Office office)
    : surroundings_(surroundings),
      handlers_(std::move(handlers)),
      leader_({.charter = std::move(charter), .view = view_of_files()}, origin, std::move(office),
              random_word(), surroundings.ledger, surroundings.pool, surroundings.executor, *this) {}

StandbyLink::~StandbyLink() {
  for (const auto& connection : {standby_, rival_}) {
    if (connection) connection->close();
  }
}

std::optional<Note> StandbyLink::on_caller(const transport::ConnectionPtr& connection, const Note& note) {
  if (connection == standby_) {
    leader_.on_note(note);
    return std::nullopt;
  }
  if (const auto* rival = std::get_if<note::Rival>(&note)) {
    if (rival->term.run == leader_.claim().run) leader_.on_rival(rival->term);
    return note::Rival{leader_.has_stood_down() ? Term{leader_.claim().run} : leader_.claim()};
  }
  const auto& follow = std::get<note::Follow>(note);
  if (auto objection = leader_.objection_to(follow, handlers_.is_ready())) return objection;
  standby_ = connection;
  standby_->handlers.on_closed = [this](const std::string& cause, bool) { leader_.drop_standby(cause); };
  leader_.welcome(follow);
  return std::nullopt;
}

void StandbyLink::tick(WallDuration elapsed) {
  leader_.tick(elapsed);
  if ((until_question_ -= elapsed) > 0s) return;
  if (rival_) return on_rivals_answer({});
  if (!leader_.rival().empty() && !leader_.has_standby() && !leader_.has_stood_down()) ask_rival();
}

void StandbyLink::ask_rival() {
  until_question_ = kDialPatience;
  rival_ = std::make_shared<transport::Connection>(surroundings_.io.get_executor());
  rival_->handlers.on_message = [this](const Bytes& bytes) {
    const auto answer = decode<Note>(bytes);
    const auto* rival = std::get_if<note::Rival>(&answer);
    on_rivals_answer(rival ? rival->term : Term{});
  };
  rival_->handlers.on_closed = [this](const std::string&, bool refused) {
    const bool may_have_run = refused && surroundings_.token_is_new && leader_.is_asking();
    on_rivals_answer(may_have_run ? Term{leader_.claim().run, UINT32_MAX} : Term{});
  };
  rival_->dial(transport::NetAddress::parse(leader_.rival()), transport::Service::kFollow,
               surroundings_.token, kDialPatience);
  rival_->send(encode(Note{note::Rival{leader_.claim()}}));
}

void StandbyLink::on_rivals_answer(Term term) {
  std::exchange(rival_, nullptr)->close();
  until_question_ = kRivalInterval;
  leader_.on_rival(term);
}

}  // namespace slowlight
