#include "earlier/estimated_job_check.hpp"

#include <algorithm>

namespace slowlight::earlier {
namespace {

using verify::kNoEnd;

class EstimatedJobCheck final : public verify::Jobs {
 public:
  EstimatedJobCheck(const verify::Record& record, const verify::Settings& settings, bool bounds_estimates)
      : Jobs(record, settings), bounds_estimates_(bounds_estimates) {}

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
    const verify::Wait wait{due_ns(flow, row, before), row.integer(4), true, before != nullptr};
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
  bool marks_cut_jobs() const override { return bounds_estimates_; }

  const bool bounds_estimates_;
};

}  // namespace

std::unique_ptr<verify::Jobs> estimated_job_check(const verify::Record& record,
                                                  const verify::Settings& settings, bool bounds_estimates) {
  return std::make_unique<EstimatedJobCheck>(record, settings, bounds_estimates);
}

}  // namespace slowlight::earlier
