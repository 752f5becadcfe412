// Works out the loads of earlier models again, for `slowlight verify`. Like the verifier, it uses nothing
// that writes results.
#pragma once

#include "verify/loads.hpp"

namespace slowlight::earlier {

// Up to model 14 all that the stack had taken was called goodput.
std::vector<verify::LoadRow> read_model_14_loads(const verify::Record& record);

// Up to model 2 no columns told of the whole run.
std::vector<verify::LoadRow> read_model_2_loads(const verify::Record& record);

inline bool names_periods(const nlohmann::json& summary, uint32_t model) {
  return model > 1 || summary.contains("/flows/load_from_ns"_json_pointer);
}

// As in earlier/loads.cpp.
struct Model7LoadCheck : verify::Loads {
  explicit Model7LoadCheck(const verify::Record& own) : Loads(own), record(own) {}

  void take(const verify::FlowRow& flow, const verify::Wait& wait, bool was_due) override {
    Loads::take(flow, wait.is_in_job ? wait : verify::Wait::none(flow), was_due);
  }
  bool has_waits() const override { return Loads::has_waits() || marks_waits(record); }
  bool have_all_reported(size_t, const std::vector<bool>&) const override { return true; }

  const verify::Record& record;
};

// Up to model 5.
class LoadCheck final : public Model7LoadCheck {
 public:
  LoadCheck(const verify::Record& own, uint32_t model);

  void take(const verify::FlowRow& flow, const verify::Wait& wait, bool was_due) override;
  void add(const verify::Loads& part) override;
  std::string check(const verify::Settings& settings, bool was_left) const override {
    return names_periods(record.summary.json, model_) ? Loads::check(settings, was_left && model_ > 2) : "";
  }

 private:
  // As in earlier/loads.hpp.
  struct Sums {
    int64_t sendable = 0, under_way_to = 0, inside_to = 0, finished_to = 0, due_to = 0, due_from = 0;
  };

  // What may not be the flows', of the bytes that count as carried.
  struct Doubts {
    int64_t unexplained = 0, opaque = 0, moved_by_answers = 0;
  };

  void check_span(const verify::Settings& settings) const override {
    if (model_ > 2 || settings.time_ps("traffic.duration")) Loads::check_span(settings);
  }
  std::vector<int64_t> delivered_by_host() const override;
  int64_t start_of_load_ns(int64_t traffic_start_ns) const override {
    return model_ > 2 ? Loads::start_of_load_ns(traffic_start_ns) : traffic_start_ns;
  }
  int list_load_max() const override { return model_ > 2 ? Loads::list_load_max() : 4; }
  int64_t offered_until_ns(int64_t busiest_done_ns) const override {
    if (model_ > 2) return Loads::offered_until_ns(busiest_done_ns);
    return is_open_ ? busiest_done_ns : to_ns();
  }
  void check_carried(const verify::Settings& settings) const override;
  int64_t doubt_that_counts(const Doubts& doubts, const verify::Settings& settings) const;

  const uint32_t model_;
  const bool is_open_;      // the period ends with the flows
  std::vector<Sums> sums_;  // by host
  int64_t last_done_ns_ = 0;
  bool has_warm_up_ = false;
};

}  // namespace slowlight::earlier
