#include "verify/verify.hpp"

#include <yaml-cpp/exceptions.h>

#include <future>

#include "base/table_reader.hpp"
#include "verify/checks.hpp"

namespace slowlight::verify {
namespace {

Finding judge(const char* promise, const auto& check, auto&... arguments) try {
  std::string detail = check(arguments...);
  if (detail.empty()) return {promise, Finding::Verdict::kNotChecked, "the folder has no record of it"};
  return {promise, Finding::Verdict::kHolds, std::move(detail)};
} catch (const Closed& closed) {
  return {promise, Finding::Verdict::kNotChecked, closed.what(), true};
} catch (const BadRecord& bad) {
  return {promise, Finding::Verdict::kBroken, bad.what()};
} catch (const nlohmann::json::exception& error) {
  return {promise, Finding::Verdict::kBroken, fmt::format("summary.json: {}", error.what())};
} catch (const YAML::Exception& error) {
  return {promise, Finding::Verdict::kBroken, fmt::format("experiment.yaml: {}", error.what())};
}

}  // namespace

std::vector<Finding> verify_folder(const Path& folder, const Rules& rules) {
  const Record record(folder, rules);
  const auto beside = [&](const char* promise, std::string (*check)(const Record&)) {
    return std::async(std::launch::async,
                      [&record, promise, check] { return judge(promise, check, record); });
  };
  auto skew = beside("2. Clocks stay within one window", check_skew);
  auto epochs = beside("4. The results have no gap", check_epochs);
  auto dilation = beside("5. Dilation is reported", check_dilation);
  auto files = beside("Every file is whole", check_files);
  auto network = beside("The network is the experiment's", check_network);
  auto rates =
      beside("No rate exceeds its link's", [](const Record& own) { return own.rules.check_rates(own); });
  auto summary = std::async(std::launch::async, [&] { return check_summary(record); });
  auto committed = beside(kCommittedPromise, check_committed);
  DropLog drops(record);
  // The counters need the drops, which one thread reads.
  const auto check_all_of_summary = [&] {
    std::string detail = summary.get();
    rules.check_counters(record, drops);
    return detail;
  };
  return {judge("1. Packets arrive on time and in order", check_journeys, record, drops),
          skew.get(),
          judge("3. Nothing is lost silently", check_accounts, record, drops),
          epochs.get(),
          dilation.get(),
          network.get(),
          rates.get(),
          judge("The digest matches the tables", check_digest, record, drops),
          judge("The summary matches the tables", check_all_of_summary),
          files.get(),
          committed.get()};
}

}  // namespace slowlight::verify
