#include "cluster/toy_session.hpp"

#include <algorithm>

namespace slowlight {
namespace {

constexpr uint64_t kFiles = 2;

std::set<ToyToken> first_tokens() {
  std::set<ToyToken> tokens;
  for (uint64_t i = 0; i < 4; ++i) tokens.insert({kTimeZero + i * 1ns, mix(i, 0)});
  return tokens;
}

// Delays lie on a coarse grid, so that tokens often fall exactly on a cap.
ToyToken handle(const ToyToken& token, uint64_t& hash) {
  hash = mix(hash, token.key, to_ps(token.time));
  return {token.time + kToyLookahead + hash % 3 * 1ns, mix(hash)};
}

// Pages that change always, now and then, and never, and one that all elements share.
std::vector<Bytes> memory_of(ElementId id, uint64_t hash, VirtualTime now) {
  return {fmt::format("{:x}", hash), fmt::format("{} at about {}", id, (to_ns(now) + 3 * id) / 20),
          fmt::format("element {:40}", id), "the same everywhere"};
}

}  // namespace

std::vector<uint64_t> toy_result() {
  std::vector<uint64_t> hashes(kToyElements);
  for (auto tokens = first_tokens(); tokens.begin()->time < kToyStop;) {
    const ToyToken token = tokens.extract(tokens.begin()).value();
    tokens.insert(handle(token, hashes[token.element()]));
  }
  return hashes;
}

ToySession::ToySession(ToyNetwork& network, const LifePtr& life, Worker& worker, Briefing briefing,
                       Incarnation incarnation, PartitionId self)
    : network_(network),
      world_(network.world),
      life_(life),
      worker_(worker),
      briefing_(std::move(briefing)),
      incarnation_(incarnation),
      self_(self),
      clock_(briefing_.start),
      epoch_start_(briefing_.start) {
  require(network_.sessions.emplace(std::pair(incarnation, self), this).second,
          "a partition was given out twice");
  form_team();
}

// Its connections end, as they do when a process is killed.
ToySession::~ToySession() {
  *is_open_ = false;
  network_.sessions.erase({incarnation_, self_});
  for (const auto& [peer, link] : links_) {
    ToySession* const other = find(peer);
    if (!other || world_.is_cut(life_->machine, other->life_->machine) || world_.one_in(2)) continue;
    other->later(world_.lag(5ms), [other, lost = self_] { other->on_lost(lost); });
  }
}

void ToySession::on_lost(PartitionId peer) {
  lost_.insert(peer);
  if (depends_on(peer)) worker_.on_error(std::make_exception_ptr(transport::PeerLost(peer, "closed")));
}

void ToySession::later(WallDuration delay, std::function<void()> action) {
  world_.after(delay, life_, [is_open = is_open_, action = std::move(action)] {
    if (*is_open) action();
  });
}

void ToySession::close(std::function<void()> closed) {
  *is_open_ = false;
  world_.after(world_.lag(30ms), life_, std::move(closed));
}

std::pair<Activity, uint64_t> ToySession::activity() const {
  if (!done_) return {has_started_ ? Activity::kResting : Activity::kWorking, frames_};
  return {!reduction_ || call_ || reduction_->unfinished() > 0 ? Activity::kWaiting : Activity::kWorking,
          frames_};
}

void ToySession::start(std::shared_ptr<FetchedCheckpoint> checkpoint, Done done) {
  const Chunks chunks = checkpoint ? checkpoint->chunks() : Chunks();
  done_ = done;
  for (const ElementId id : briefing_.placement.elements_of(self_)) {
    const auto element = checkpoint ? decode<Element>(chunks.at(id)) : Element{};
    try {
      Bytes memory;
      if (checkpoint) checkpoint->pages().read(element.memory, memory);
      require(!checkpoint || memory == fmt::to_string(fmt::join(memory_of(id, element.hash, clock_), "")),
              "an element was restored with other pages");
    } catch (const Error&) {  // its disk has failed since the fetch
      return later({}, [done, error = std::current_exception()] { done(error); });
    }
    hashes_[id] = element.hash;
    flip_shows_at_ = std::min(flip_shows_at_, element.flip_shows_at);
    tokens_.insert(element.tokens.begin(), element.tokens.end());
  }
  if (!checkpoint) tokens_ = first_tokens();
  std::erase_if(tokens_, [this](const ToyToken& token) { return !hashes_.contains(token.element()); });
  later(world_.lag(50ms), [this] { want_file(0); });
}

// It is ready once it has tried each file. Nobody has the last.
void ToySession::want_file(uint64_t number) {
  if (number == kFiles) return plays() ? post_next() : finish();
  network_.tell(life_->machine, {incarnation_, message::WantFile{number, {.low = number}}});
}

void ToySession::on_answer(message::FileAnswer answer) {
  const uint64_t number = answer.request;
  require(!files_.contains(number), "a question about a file was answered twice");
  require(answer.answer != kOwnDisk, "a worker was sent to a disk that it does not share");
  if (answer.answer != kCoordinatorsDisk) {
    const ToySession* holder = find(
        PartitionId(std::ranges::find(briefing_.addresses, answer.answer) - briefing_.addresses.begin()));
    require(!holder || holder->files_.contains(number), "a worker was sent to one that lacks the file");
    ++network_.files_from_peers;
  }
  later(world_.lag(10ms), [this, number] {
    if (number + 1 < kFiles) files_.insert(number);
    network_.tell(life_->machine,
                  {incarnation_, message::FileFetched{{.low = number}, files_.contains(number)}});
    want_file(number + 1);
  });
}

std::unique_ptr<ReadableDisk> ToySession::reach_coordinator() {
  ++network_.reads_of_coordinator;
  return std::make_unique<DiskView>(network_.disk_at(life_->machine, "0"));
}

void ToySession::run_epoch(const EpochOrder& order, PageStore* pages, std::shared_ptr<EpochResult> result,
                           Done done) {
  require(!done_ && has_started_, "an epoch was ordered out of turn");
  require(plays() || depends_on(self_), "one that sits out was given an epoch");
  done_ = std::move(done);
  order_ = order;
  pages_ = pages;
  result_ = std::move(result);
  epoch_began_ = world_.now();
  later({}, [this] {
    for (const PartitionId peer : std::set(lost_)) on_lost(peer);
    if (!plays()) return take_over();
    synchronizer_->begin_epoch(order_.latest_end);
    next_window();
  });
}

void ToySession::next_window() {
  const auto window = synchronizer_->next_window();
  if (!window) return finish_epoch();
  const VirtualTime cap = window->cap + Duration{network_.horizon_too_far ? 1 : 0};
  // Now and then one window takes longer than the failure timeout.
  later(world_.one_in(1500) ? 2 * network_.failure_timeout : world_.lag(15ms),
        [this, cap] { run_window(cap); });
}

void ToySession::run_window(VirtualTime cap) {
  clock_ = cap;
  check_skew();
  VirtualTime earliest_sent = kNever;
  while (!tokens_.empty() && tokens_.begin()->time < cap) {
    ToyToken token = tokens_.extract(tokens_.begin()).value();
    const ElementId id = token.element();
    const uint64_t before = hashes_.at(id);
    if (!network_.is_deterministic && world_.one_in(40)) token.key += kToyElements;
    const ToyToken next = handle(token, hashes_[id]);
    result_->segment.file_ops.push_back(
        {host_of_element(id), FileOp::Kind::kAppend, "log", 0, encode(ToyLogEntry{before, hashes_[id]})});
    if (const PartitionId peer = briefing_.placement.owners[next.element()]; peer == self_) {
      tokens_.insert(next);
    } else {
      send(peer, next);
      reduction_->sent_data(schedule_, place_of(peer));
      earliest_sent = std::min(earliest_sent, next.time);
    }
  }
  window::Share local{.next = tokens_.empty() ? kNever : tokens_.begin()->time};
  if (order_.wall_budget_s > 0 && to_seconds(world_.now() - epoch_began_) > order_.wall_budget_s)
    local.flags = window::Share::kOverBudget;
  post(synchronizer_->share(local, earliest_sent));
}

void ToySession::check_skew() const {
  for (const auto& [key, other] : network_.sessions) {
    if (key.first != incarnation_ || other->tokens_.empty()) continue;
    require(clock_ - other->tokens_.begin()->time <= kToyLookahead, "clocks differ by more than a window");
  }
}

void ToySession::post_next() { post({.next = tokens_.empty() ? kNever : tokens_.begin()->time}); }

void ToySession::post(window::Share share) {
  share.flags |= window::Share::kProgramsAlive;
  reduction_->post(schedule_, share);
  go_on();
}

void ToySession::go_on() {
  for (auto& message : reduction_->take_messages())
    send(team_[message.peer], TeamNotice{shifts_, place_of(self_), std::move(message.notice)});
  const auto total = reduction_->unfinished() > 0 ? reduction_->finish() : std::nullopt;
  if (!total) return;
  if (std::exchange(is_voting_, false)) return hand_over(!total->has(window::Share::kCannotShift));
  for (const ToyToken& token : std::exchange(inbound_, {})) {
    require(token.time >= clock_ && token.time >= total->next, "a packet arrived in a partition's past");
    require(hashes_.contains(token.element()), "a packet went to the wrong partition");
    tokens_.insert(token);
  }
  if (synchronizer_) {
    require(total->next >= floor_, "the global minimum went back");
    floor_ = total->next;
    synchronizer_->on_total(*total);
    return next_window();
  }
  require(total->next >= clock_, "a checkpoint holds work from before its time");
  floor_ = total->next;
  synchronizer_.emplace(window::Synchronizer::Rules{kToyStop, kToyLookahead, kToyLookahead}, clock_, *total);
  finish();
}

void ToySession::finish() {
  has_started_ = true;
  shift_.reset();
  std::exchange(done_, {})(nullptr);
}

void ToySession::spoil_if_due(Segment& segment) {
  if (network_.flips_left > 0 && flip_shows_at_ == kNever && world_.one_in(10)) {
    --network_.flips_left;
    flip_shows_at_ = segment.start + static_cast<int64_t>(world_.random.below(60)) * 1ns;
  }
  if (segment.end <= flip_shows_at_ && (self_ != team_.front() || segment.end <= network_.audit_fails_at))
    return;
  switch (world_.random.below(3)) {
    case 0:
      return segment.links.push_back(
          {.sent = {1, world_.random.next()}, .received = {1, world_.random.next()}});
    case 1:
      return void(++segment.packets_queued);
    default:  // It adds up, but for its source.
      --segment.packets_queued;
      return segment.drops.push_back({.source = nic_of(HostId(kToyElements))});
  }
}

void ToySession::finish_epoch() {
  Segment& segment = result_->segment;
  segment.end = synchronizer_->epoch_end();
  segment.start = std::exchange(epoch_start_, segment.end);
  spoil_if_due(segment);
  result_->ending = synchronizer_->ending();
  result_->costs = {.wall_s = to_seconds(world_.now() - epoch_began_),
                    .compute_s = 0.01,
                    .exchange_s = world_.now().count() % 2 == 0 ? 0.0 : 0.2};
  for (const auto& [id, hash] : hashes_) {
    segment.hosts.push_back({.host = id, .digest = hash});
    Element element = element_at(id);
    if (!order_.checkpoint || result_->ending != Ending::kNone) continue;
    PageStore::Writer writer(*pages_, id);
    for (const Bytes& page : memory_of(id, hash, segment.end)) writer.put(page, element.memory);
    writer.flush();
    result_->checkpoint[id] = encode(element);
  }
  if (!shift_) return finish();
  if (result_->ending != Ending::kNone) return hand_over(false);
  later(world_.lag(100ms), [this] {  // Now and then a host cannot be saved.
    is_voting_ = true;
    post(world_.one_in(20) ? window::Share{.flags = window::Share::kCannotShift} : window::Share{});
  });
}

ToySession::Element ToySession::element_at(ElementId id) const {
  Element element{.hash = hashes_.at(id), .flip_shows_at = flip_shows_at_};
  std::ranges::copy_if(tokens_, std::back_inserter(element.tokens),
                       [id](auto& token) { return token.element() == id; });
  return element;
}

ToySession* ToySession::find(PartitionId peer) const {
  const auto found = network_.sessions.find({incarnation_, peer});
  return found != network_.sessions.end() && *found->second->is_open_ ? found->second : nullptr;
}

// What was sent stays on its way after this session is gone, to whichever session may take it.
void ToySession::send(PartitionId peer, Frame frame) {
  auto& link = links_[peer];
  if (!link) link = std::make_shared<Pipe>(world_, nullptr, 4ms);
  link->push([this, &network = network_, is_open = is_open_, life = life_, peer,
              key = std::pair(incarnation_, peer), address = briefing_.addresses[peer],
              frame = std::move(frame), sent = world_.now()]() mutable {
    World& world = network.world;
    for (const auto& [id, other] : network.sessions) {
      const bool is_meant =
          network.ignores_incarnation ? other->briefing_.addresses[id.second] == address : id == key;
      if (!is_meant || !*other->is_open_ || world.is_cut(life->machine, other->life_->machine)) continue;
      if (other->life_->paused_until > world.now())
        return sent = world.now(), false;  // its kernel still answers
      other->receive(frame);
      return true;
    }
    if (*is_open && !depends_on(peer)) sent = world.now();
    if (*is_open && life->paused_until <= world.now() && world.now() - sent > network.failure_timeout) {
      sent = world.now();
      worker_.on_error(std::make_exception_ptr(Unreachable(address, "no answer")));
    }
    return !*is_open && world.now() - sent > 3 * network.failure_timeout;
  });
}

void ToySession::receive(const Frame& frame) {
  ++frames_;
  if (const auto* token = std::get_if<ToyToken>(&frame)) return inbound_.push_back(*token);
  if (const auto* element = std::get_if<Luggage>(&frame)) luggage_.insert(*element);
  if (const auto* call = std::get_if<Call>(&frame)) call_ = *call;
  const auto* notice = std::get_if<TeamNotice>(&frame);
  if (!notice) return take_over();
  if (notice->shifts > shifts_) early_.push_back(*notice);
  if (notice->shifts != shifts_ || !reduction_) return;
  reduction_->receive(notice->from, notice->notice);
  go_on();
}

}  // namespace slowlight
