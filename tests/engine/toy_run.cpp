#include "engine/toy_run.hpp"

#include "base/held_pages.hpp"

#include <gtest/gtest.h>

#include "base/codec.hpp"
#include "engine/engine.hpp"
#include "engine/observer.hpp"
#include "engine/toy_pool.hpp"
#include "fabric/form_rule.hpp"

namespace slowlight {
namespace {

class ToyRun {
 public:
  ToyRun(const Scenario& scenario, const ToyPlacement& placement)
      : experiment_(scenario.experiment),
        placement_(placement),
        by_pods_(experiment_, scenario.topology),
        hosts_(scenario.make_hosts()),
        random_(placement.seed),
        observer_(scenario, hosts_) {
    choose_owners();
    start_engines();
    for (const auto& engine : engines_) engine->start_switches();
  }

  ToyResult run() && {
    for (VirtualTime now; now < experiment_.stop;) {
      // Short epochs while the traffic is dense.
      const Duration length = now < kTimeZero + 60us ? 15us : experiment_.stop - kTimeZero;
      const VirtualTime start = now;
      now = std::min(experiment_.stop,
                     placement_.epochs ? now + Duration(1 + random_.below(to_ps(length))) : kNever);
      run_until(now);
      if (placement_.restores && rule_) {
        rule_->join();
        follow_rule();
      }
      close_epoch(start, now);
      if (placement_.restores) restore();
    }
    size_t bodies_held = bodies_.bodies_held();
    for (const auto& pool : pools_) {
      bodies_held += pool->bodies_held();
      result_.activations += pool->activations();
    }
    EXPECT_EQ(bodies_held, observer_.in_flight());
    static_cast<Observed&>(result_) = std::move(observer_).finish();
    return std::move(result_);
  }

 private:
  static constexpr Duration kSkewBound = 50us;

  // After a restore, the cut may be another.
  void choose_owners() {
    const bool by_planes = placement_.cut == Cut::kPlanes && by_pods_.can_be_cut_by_planes() &&
                           (engines_.empty() || random_.below(4) != 0);
    engines_.clear();
    rule_.reset();
    layout_.emplace(experiment_, by_pods_.topology(), by_planes ? Cut::kPlanes : Cut::kPods);
    owners_.resize(by_pods_.elements().size());
    for (PartitionId& owner : owners_) owner = PartitionId(random_.below(placement_.partitions));
    for (ElementId id = 0; placement_.whole_racks && id < owners_.size(); ++id) {
      const uint32_t rack_hosts = layout_->topology().fat_tree().value().hosts_per_rack;
      if (layout_->element(id).rack != kNowhere)
        owners_[id] = owners_[element_of(HostId{layout_->element(id).rack * rack_hosts})];
    }
    for (ElementId id = 0; placement_.whole_pods && id < owners_.size(); ++id)
      owners_[id] = PartitionId{layout_->element(id).pod % placement_.partitions};
    for (ElementId id = 0; placement_.whole_planes && by_planes && id < owners_.size(); ++id) {
      const Element& element = layout_->element(id);
      owners_[id] =
          PartitionId{(element.rack != kNowhere ? element.rack : element.plane) % placement_.partitions};
    }
    owners_ = layout_->with_rack_parts(std::move(owners_));
    window_ = 1s;
    for (ElementId id = 0; id < owners_.size(); ++id) {
      for (const Input& input : layout_->inputs_of(id)) {
        if (placement_.short_windows || owners_[input.from] != owners_[id])
          window_ = std::min(window_, layout_->delay(input.link));
      }
    }
  }

  void start_engines() {
    pools_.clear();
    if (placement_.causal && layout_->has_two_forms())
      rule_.emplace(placement_.promised_for != nullptr ? *placement_.promised_for : experiment_, *layout_,
                    kSkewBound);
    const bool is_alone = placement_.partitions == 1 && !placement_.causal;
    for (PartitionId id = 0; id < placement_.partitions; ++id) {
      pools_.push_back(std::make_unique<ToyPool>(hosts_));
      const EngineOptions options{.owners = is_alone ? Owners{} : owners_,
                                  .self = id,
                                  .threads = placement_.threads,
                                  .pin = false,
                                  .window_max = placement_.causal ? Duration::max() : window_,
                                  .exporter =
                                      [this](unsigned, PartitionId peer, const Parcel& parcel) {
                                        const std::scoped_lock lock(exports_mutex_);
                                        exports_.emplace_back(peer, encode(parcel));
                                      },
                                  .jitter = placement_.jitter ? random_.next() : 0};
      engines_.push_back(std::make_unique<Engine>(experiment_, *layout_, *pools_.back(), bodies_, options));
    }
  }

  void run_until(VirtualTime end) {
    for (VirtualTime put_off = kNever;; ++result_.advances) {
      VirtualTime floor = std::exchange(put_off, kNever);
      for (const auto& engine : engines_) floor = std::min(floor, engine->next());
      for (const auto& [peer, bytes] : sent_parcels_) {
        for (const Packet& packet : decode<Parcel>(bytes).packets) floor = std::min(floor, packet.time);
      }
      if (census_) rule_->on_census(*std::exchange(census_, std::nullopt), floor);
      if (floor >= end) break;
      const VirtualTime cap =
          std::min({end, floor + (placement_.causal ? kSkewBound : window_), limit_of_form(floor)});
      std::vector<Engine*> unfinished;
      if (result_.advances % 4 == 0) {
        const bool gives = static_cast<double>(turns_.below(100)) < 100 * placement_.head_starts;
        for (const auto& engine : engines_) engine->give_head_starts(gives);
      }
      for (PartitionId id = 0; id < engines_.size(); ++id) {
        if (!placement_.overlaps) {
          engines_[id]->advance(cap, floor, imports(id));
        } else if (engines_[id]->advance_border(cap, floor, imports(id))) {
          unfinished.push_back(engines_[id].get());
        }
      }
      post_round();
      for (Engine* engine : unfinished) {
        put_off = std::min(put_off, engine->next());
        engine->advance(cap, floor);
        ++result_.overlaps;
      }
      hear_promises();
      for (const auto& engine : engines_) EXPECT_LE(engine->clock(), end);
    }
    take_imports();
  }

  void take_imports() {
    for (PartitionId id = 0; id < engines_.size(); ++id) engines_[id]->take(imports(id));
    sent_parcels_.clear();
  }

  VirtualTime limit_of_form(VirtualTime floor) {
    if (!rule_) return kNever;
    if (rule_->wants_survey(floor)) {
      take_imports();
      Census all;
      for (const auto& engine : engines_) all.add(engine->survey(floor));
      rule_->on_survey(all, floor);
      ++result_.surveys;
      follow_rule();
    }
    return rule_->open_window(floor);
  }

  void follow_rule() {
    if (&rule_->form() == &engines_.front()->form()) return;
    std::vector<std::vector<Handover>> by_heir(engines_.size());
    for (const auto& engine : engines_) {
      for (size_t heir = 0; Handover & handover : engine->hand_over(rule_->form(), engines_.size()))
        by_heir[heir++].push_back(std::move(handover));
    }
    for (size_t id = 0; id < engines_.size(); ++id) engines_[id]->take_over(rule_->form(), by_heir[id]);
    ++result_.changes_of_form;
  }

  void post_round() {
    if (rule_ && rule_->wants_census()) {
      census_.emplace();
      for (const auto& engine : engines_) census_->add(engine->census());
    }
    promises_.clear();
    for (ElementId id = 0; placement_.causal && id < owners_.size(); ++id) {
      promises_.push_back(engines_[owners_[id]]->progress(id));
      if (layout_->element(id).stage == Stage::kTorDown) promises_.back() += placement_.tors_overpromise;
    }
    sent_parcels_ = std::exchange(exports_, {});
  }

  void hear_promises() {
    for (ElementId id = 0; id < promises_.size(); ++id) {
      for (const auto& engine : engines_) engine->set_remote_progress(id, promises_[id]);
    }
  }

  Engine::Imports imports(PartitionId id) {
    return {sent_parcels_.size(), [this, id](unsigned thread, size_t i) {
              if (sent_parcels_[i].first == id)
                engines_[id]->accept(thread, decode<Parcel>(sent_parcels_[i].second));
            }};
  }

  void close_epoch(VirtualTime start, VirtualTime end) {
    std::vector<Segment> parts;
    for (const auto& engine : engines_)
      engine->close_epoch(parts.emplace_back(Segment{.start = start, .end = end}));
    observer_.add(std::move(parts));
  }

  void restore() {
    std::map<ElementId, Bytes> chunks;
    HeldPages pages;
    for (PartitionId id = 0; id < engines_.size(); ++id) {
      std::vector<ElementId> elements;
      for (ElementId element = 0; element < layout_->first_rack_part(); ++element) {
        if (owners_[element] == id) elements.push_back(element);
      }
      std::vector<Bytes> saved = engines_[id]->save(elements, pages.new_store());
      for (size_t i = 0; i < elements.size(); ++i) chunks[elements[i]] = std::move(saved[i]);
    }
    choose_owners();
    start_engines();
    for (const auto& [element, chunk] : chunks)
      engines_[owners_[element]]->restore(element, chunk, pages.reader);
  }

  const Experiment& experiment_;
  ToyPlacement placement_;
  Layout by_pods_;
  std::optional<Layout> layout_;
  std::vector<ToyHost> hosts_;
  Random random_, turns_{placement_.seed + 1};
  Owners owners_;
  Duration window_{};
  std::optional<FormRule> rule_;
  std::optional<Census> census_;       // of the last window
  std::vector<VirtualTime> promises_;  // likewise, by element
  ToyBodies bodies_;
  std::vector<std::unique_ptr<ToyPool>> pools_;
  std::vector<std::unique_ptr<Engine>> engines_;
  std::mutex exports_mutex_;
  std::vector<std::pair<PartitionId, Bytes>> exports_, sent_parcels_;  // in this window, and in the last

  Observer observer_;
  ToyResult result_;
};

}  // namespace

ToyResult run_on_engines(const Scenario& scenario, const ToyPlacement& placement) {
  return ToyRun(scenario, placement).run();
}

}  // namespace slowlight
