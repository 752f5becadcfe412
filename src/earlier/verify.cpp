#include "earlier/verify.hpp"

#include "base/model.hpp"
#include "earlier/estimated_job_check.hpp"
#include "earlier/load_check.hpp"

namespace slowlight::earlier {
namespace {

struct Model10Rules : verify::Rules {
  Model10Rules() { slows_nics = false; }

  std::unique_ptr<verify::Jobs> jobs(const verify::Record& record,
                                     const verify::Settings& settings) const override {
    return estimated_job_check(record, settings, bounds_estimates);
  }

  bool bounds_estimates = true;  // of when a collective began
};

struct Model9Rules : Model10Rules {
  Model9Rules() { offers_replies_when_due = false; }
};

struct Model8Rules : Model9Rules {
  Model8Rules() { bursts_go_by_flows = false; }
};

struct Model7Rules : Model8Rules {
  Model7Rules() { links_keep_every_backlog = counts_reports = bounds_estimates = sums_up_skew = false; }
};

class Rules final : public Model7Rules {
 public:
  // Model 1's own folders lack what they gained if the release of model 2 rebuilt them.
  Rules(const Path& folder, const nlohmann::json& summary, uint32_t model) : model_(model) {
    lists_jobs = model > 1 || summary.contains("jobs");
    names_periods = model > 1 || summary.contains("/flows/load_from_ns"_json_pointer);
    records_skew = model > 1 || exists(folder / "skew.csv.zst");
    cuts_intervals = numbers_rise = model > 1;
    awaits_jobs = is_due_until_stop = model > 2;
    loads_leave_out_icmp = model > 3;
    has_counters_and_means = has_rounds = slows_both_ways = false;
  }

  std::vector<verify::LoadRow> read_loads(const verify::Record& record) const override {
    std::vector<verify::LoadRow> rows;
    for (const LoadRow& row : earlier::read_loads(record, model_))
      rows.push_back({.offered = row.offered, .goodput = row.goodput, .run_goodput = row.run_goodput});
    return rows;
  }

  int64_t load_to_ns(const verify::Summary& summary) const override {
    const bool is_cut = model_ <= 2 && claimed_ns(summary, "measure_to_ns") != verify::kNoEnd;
    return is_cut ? claimed_ns(summary, "offered_to_ns") : verify::Rules::load_to_ns(summary);
  }

  std::unique_ptr<verify::Loads> loads(const verify::Record& record) const override {
    return std::make_unique<LoadCheck>(record, model_);
  }

 private:
  uint32_t model_;
};

}  // namespace

std::vector<verify::Finding> verify_any_folder(const Path& folder, const verify::JobSizes& jobs) {
  const nlohmann::json summary = verify::read_summary(folder).json;
  const nlohmann::json model = summary.value("model", nlohmann::json(1));
  if (!model.is_number_integer()) throw BadRecord("summary.json: the model is not a number");
  if (model > kModel) throw InputError("{} was made by a later Slowlight. Use that.", folder.string());
  const auto verify_by = [&](auto rules) {
    rules.job_sizes = jobs;
    return verify::verify_folder(folder, rules);
  };
  if (model == kModel) return verify_by(verify::Rules());
  if (model > 9) return verify_by(Model10Rules());
  if (model > 8) return verify_by(Model9Rules());
  if (model > 7) return verify_by(Model8Rules());
  if (model > 5) return verify_by(Model7Rules());
  return verify::verify_folder(folder, Rules(folder, summary, model));
}

}  // namespace slowlight::earlier
