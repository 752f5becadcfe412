#include "transport/switchboard.hpp"

#include <algorithm>
#include <numeric>

#include "transport/compact.hpp"

namespace slowlight::transport {

class Switchboard::Circle final : public Carrier {
 public:
  Circle(Carrier& all, uint32_t number, std::vector<PartitionId> members)
      : all_(all), number_(number), members_(std::move(members)) {}

  void connect(std::span<const PartitionId> peers) override {
    std::vector<PartitionId> partitions;
    for (const PartitionId peer : peers) partitions.push_back(members_[peer]);
    all_.connect(partitions);
  }
  bool has_found(PartitionId peer) override { return all_.has_found(members_[peer]); }
  void seek(PartitionId peer) override { all_.seek(members_[peer]); }
  void miss(PartitionId peer, PartitionId third) override { all_.miss(members_[peer], members_[third]); }
  void send(PartitionId to, Frame frame) override {
    frame.bytes.append(bytes_of(number_));
    all_.send(members_[to], std::move(frame));
  }
  Bytes spare(PartitionId to, size_t bytes) override { return all_.spare(members_[to], bytes); }
  size_t unsent_bytes(PartitionId to) const override { return all_.unsent_bytes(members_[to]); }
  bool has_sent_prompt_frames() const override { return all_.has_sent_prompt_frames(); }
  void keeps_polling(bool does) override { all_.keeps_polling(does); }
  void poll() override { all_.poll(); }
  void wait_until(const std::function<bool()>& done, Wait how) override { all_.wait_until(done, how); }
  void sleep_until(WallClock::time_point time) override { all_.sleep_until(time); }

  void deliver(PartitionId from, ByteView content) const {
    const auto member = std::ranges::lower_bound(members_, from);
    CompactReader::require(on_frame != nullptr && member != members_.end() && *member == from);
    on_frame(PartitionId(member - members_.begin()), content);
  }

 private:
  Carrier& all_;
  uint32_t number_;
  std::vector<PartitionId> members_;
};

Switchboard::Switchboard(Carrier& carrier, uint32_t partitions) : carrier_(carrier) {
  std::vector<PartitionId> all(partitions);
  std::iota(all.begin(), all.end(), 0);
  everybody_ = std::make_unique<Circle>(carrier, 0, std::move(all));
  carrier.on_frame = std::bind_front(&Switchboard::on_frame, this);
}

Switchboard::~Switchboard() = default;

Carrier& Switchboard::everybody() { return *everybody_; }

Carrier& Switchboard::form_team(std::vector<PartitionId> members) {
  team_ = std::make_unique<Circle>(carrier_, ++teams_, std::move(members));
  return *team_;
}

void Switchboard::catch_up() {
  for (const EarlyFrame& frame : std::exchange(early_, {})) on_frame(frame.from, frame.content);
}

void Switchboard::on_frame(PartitionId from, ByteView content) {
  CompactReader::require(content.size() >= sizeof teams_);
  const ByteView body = content.substr(0, content.size() - sizeof teams_);
  const auto team = CompactReader(content.substr(body.size())).fixed<uint32_t>();
  if (team == 0) return everybody_->deliver(from, body);
  if (team == teams_) return team_->deliver(from, body);
  if (team < teams_) return;
  const std::lock_guard lock(mutex_);
  early_.push_back({from, Bytes(content)});
}

}  // namespace slowlight::transport
