#include "earlier/verify.hpp"

#include <algorithm>
#include <set>

#include "base/model.hpp"
#include "earlier/inputs.hpp"
#include "earlier/load_check.hpp"
#include "verify/checks.hpp"

namespace slowlight::earlier {
namespace {

using nlohmann::json;
using verify::kNoEnd;
using verify::Record;

// Holds a folder's jobs to the estimates of estimated_waits.hpp.
class EstimatedJobCheck final : public verify::Jobs {
 public:
  EstimatedJobCheck(const Record& record, const verify::Settings& settings, uint32_t model)
      : Jobs(record, settings), model_(model) {}

 private:
  int64_t due_ns(const verify::FlowRow& flow, const TableReader& row, const Past* before) const {
    int64_t due_ns = flow.start_ns, earliest_ns = flow.start_ns;
    if (!row.text(1).empty()) {
      row.expect(before != nullptr, "it waits for no earlier flow of a job");
      row.expect(before->source == flow.source || before->destination == flow.source,
                 "its sender is neither end of the flow that it waits for");
      due_ns = before->done_ns == kNoEnd ? kNoEnd : std::max(due_ns, before->done_ns + row.integer(2));
      if (row.integer(2) != 0) earliest_ns = std::max(earliest_ns, before->earliest_ns + row.integer(2));
    } else {
      row.expect(row.integer(2) == 0 && row.integer(4) == flow.start_ns, "it has a wait, but for no flow");
    }
    row.expect((row.text(3).empty() ? kNoEnd : row.integer(3)) == due_ns,
               "due_ns is not when its wait was over");
    row.expect(row.integer(4) >= earliest_ns, "earliest_ns does not fit its wait");
    return due_ns;
  }

  // Leaves in `own.link` when its sender learnt that its wait was over, and any flow of its job that made it
  // so.
  verify::Wait read_wait(const verify::FlowRow& flow, const TableReader& row, Past& own) override {
    const Past* before = row.text(1).empty() ? nullptr : find(row.integer(1));
    // Up to model 2 a cool-down took no notice of jobs.
    const verify::Wait wait{due_ns(flow, row, before), row.integer(4), model_ > 2, before != nullptr};
    own.link = {.due_ns = wait.due_ns};
    int64_t lag_ns = 0;
    if (before != nullptr && wait.due_ns != kNoEnd) {
      lag_ns = lag_ns_at(flow.source, *before);
      const int64_t heard_ns = before->done_ns + row.integer(2) + lag_ns;
      own.link.due_ns = std::max(heard_ns, flow.start_ns);
      if (before->job == own.job && heard_ns >= flow.start_ns) {
        own.link.after = before->id;
        own.link.delay_ns = row.integer(2);
      }
    }
    if (own.link.due_ns != kNoEnd) own.begun_ns = std::min(own.link.due_ns, flow.done_ns);
    if (bounds_estimates_ && lag_ns < 0 && flow.done_ns != kNoEnd)
      own.begun_ns = std::min(own.begun_ns, std::max(flow.done_ns - own.alone_ns, flow.start_ns));
    if (bounds_estimates_ && !row.text(6).empty()) {
      own.begun_ns = row.integer(6);
      row.expect(own.begun_ns >= flow.start_ns && own.begun_ns <= flow.done_ns,
                 "told_ns is not within its flow's time");
    }
    return wait;
  }

  void check_links() const override {}
  void put_in_order(std::vector<Backlog>& flows) const override {
    if (model_ == 10) Jobs::put_in_order(flows);
  }
  void check_rounds() const override {
    if (model_ > 5) Jobs::check_rounds();
  }
  bool marks_cut_jobs() const override { return bounds_estimates_; }

  const uint32_t model_;
  const bool bounds_estimates_ = model_ == 10;  // by a flow's own end, and by told_ns
};

struct Model14Rules : verify::Rules {
  std::vector<verify::LoadRow> read_loads(const Record& record) const override {
    return read_model_14_loads(record);
  }
  bool changes_rates_within_packets() const override { return false; }
};

// Model 1's own folders lack what they gained if the release of model 2 rebuilt them.
class Rules final : public Model14Rules {
 public:
  Rules(const json& summary, uint32_t model)
      : model_(model), lists_jobs_(model > 1 || summary.contains("jobs")) {
    if (model <= 5) unclaimed_ = {"mean", "waiting_ns", "compute_ns", "queueing_ns", "transfer_ns"};
    if (!names_periods(summary, model))
      unclaimed_.insert(
          {"measure_from_ns", "measure_to_ns", "never_due", "not_awaited", "endless", "outlived"});
  }

  verify::Summary summary_of(const Path& folder) const override {
    verify::Summary summary = verify::read_summary(folder);
    if (model_ <= 7) summary.skew_bound_ns = kNoEnd;  // it gave its last bound, and not its widest
    if (!names_periods(summary.json, model_)) summary.due_by_ns = kNoEnd;
    if (!lists_jobs_) summary.json["jobs"] = json::array();
    return summary;
  }

  void expect(const Record& record, const std::string& key, const json& found) const override {
    if (!unclaimed_.contains(key.substr(key.rfind('/') + 1))) verify::Rules::expect(record, key, found);
  }

  std::vector<verify::LoadRow> read_loads(const Record& record) const override {
    return model_ <= 2 ? read_model_2_loads(record) : read_model_14_loads(record);
  }

  int64_t load_to_ns(const verify::Summary& summary) const override {
    const bool is_cut = model_ <= 2 && claimed_ns(summary, "measure_to_ns") != kNoEnd;
    return is_cut ? claimed_ns(summary, "offered_to_ns") : verify::Rules::load_to_ns(summary);
  }

  std::unique_ptr<verify::Loads> loads(const Record& record) const override {
    if (model_ == 10) return verify::Rules::loads(record);
    if (model_ == 7) return std::make_unique<Model7LoadCheck>(record);
    return std::make_unique<LoadCheck>(record, model_);
  }

  std::unique_ptr<verify::Jobs> jobs(const Record& record, const verify::Settings& settings) const override {
    auto jobs = std::make_unique<EstimatedJobCheck>(record, settings, model_);
    if (lists_jobs_) jobs->open(settings);
    return jobs;
  }

  void check_incasts(const Record& record, int64_t senders) const override {
    if (model_ > 5) verify::Rules::check_incasts(record, senders);
  }

  void check_counters(const Record& record, verify::DropLog& drops) const override {
    if (model_ > 5) verify::Rules::check_counters(record, drops);
  }

  std::string check_rates(const Record& record) const override {
    if (model_ > 1) return verify::Rules::check_rates(record);
    return check_total_rates(record) + "; its model's intervals are not held to them";
  }

  std::string check_epoch_skews(const Record& record, const std::vector<int64_t>& limits_ps) const override {
    if (model_ == 1 && !exists(record.folder / "skew.csv.zst")) return {};
    return verify::Rules::check_epoch_skews(record, limits_ps);
  }

  // No NIC was slowed. Up to model 5, nor were the links into a slow switch.
  bool can_slow(const Record& record, uint32_t sender) const override { return !record.is_host(sender); }
  bool is_certain(const YAML::Node& slowing) const override {
    return model_ > 5 || !slowing["switch"] || slowing["switch"].IsNull();
  }

  bool follows(int64_t last_seq, int64_t seq) const override { return last_seq < seq || model_ == 1; }
  bool is_in_loads(int64_t protocol) const override {
    return model_ <= 2 || verify::Rules::is_in_loads(protocol);
  }

 private:
  uint32_t model_;
  bool lists_jobs_;
  std::set<std::string> unclaimed_;
};

}  // namespace

std::vector<verify::Finding> verify_any_folder(const Path& folder, const verify::Plan& plan) {
  const json summary = verify::read_summary(folder).json;
  const json model = summary.value("model", json(1));
  if (!model.is_number_integer()) throw BadRecord("summary.json: the model is not a number");
  if (model > kModel) throw InputError("{} was made by a later Slowlight. Use that.", folder.string());
  require_known(model);
  const auto rules = model == kModel ? std::make_unique<verify::Rules>()
                     : model == 14   ? std::make_unique<Model14Rules>()
                                     : std::make_unique<Rules>(summary, model);
  if (model > 5) rules->plan.job_sizes = plan.job_sizes;
  if (model == kModel) rules->plan.flows = plan.flows;  // their ideal times are today's
  return verify::verify_folder(folder, *rules);
}

}  // namespace slowlight::earlier
