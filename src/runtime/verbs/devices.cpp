// A host's RDMA devices as a whole: it runs the events that their NICs list, each at its time.
#include "runtime/fd/descriptors.hpp"
#include "runtime/memory/address_space.hpp"
#include "runtime/sched/host.hpp"
#include "runtime/verbs/connections.hpp"
#include "runtime/verbs/device_file.hpp"
#include "runtime/verbs/registered_memory.hpp"
#include "runtime/verbs/system_files.hpp"

namespace slowlight::runtime {
namespace verbs {
namespace {

nic::Nic& card() { return this_host().devices[0].nic; }

class Devices final : public Rdma, private nic::Relay {
 public:
  Devices() { card().set_relay(*this); }

  void begin_activation() override {
    const rdma::RdmaPort& port = rdma::RdmaPort::of(link::port());
    next_ = port.events;
    end_ = next_ + port.event_bytes;
    arm();
  }

  void end_activation() override {
    while (next_ != end_) run_next();
    timers().cancel(timer_);
    rdma::RdmaPort::of(link::port()).watch = awaits_only_watched_ ? watched_ : rdma::Watch{};
  }

  [[gnu::noinline]] void make_due_accesses() override {
    if (!is_next_due()) return;
    while (is_next_due() && accessed_by(record_at(next_))) run_next();
    arm();
  }

  void catch_up() override { memory.catch_up(); }
  void keep_pages(uint64_t begin, uint64_t end) override { memory.keep_pages(begin, end); }
  void keep_pages(const Node& file, uint64_t offset) override { memory.keep_pages(file, offset); }
  bool pins_any(uint64_t begin, uint64_t end) const override { return memory.pins_any(begin, end); }
  void move_pages(uint64_t begin, uint64_t end, uint64_t destination) override {
    memory.move_pages(begin, end, destination);
  }
  void lend_pages(const Mapping& lent) override { memory.lend_pages(lent); }
  void take_back_pages(const Mapping& lent) override { memory.take_back_pages(lent); }

  void stop_space() override {
    if (current.space->has_other_users()) return;
    bool was_in_use = false;
    for (Context& context : objects.contexts) was_in_use |= context.space == current.space && context.stop();
    if (was_in_use) await_nics();
  }

  void forget_space() override {
    for (Context& context : objects.contexts) {
      if (context.space != current.space) continue;
      context.destroy_objects();
      context.space = nullptr;
    }
  }

  void wipe() override {
    connections.wipe();
    reset_counts();
  }

  void reset_counts() override {
    for (uint32_t device = 0; device < device_count(); ++device) command_in_order<rdma::ResetPort>(device);
  }

  std::span<const Builtin> files() const override { return system_files(); }

  void begin_watch() override {
    watched_ = {};
    has_touched_watched_ = false;
  }

  void watch(uint64_t address, size_t bytes) override {
    for (const Registration& registered : memory.registrations) {
      // Shared memory may have any other address too.
      const Mapping* mapping = registered.is_shared ? current.space->find(address) : nullptr;
      for (const Pin& pin : registered.pins) {
        const Pin part = pin.file ? pin : pin.within(address, address + bytes);
        const bool may_be_seen =
            pin.file ? mapping && mapping->file : registered.context.space == current.space;
        if (part.bytes == 0 || !may_be_seen) continue;
        watched_ = {watches_any() ? std::min(watched_.begin, part.address) : part.address,
                    std::max(watched_.end, part.address + part.bytes), 1};
      }
    }
  }

  bool watches_any() const override { return watched_.end != 0; }
  bool has_touched_watched() const override { return has_touched_watched_; }
  uint64_t quiet_happenings() const override { return quiet_happenings_; }

  void await_only_watched(bool only) override {
    awaits_only_watched_ = only;
    arm();
  }

  std::optional<Poll> poll_in(const Registers& registers) override {
    if (registers.rax != __NR_write) return std::nullopt;
    const File* file = descriptors().find(static_cast<int>(registers.arguments[0]));
    if (!file || file->kind != FileKind::kVerbs || !file->writable()) return std::nullopt;
    return static_cast<const DeviceFile*>(file)->poll_in(
        {GuestPtr<void>(registers.arguments[1]), registers.arguments[2]});
  }

  Objects objects;
  RegisteredMemory memory;
  Connections connections;

 private:
  // The answers to due accesses may bear earlier times.
  template <class Command>
  Command& command_in_order(uint32_t device) {
    make_due_accesses();
    return command<Command>(device);
  }

  void stamp_packet(uint32_t index) override { command_in_order<rdma::StampPacket>(index); }
  void note_sent_inside(uint32_t index, uint32_t ip_bytes) override {
    command_in_order<rdma::SentInside>(index).ip_bytes = ip_bytes;
  }

  static const rdma::Record& record_at(const uint8_t* place) {
    return *reinterpret_cast<const rdma::Record*>(place);
  }

  // Null unless it is a quiet event.
  static const rdma::Piece* accessed_by(const rdma::Record& event) {
    if (event.kind == rdma::Kind::kPlacement) return &static_cast<const rdma::Placement&>(event).to;
    static constexpr rdma::Piece kNothing{};
    if (rdma::is_tally(event.kind)) return &kNothing;
    if (event.kind == rdma::Kind::kFetch) return &static_cast<const rdma::Fetch&>(event).from;
    return event.kind == rdma::Kind::kAtomic ? &static_cast<const rdma::Atomic&>(event).at : nullptr;
  }

  bool is_next_due() const { return next_ != end_ && record_at(next_).time <= now(); }

  // When a timer was armed depends on horizons, so this one wins every tie.
  void arm() {
    const uint8_t* first = next_;
    for (; awaits_only_watched_ && first != end_; first += record_at(first).padded_bytes()) {
      const rdma::Piece* piece = accessed_by(record_at(first));
      if (!piece || watched_.covers(*piece, false)) break;
    }
    timers().arm_first(timer_, first != end_ ? record_at(first).time : kNever);
  }

  void run_due(VirtualTime) {
    bool is_quiet = true;
    for (; is_next_due(); run_next()) is_quiet &= accessed_by(record_at(next_)) != nullptr;
    this_host().event_was_quiet = is_quiet;
    quiet_happenings_ += is_quiet;
    arm();
  }

  void run_next() {
    const rdma::Record& event = record_at(next_);
    next_ += event.padded_bytes();
    const rdma::Piece* piece = accessed_by(event);
    has_touched_watched_ |= piece && watched_.covers(*piece, false);
    switch (event.kind) {
      case rdma::Kind::kPlacement: {
        const auto& placement = static_cast<const rdma::Placement&>(event);
        return memory.store(event.nic, *piece, event.bytes > sizeof placement ? after(placement) : nullptr);
      }
      case rdma::Kind::kFetch:
        return RegisteredMemory::send(*piece,
                                      {.time = event.time, .kind = rdma::Kind::kFetched, .nic = event.nic});
      case rdma::Kind::kAtomic:
        return RegisteredMemory::run_atomic(static_cast<const rdma::Atomic&>(event));
      case rdma::Kind::kCompletion:
        return Pair::complete(static_cast<const rdma::Completion&>(event));
      case rdma::Kind::kSendsEnded:
        return Pair::note_ended(static_cast<const rdma::SendsEnded&>(event));
      case rdma::Kind::kNotice:
        return Pair::notice(static_cast<const rdma::Notice&>(event));
      case rdma::Kind::kPacketNumbers:
        return Pair::take_numbers(static_cast<const rdma::PacketNumbers&>(event));
      case rdma::Kind::kPortCounted:
        objects.port_counts[event.nic] = static_cast<const rdma::PortCounted&>(event).counts;
        return;
      case rdma::Kind::kPacketStamp: {
        const auto& stamp = static_cast<const rdma::PacketStamp&>(event);
        return card().take_stamp(event.nic, stamp.priority, stamp.first_bit);
      }
      case rdma::Kind::kPacketLeft:
        return card().count_left(event.nic, static_cast<const rdma::PacketLeft&>(event).ip_bytes);
      case rdma::Kind::kPassedInside:
        return card().pass_inside(event.nic, static_cast<const rdma::PassedInside&>(event).last_bit);
      case rdma::Kind::kPauseInside:
        return card()
            .egress(nic::Sender::kInside + event.nic)
            .pause(static_cast<const rdma::PauseInside&>(event).is_paused ? 0xff : 0);
      default:
        return connections.receive(static_cast<const rdma::ManagerDatagram&>(event));
    }
  }

  const uint8_t *next_ = nullptr, *end_ = nullptr;  // of this activation's events
  Timer timer_ = Timer::calling<&Devices::run_due>(this, Timer::InPause::kGoesOn);
  uint64_t quiet_happenings_ = 0;
  rdma::Watch watched_;
  bool has_touched_watched_ = false;
  bool awaits_only_watched_ = false;
};

Devices& devices() { return static_cast<Devices&>(*current.host->rdma); }

}  // namespace

Objects& objects() { return devices().objects; }
RegisteredMemory& registered_memory() { return devices().memory; }
Connections& connections() { return devices().connections; }

}  // namespace verbs

Rdma& start_rdma() { return *arena().create<verbs::Devices>(); }

}  // namespace slowlight::runtime
