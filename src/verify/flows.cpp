// Works out all that the summary says about flows again, from flows.csv.
#include <algorithm>
#include <future>
#include <map>
#include <numeric>

#include "base/side_by_side.hpp"
#include "verify/checks.hpp"
#include "verify/jobs.hpp"
#include "verify/loads.hpp"
#include "verify/record.hpp"
#include "verify/settings.hpp"

namespace slowlight::verify {
namespace {

using nlohmann::json;

constexpr std::array<const char*, 6> kSizeNames = {"0-10kB",   "10kB-100kB", "100kB-1MB",
                                                   "1MB-10MB", "over 10MB",  "all"};

constexpr size_t kDecades = kSizeNames.size() - 1;

size_t decade_of(int64_t bytes) {
  size_t decade = 0;
  for (int64_t limit = 10'000; bytes > limit && decade < 4; limit *= 10) ++decade;
  return decade;
}

struct Group {
  std::vector<double> slowdowns;
  int64_t outlived = 0;
};

double value_at(int64_t rank, std::span<const Group* const> groups) {
  std::vector<double> all;
  for (const Group* group : groups) all.insert(all.end(), group->slowdowns.begin(), group->slowdowns.end());
  std::ranges::nth_element(all, all.begin() + rank);
  return all[rank];
}

class Flows {
 public:
  explicit Flows(const Record& record)
      : record_(record), summary_(record.summary.json), loads_(record.rules.loads(record)) {}

  std::string check() {
    const Settings settings(record_.folder);
    check_settings(settings);
    has_cool_down_ = settings.time_ps("traffic.cool_down") > 0;
    std::future<void> incasts;
    const bool is_off = std::strtod(settings.text("traffic.incast.load").value_or("1").c_str(), nullptr) == 0;
    if (settings.text("traffic.incast.senders") && !is_off)
      incasts = std::async(std::launch::async, &Rules::check_incasts, &record_.rules, std::cref(record_),
                           quantity(settings.at("traffic.incast.senders")));
    const std::unique_ptr<Jobs> jobs = record_.rules.jobs(record_, settings);
    const bool has_duration = settings.time_ps("traffic.duration").has_value();
    const bool has_replies = settings.text("traffic.request_reply.load").has_value();
    if (jobs->has_any() || has_replies || !has_duration || !take_in_parts())
      take_in_order(*jobs, has_replies);
    const size_t job_count = jobs->check();
    const int64_t listed = total_ - not_awaited_ - endless_;
    const int64_t unlisted = loads_->may_lack_later_flows()
                                 ? std::max(summary_.at("flows").at("total").get<int64_t>() - listed, 0L)
                                 : 0;
    expect("/flows/total", listed + unlisted);
    expect("/flows/finished", finished_);
    check_table();
    loads_->check_deliveries();
    expect("/flows/never_due", never_due_ + unlisted);
    expect("/flows/not_awaited", not_awaited_);
    expect("/flows/endless", endless_);
    const std::string loads = loads_->check(settings, left_ != 0 && record_.summary.status == "complete");
    if (incasts.valid()) incasts.get();
    return fmt::format("{}{}and the percentiles of {} flows", loads, job_count != 0 ? "jobs, " : "", total_);
  }

 private:
  void expect(const std::string& key, const json& found) const { record_.rules.expect(record_, key, found); }

  void check_settings(const Settings& settings) const {
    expect("/flows/completion", settings.choice("traffic.completion").value_or(""));
    const auto ns_of = [&](const char* key, int64_t otherwise) {
      const std::optional<int64_t> ps = settings.time_ps(key);
      return ps ? ns_rounded_up(*ps) : otherwise;
    };
    expect("/flows/measure_from_ns", ns_of("traffic.measure.from", 0));
    // A cool-down ends the measuring by itself.
    if (const int64_t to_ns = ns_of("traffic.measure.to", kNoEnd); ns_of("traffic.cool_down", 0) == 0)
      expect("/flows/measure_to_ns", to_ns == kNoEnd ? json() : json(to_ns));
  }

  // A reply is the row after its request, which its receiver reports.
  void take_in_order(Jobs& jobs, bool has_replies) {
    int64_t ideal_done_ns = 0;
    std::vector<Wait> waits, counted;
    Aside counting;  // of the rows before
    const auto take_rows = [&](std::span<const FlowRow> flows) {
      waits.clear();
      for (const FlowRow& flow : flows) {
        __builtin_prefetch(
            flows[std::min(waits.size() + 16, flows.size() - 1)].kind.data());  // another core read it
        Wait& wait = waits.emplace_back(jobs.take(flow));
        if (has_replies && flow.kind == "reply" && !wait.is_in_job && flow.bytes != 0)
          wait.earliest_ns = ideal_done_ns;
        ideal_done_ns = flow.start_ns + flow.ideal_ns;
      }
      counting.join();
      if (flows.empty()) return;
      counted.swap(waits);
      counting.start([this, flows, own = counted.data()] {
        for (size_t row = 0; row < flows.size(); ++row) take(flows[row], own[row]);
      });
    };
    read_all_flows(record_, take_rows, [&] { counting.join(); });
  }

  // Does nothing, and returns false, if anything is amiss. Reading the table in order then tells where.
  bool take_in_parts() try {
    std::vector<std::optional<Flows>> parts(flow_parts(record_));
    side_by_side(parts.size(), [&](size_t index) {
      Flows part(record_);
      part.has_cool_down_ = has_cool_down_;
      read_flows(record_, index, parts.size(),
                 [&](const FlowRow& flow) { part.take(flow, Wait::none(flow)); });
      parts[index].emplace(std::move(part));
    });
    int64_t next_id = 0;
    for (const std::optional<Flows>& part : parts) {
      if (part->total_ != 0 && part->last_id_ + 1 != (next_id += part->total_)) return false;
    }
    for (std::optional<Flows>& part : parts) add(*part);
    return true;
  } catch (const BadRecord&) {
    return false;
  }

  void add(Flows& part) {
    loads_->add(*part.loads_);
    for (auto& [kind, groups] : part.classes_) std::ranges::move(groups, std::back_inserter(classes_[kind]));
    for (const auto count : {&Flows::total_, &Flows::finished_, &Flows::never_due_, &Flows::not_awaited_,
                             &Flows::endless_, &Flows::left_})
      this->*count += part.*count;
  }

  void take(const FlowRow& flow, const Wait& wait) {
    ++total_;
    last_id_ = flow.id;
    const bool is_finished = flow.done_ns != kNoEnd;
    const bool was_due = is_finished || wait.due_ns < record_.summary.due_by_ns;
    loads_->take(flow, wait, was_due);
    if (flow.bytes == 0) {
      ++endless_;
      return;
    }
    finished_ += is_finished ? 1 : 0;
    never_due_ += was_due ? 0 : 1;
    const bool is_measured = flow.start_ns >= measure_from_ns_ && flow.start_ns < measure_to_ns_;
    const bool is_awaited = !has_cool_down_ || is_measured || wait.is_in_job;
    left_ += is_awaited && !is_finished ? 1 : 0;
    not_awaited_ += was_due && !is_awaited && !is_finished ? 1 : 0;
    if (!is_measured || !was_due) return;
    auto kind = classes_.find(flow.kind);
    if (kind == classes_.end()) kind = classes_.try_emplace(std::string(flow.kind), kDecades).first;
    Group& group = kind->second[decade_of(flow.bytes)];
    group.slowdowns.push_back(flow.slowdown());
    group.outlived += std::min(flow.done_ns, record_.summary.due_by_ns) > load_end_ns_ ? 1 : 0;
  }

  void check_table() const {
    const json& table = summary_.at("flows").at("slowdown");
    std::vector<std::pair<std::string, std::vector<const Group*>>> rows;
    std::map<std::pair<std::string, std::string>, size_t> places;
    for (size_t place = 0; const json& row : table) places[{row.at("class"), row.at("size")}] = place++;
    for (const auto& [kind, all] : classes_) {
      for (size_t size = 0; size < kSizeNames.size(); ++size) {
        std::vector<const Group*> groups;
        for (size_t index = 0; index < all.size(); ++index) {
          if (!all[index].slowdowns.empty() && (size == kDecades || size == index % kDecades))
            groups.push_back(&all[index]);
        }
        if (groups.empty()) continue;
        const auto found = places.find({kind, kSizeNames[size]});
        if (found == places.end())
          throw BadRecord("the summary has no row for {} flows of size {}", kind, kSizeNames[size]);
        rows.emplace_back(fmt::format("/flows/slowdown/{}/", found->second), groups);
      }
    }
    side_by_side(rows.size(), [&](size_t index) { check_row(rows[index].first, rows[index].second); });
    if (rows.size() != table.size())
      throw BadRecord("the summary has a row of slowdowns for which there are no flows");
  }

  void check_row(const std::string& key, std::span<const Group* const> groups) const {
    static constexpr std::array<std::pair<const char*, int64_t>, 4> kPerMille = {
        {{"p50", 500}, {"p95", 950}, {"p99", 990}, {"p99.9", 999}}};
    // To count those below the summary's percentiles takes no copy, and the groups go side by side.
    struct Tally {
      int64_t unfinished = 0;
      double sum = 0;
      std::array<int64_t, kPerMille.size()> below{}, up_to{};
    };
    std::array<double, kPerMille.size()> claims{};
    for (size_t index = 0; index < claims.size(); ++index) {
      const json claim = summary_.value(json::json_pointer(key + kPerMille[index].first), json());
      claims[index] = claim.is_number() ? claim.get<double>() : INFINITY;
    }
    std::vector<Tally> tallies(groups.size());
    side_by_side(groups.size(), [&](size_t group) {
      Tally own;
      for (const double slowdown : groups[group]->slowdowns) {
        own.sum += slowdown;
        own.unfinished += slowdown == INFINITY ? 1 : 0;
        for (size_t index = 0; index < claims.size(); ++index) {
          own.below[index] += slowdown < claims[index] ? 1 : 0;
          own.up_to[index] += slowdown <= claims[index] ? 1 : 0;
        }
      }
      tallies[group] = own;
    });
    const auto total = [&](const auto& of) {
      decltype(of(0)) sum = 0;
      for (size_t group = 0; group < groups.size(); ++group) sum += of(group);
      return sum;
    };
    const int64_t count = total([&](size_t group) { return std::ssize(groups[group]->slowdowns); });
    expect(key + "flows", count);
    expect(key + "unfinished", total([&](size_t group) { return tallies[group].unfinished; }));
    expect(key + "outlived", total([&](size_t group) { return groups[group]->outlived; }));
    for (size_t index = 0; index < claims.size(); ++index) {
      const int64_t rank = (count * kPerMille[index].second - 1) / 1000;
      const bool is_right = total([&](size_t group) { return tallies[group].below[index]; }) <= rank &&
                            rank < total([&](size_t group) { return tallies[group].up_to[index]; });
      expect(key + kPerMille[index].first, is_right ? claims[index] : value_at(rank, groups));
    }
    expect(key + "mean",
           total([&](size_t group) { return tallies[group].sum; }) / static_cast<double>(count));
  }

  const Record& record_;
  const json& summary_;
  const int64_t measure_from_ns_ = claimed_ns(record_.summary, "measure_from_ns");
  const int64_t measure_to_ns_ = claimed_ns(record_.summary, "measure_to_ns");
  const int64_t load_end_ns_ = claimed_ns(record_.summary, "load_end_ns");

  std::unique_ptr<Loads> loads_;
  std::map<std::string, std::vector<Group>, std::less<>> classes_;  // by decade, for each part in turn
  int64_t total_ = 0;
  int64_t last_id_ = 0;
  int64_t finished_ = 0;
  int64_t never_due_ = 0;
  int64_t not_awaited_ = 0;
  int64_t endless_ = 0;
  int64_t left_ = 0;  // awaited, and unfinished
  bool has_cool_down_ = false;
};

}  // namespace

std::string check_flows(const Record& record) { return Flows(record).check(); }

}  // namespace slowlight::verify
