// Works out the summary's loads and their periods again, from flows.csv and loads.csv.
#pragma once

#include <vector>

#include "verify/jobs.hpp"

namespace slowlight::verify {

class Loads {
 public:
  explicit Loads(const Record& record);
  virtual ~Loads() = default;

  virtual void take(const FlowRow& flow, const Wait& wait, bool was_due);

  // `part` took other flows.
  virtual void add(const Loads& part);

  // That hosts got the bytes of their finished flows.
  void check_deliveries() const;

  // A run that is aborted may end its loads there, and only count the flows that were to start later.
  bool may_lack_later_flows() const;

  // Without a duration, it must have taken all the flows itself, in order. `was_left` is whether the programs
  // exited with one unfinished. Returns a word for what it has checked.
  virtual std::string check(const Settings& settings, bool was_left) const;

 protected:
  // The steps of those checks.
  virtual void check_span(const Settings& settings) const;
  virtual bool has_waits() const { return has_waits_; }
  virtual bool have_all_reported(size_t host, const std::vector<bool>& plays) const;
  virtual std::vector<int64_t> delivered_by_host() const;
  virtual int64_t start_of_load_ns(int64_t traffic_start_ns) const {
    return std::min(first_start_ns_, traffic_start_ns);
  }
  virtual int list_load_max() const { return has_backlog_ ? 4 : 1; }  // any higher is a burst's
  virtual int64_t offered_until_ns(int64_t busiest_done_ns) const {
    return is_burst() ? std::max(busiest_done_ns, last_offer_ns_) : to_ns_;
  }
  virtual void check_carried(const Settings& settings) const;

  int64_t from_ns() const { return from_ns_; }
  int64_t to_ns() const { return to_ns_; }
  bool is_burst() const { return is_burst_; }
  int64_t ns_to_send(size_t link, int64_t bytes) const;
  int64_t offered_by(const FlowRow& flow,
                     int64_t offered_ns) const;  // of one that starts before the period ends
  nlohmann::json load_of(int64_t bytes, int64_t to_ns) const;
  std::vector<int64_t> offered_by_host() const;

 private:
  struct Host {
    int64_t offered_to = 0;
    int64_t spent_waiting_max = 0;  // of offered_to
    int64_t under_way_to = 0, inside_to = 0, finished_to = 0, due_to = 0;
  };

  struct Nic {
    int64_t offered_from = 0, offered_to = 0;
    int64_t sent = 0;                         // flows
    int64_t last_start_ns = -1, free_ns = 0;  // as a sender
  };

  int64_t end_of_list_ns(const Settings& settings) const;
  void check_offered() const;

  const Record& record_;
  const nlohmann::json& summary_;
  const int64_t from_ns_ = claimed_ns(record_.summary, "load_from_ns");
  const int64_t to_ns_ = record_.rules.load_to_ns(record_.summary);
  const bool is_burst_ = claimed_ns(record_.summary, "load_end_ns") == kNoEnd;

  std::vector<Host> hosts_;
  std::vector<Nic> nics_;  // by link
  int64_t last_offer_ns_ = 0, last_done_ns_ = 0;

  int64_t first_start_ns_ = kNoEnd, last_start_ns_ = -1, instants_ = 0;
  double bits_ = 0;
  bool has_endless_ = false, has_waits_ = false, has_backlog_ = false;
};

}  // namespace slowlight::verify
