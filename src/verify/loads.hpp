// Works out the summary's loads and their periods again, from flows.csv and loads.csv.
#pragma once

#include <vector>

#include "verify/jobs.hpp"

namespace slowlight::verify {

class Loads {
 public:
  explicit Loads(const Record& record);

  void take(const FlowRow& flow, const Wait& wait, bool was_due);

  // `part` took other flows.
  void add(const Loads& part);

  // That hosts got the bytes of their finished flows.
  void check_deliveries() const;

  // Without a duration, it must have taken all the flows itself, in order.
  void check_span(const Settings& settings) const;

  void check(const Settings& settings) const;

 private:
  struct Host {
    int64_t offered_from = 0, offered_to = 0, sendable = 0;
    int64_t spent_waiting_max = 0;  // of offered_to
    int64_t under_way_to = 0, inside_to = 0, finished_to = 0, due_to = 0, due_from = 0;
    int64_t sent = 0;                         // flows
    int64_t last_start_ns = -1, free_ns = 0;  // as a sender
  };

  int64_t ns_to_send(size_t host, int64_t bytes) const;
  nlohmann::json load_of(int64_t bytes, int64_t to_ns) const;
  int64_t end_of_list_ns(const Settings& settings) const;
  std::vector<int64_t> offered_by_host() const;
  void check_offered() const;
  void check_carried(const Settings& settings) const;

  const Record& record_;
  const nlohmann::json& summary_;
  const bool has_model_2_figures_ = record_.summary.has_model_2_figures;
  const int64_t from_ns_ = claimed_ns(record_.summary, "load_from_ns");
  const int64_t to_ns_ = load_to_ns(record_.summary);
  const bool is_open_ =
      (has_model_2_figures_ ? to_ns_ : claimed_ns(record_.summary, "load_end_ns")) == kNoEnd;

  std::vector<Host> hosts_;
  int64_t last_offer_ns_ = 0, last_done_ns_ = 0;
  bool has_warm_up_ = false;

  int64_t first_start_ns_ = kNoEnd, last_start_ns_ = -1, instants_ = 0;
  double bits_ = 0;
  bool has_endless_ = false, has_waits_ = false, has_backlog_ = false;
};

}  // namespace slowlight::verify
