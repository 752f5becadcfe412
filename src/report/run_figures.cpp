#include "report/run_figures.hpp"

#include <algorithm>
#include <future>
#include <mutex>
#include <unordered_map>

#include "base/frame_reader.hpp"
#include "base/side_by_side.hpp"
#include "base/table_reader.hpp"
#include "report/flow_story.hpp"
#include "report/greatest.hpp"
#include "report/job_timelines.hpp"
#include "report/series_figures.hpp"
#include "report/tier_figures.hpp"
#include "verify/result_list.hpp"

namespace slowlight {
namespace {

using nlohmann::json;

constexpr const char* kDropsName = "drops.csv.zst";
constexpr size_t kDropsColumnsMin = 9;

template <class Value>
using ByName = std::unordered_map<std::string, Value>;

// Counts of several kinds of event, by the place where they happened.
class Places {
 public:
  void add(std::string_view place, std::string_view kind, int64_t count) {
    if (count == 0) return;
    counts_[std::string(place)][std::string(kind)] += count;
    totals_[std::string(place)] += count;
  }

  json top() const {
    json places = json::array();
    for (const std::string& name : greatest(totals_, 24))
      places.push_back({{"name", name}, {"counts", counts_.at(name)}});
    return places;
  }

 private:
  ByName<ByName<int64_t>> counts_;
  ByName<int64_t> totals_;
};

// Each row gets one look-up, by its place and its reason together.
void count_drops(ByteView rows, ByName<int64_t>& counts) {
  std::string cells;
  const size_t columns = std::ranges::count(rows.substr(0, rows.find('\n')), ',') + 1;
  for (TableReader row(kDropsName, rows, std::max(columns, kDropsColumnsMin), 0); row.next();)
    ++counts[cells.assign(row.text(1).data(), row.text(1).size() + 1 + row.text(2).size())];
}

// The log can have tens of millions of rows, so threads take its frames in turn.
json drops(const Path& folder) {
  FrameReader file(folder / kDropsName);
  std::mutex mutex;
  const auto next_frame = [&] {
    const std::lock_guard lock(mutex);
    return file.next();
  };
  constexpr uintmax_t kBytesPerThread = 16 << 20;
  std::vector<ByName<int64_t>> shares(
      std::min<size_t>(file_size(folder / kDropsName) / kBytesPerThread + 1, busy_threads()));
  side_by_side(shares.size(), [&](size_t thread) {
    while (const std::optional<Bytes> frame = next_frame()) count_drops(file.rows_of(*frame), shares[thread]);
  });
  Places places;
  for (ByName<int64_t>& counts : shares) {
    counts.erase("place,reason");  // the header
    for (const auto& [both, count] : counts)
      places.add(both.substr(0, both.find(',')), both.substr(both.find(',') + 1), count);
  }
  return places.top();
}

// A run that is still going has no totals, and nor has an earlier model's.
json marks(const Path& folder) {
  Places places;
  const auto add = [&](const char* table, const char* header, size_t port, size_t marks) {
    for (TableReader row(folder / table, header); row.next();) {
      places.add(row.text(port), "marked", row.integer(marks));
      places.add(row.text(port), "trimmed", row.integer(marks + 1));
    }
  };
  if (verify::has_result(folder, "marks.csv")) {
    add("marks.csv", "port,marks,trims", 0, 1);
  } else if (verify::has_result(folder, "ports.csv")) {
    add("ports.csv", "start_ns,port,utilization,bytes,packets,queue_mean_bytes,queue_max_bytes,marks,trims",
        1, 7);
  }
  return places.top();
}

json paused_hosts(const Path& folder, const Topology* topology) {
  Places places;
  if (topology == nullptr || !exists(folder / "counters.csv")) return places.top();
  for (TableReader row(folder / "counters.csv", "node,nic,marks,trims,pauses,paused_ns"); row.next();) {
    const std::optional<NodeId> node = topology->find(row.text(0));
    if (!node || topology->node(*node).tier != Tier::kHost) continue;
    const std::string nic = row.text(1).empty() ? "" : fmt::format(" NIC {}", row.text(1));
    places.add(std::string(row.text(0)) + nic, "paused", row.integer(5));
  }
  return places.top();
}

json epochs(const Path& folder) {
  json epochs = json::array();
  TableReader row(folder / "epochs.csv",
                  "epoch,start_ns,end_ns,wall_s,dilation_target,dilation,limited_by,slowest_partition");
  const auto number = [&](size_t column) {
    return row.text(column).empty() ? json() : json(row.real(column));
  };
  while (row.next()) {
    epochs.push_back({{"epoch", row.integer(0)},
                      {"end_ns", row.integer(2)},
                      {"target", number(4)},
                      {"dilation", number(5)},
                      {"limited_by", row.text(6)},
                      {"slowest_partition", row.integer(7)}});
  }
  return epochs;
}

}  // namespace

json run_figures(const Path& folder, const json& summary, const RunNetwork& network,
                 std::optional<int64_t> flow) {
  const bool is_complete = summary.at("status") == "complete";
  auto story = std::async(std::launch::async, [&] {
    return is_complete ? flow_story(folder, summary, network.topology.get(), flow) : json();
  });
  const verify::Settings settings(folder);
  json figures = {{"seed", settings.text("seed").value_or("1")},
                  {"summary", summary},
                  {"drops", drops(folder)},
                  {"marks", marks(folder)},
                  {"paused_hosts", paused_hosts(folder, network.topology.get())},
                  {"has_mark_totals", verify::has_result(folder, "marks.csv")},
                  {"epochs", epochs(folder)}};
  add_interval_figures(folder, settings, summary, network, figures);
  add_series_figures(folder, settings, summary, figures);
  figures["has_network"] = network.topology != nullptr;
  figures["tiers"] = network.topology ? tier_totals(folder, *network.topology) : json::array();
  figures["timelines"] = is_complete ? job_timelines(folder, summary) : json::array();
  figures["story"] = story.get();
  return figures;
}

}  // namespace slowlight
