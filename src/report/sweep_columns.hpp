// The columns of sweep.csv, as places in a run's summary, and their values over seeds. The sweep's tables and
// the report's figures are both made from these.
#pragma once

#include <array>
#include <map>
#include <nlohmann/json.hpp>
#include <span>
#include <string>
#include <vector>

namespace slowlight {

struct SweepColumn {
  const char* name;
  const char* pointer;
};

inline constexpr std::array<SweepColumn, 11> kRunColumns{{{"status", "/status"},
                                                          {"reason", "/reason"},
                                                          {"digest", "/digest"},
                                                          {"virtual_ns", "/virtual_ns"},
                                                          {"wall_s", "/wall_s"},
                                                          {"cpu_s", "/cpu_s"},
                                                          {"packets_sent", "/packets/sent"},
                                                          {"packets_dropped", "/packets/dropped"},
                                                          {"bytes_delivered", "/bytes_delivered"},
                                                          {"offered_load", "/flows/offered_load"},
                                                          {"carried_load", "/flows/carried_load"}}};

inline constexpr std::array<SweepColumn, 16> kFlowColumns{{{"class", "/class"},
                                                           {"size", "/size"},
                                                           {"flows", "/flows"},
                                                           {"unfinished", "/unfinished"},
                                                           {"slowdown_p50", "/p50"},
                                                           {"slowdown_p95", "/p95"},
                                                           {"slowdown_p99", "/p99"},
                                                           {"slowdown_p999", "/p99.9"},
                                                           {"outlived", "/outlived"},
                                                           {"job_completion_ns", "/job/completion_ns"},
                                                           {"job_ideal_ns", "/job/ideal_ns"},
                                                           {"slowdown_mean", "/mean"},
                                                           {"job_waiting_ns", "/job/waiting_ns"},
                                                           {"job_compute_ns", "/job/compute_ns"},
                                                           {"job_queueing_ns", "/job/queueing_ns"},
                                                           {"job_transfer_ns", "/job/transfer_ns"}}};

struct CounterColumn {
  std::string name, pointer;
};

// All but the class and the size.
inline constexpr auto kFlowFigures = std::span(kFlowColumns).subspan<2>();

// Of the run too. They come last, so that the released columns keep their places.
std::vector<CounterColumn> counter_columns();

// The summary has null both for the times of incasts that did not finish and where none was measured. Here
// the former are infinite.
nlohmann::json with_infinite_incasts(nlohmann::json summary);

// By the name of its column.
std::map<std::string, int64_t> program_counters(const nlohmann::json& summary);

// What kFlowColumns point into, for each of a run's rows. A job is in its class's row for all sizes. It gets
// one even if none of its flows is measured. A null in them is infinite, and what is unknown is left out.
nlohmann::json flow_groups(const nlohmann::json& summary);

// The figures of complete runs that differ only in their seed.
class SeedFigures {
 public:
  using Values = std::map<std::string, std::vector<double>>;  // by column

  struct Row {
    std::string kind, size;  // empty for runs without flows
    size_t seeds = 0;        // that have such flows
    Values values;
  };

  void add(const nlohmann::json& written, const std::map<std::string, double>& further_figures = {});

  const std::vector<Row>& rows() const { return rows_; }  // new ones are appended
  Values of_row(size_t place) const;
  Values of_runs() const;

 private:
  size_t seeds_ = 0;
  Values of_runs_;
  std::vector<Row> rows_;
  std::map<std::pair<std::string, std::string>, size_t> places_;  // of the rows
};

}  // namespace slowlight
