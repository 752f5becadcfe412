#include "verify/rounds.hpp"

#include "verify/claims.hpp"

namespace slowlight::verify {

void expect_round_times(const TableReader& row, size_t column, int64_t start_ns, int64_t done_ns) {
  const auto time_at = [&](size_t place) { return row.text(place).empty() ? kNoEnd : row.integer(place); };
  const bool is_done = start_ns != kNoEnd && done_ns != kNoEnd;
  row.expect(time_at(column) == start_ns && time_at(column + 1) == (is_done ? done_ns - start_ns : kNoEnd),
             "its times are not those of its flows");
}

void Rules::check_incasts(const Record& record, int64_t senders) const {
  using nlohmann::json;
  const Summary& summary = record.summary;
  const int64_t from_ns = claimed_ns(summary, "measure_from_ns"),
                to_ns = claimed_ns(summary, "measure_to_ns");
  int64_t count = 0, unfinished = 0, max_ns = 0;
  double sum_ns = 0;
  TableReader flow(record.folder / "flows.csv", "flow,src,dst,bytes,class,start_ns,fct_ns");
  for (TableReader row(record.folder / "incasts.csv", fmt::format("dst,{}", kRoundColumns)); row.next();) {
    int64_t start_ns = 0, done_ns = 0;
    for (int64_t found = 0; found < senders;) {
      row.expect(flow.next(), "flows.csv has no such flows");
      if (flow.integer(0) < row.integer(1)) continue;
      row.expect(flow.text(4) == "incast" && flow.text(2) == row.text(0), "its flows are not one incast's");
      start_ns = flow.integer(5);
      done_ns = std::max(done_ns, flow.text(6).empty() ? kNoEnd : start_ns + flow.integer(6));
      ++found;
    }
    row.expect(row.integer(3) == senders && row.integer(2) == flow.integer(0),
               "it lacks a flow for each sender");
    expect_round_times(row, 4, start_ns, done_ns);
    if (start_ns < from_ns || start_ns >= std::min(to_ns, summary.due_by_ns)) continue;
    ++count;
    unfinished += done_ns == kNoEnd ? 1 : 0;
    sum_ns += static_cast<double>(done_ns - start_ns);
    max_ns = std::max(max_ns, done_ns - start_ns);
  }
  const bool are_done = count != 0 && unfinished == 0;
  expect_claim(summary.json, "/flows/incasts/count", count);
  expect_claim(summary.json, "/flows/incasts/unfinished", unfinished);
  expect_claim(summary.json, "/flows/incasts/mean_ns",
               are_done ? json(sum_ns / static_cast<double>(count)) : json());
  expect_claim(summary.json, "/flows/incasts/max_ns", are_done ? json(max_ns) : json());
}

}  // namespace slowlight::verify
