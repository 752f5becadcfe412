#include "results/program_counters.hpp"

#include <charconv>
#include <set>

#include "base/guest_paths.hpp"
#include "base/trim.hpp"
#include "results/host_folders.hpp"
#include "results/table_file.hpp"

namespace slowlight {
namespace {

constexpr size_t kCounterNamesMax = 256;  // each is a column of a sweep's tables

bool is_counter_name(std::string_view name) {
  return !name.empty() && name.size() <= 40 &&
         std::ranges::all_of(name, [](unsigned char c) { return isalnum(c) != 0 || c == '_'; });
}

std::optional<ProgramCounters::Counts> counts_in(std::string_view text) {
  ProgramCounters::Counts counts;
  while (!text.empty()) {
    const size_t end = std::min(text.find('\n'), text.size());
    const std::string_view row = trim(text.substr(0, end), " \t\r");
    text.remove_prefix(std::min(end + 1, text.size()));
    const size_t comma = row.find(',');
    const std::string_view name = bare_cell(row.substr(0, comma));
    const std::string_view digits = bare_cell(row.substr(comma + 1));
    if (row.empty() || (name == "name" && digits == "value")) continue;
    int64_t value = -1;
    if (comma == row.npos || !is_counter_name(name) ||
        std::from_chars(digits.begin(), digits.end(), value).ptr != digits.end() || value < 0)
      return std::nullopt;
    auto& [sum, rows] = counts[std::string(name)];
    ++rows;
    if (__builtin_add_overflow(sum, value, &sum) || counts.size() > kCounterNamesMax) return std::nullopt;
  }
  return counts;
}

// Takes from the rows those that no further program wrote. Returns how many programs owe one, if that is
// known. Earlier releases did not record who wrote what, or who owes.
std::optional<size_t> count_writers(const Path& folder, ProgramCounters::Counts& counts) {
  std::map<std::string, ProgramCounters::Counts> written;  // by the program's place
  std::set<std::string> owing;
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    if (!is_regular_file(entry.symlink_status())) continue;
    const std::string name = entry.path().filename();
    if (name.starts_with(kUncountedByFile)) owing.insert(name.substr(kUncountedByFile.size()));
    if (name.starts_with(kCountersByFile))
      written[name.substr(kCountersByFile.size())] =
          counts_in(read_file(entry)).value_or(ProgramCounters::Counts());
  }
  if (written.empty()) return std::nullopt;
  for (auto& entry : counts) {
    const size_t writers = std::ranges::count_if(written, [&](const auto& own) {
      return own.second.contains(entry.first) && (owing.empty() || owing.contains(own.first));
    });
    entry.second.rows = std::min(entry.second.rows, writers);
  }
  return owing.empty() ? std::nullopt : std::optional(owing.size());
}

}  // namespace

ProgramCounters::ProgramCounters(const OutputContext& context)
    : hosts_(context.topology.hosts()), owing_(hosts_.size()) {
  for (const auto& program : context.experiment.programs) {
    for (const HostId host : program.hosts) ++owing_[host];
  }
  TableFile table(context.files, kProgramCounterTableName, "host,name,value");
  std::vector<std::optional<Counts>> written(hosts_.size(), Counts());
  for_each_host_file(context, kCountersFile, [&](HostId host, const Path& folder, const Bytes& text) {
    if ((written[host] = counts_in(text)))
      owing_[host] = count_writers(folder, *written[host]).value_or(owing_[host]);
  });
  for (HostId host = 0; host < hosts_.size(); ++host) {
    if (std::optional<Counts>& counts = written[host]; counts && can_take(*counts)) {
      hosts_[host] = std::move(*counts);
    } else if (!warning_) {
      warning_ = fmt::format(
          "The counters ignore h{}'s {}. Write rows such as timeouts,3: up to 40 letters, digits and _, and "
          "a "
          "whole number from 0 up. A run may have {} names, and sums below 2^63.",
          host, kCountersFile, kCounterNamesMax);
    }
    for (const auto& [name, count] : hosts_[host]) {
      totals_[name].sum += count.sum;
      table.add_row("{},{},{}\n", host, name, count.sum);
    }
  }
  table.flush();
}

bool ProgramCounters::can_take(const Counts& counts) const {
  size_t names = totals_.size();
  for (const auto& [name, count] : counts) {
    const auto total = totals_.find(name);
    if (total != totals_.end() && count.sum > INT64_MAX - total->second.sum) return false;
    names += total == totals_.end() ? 1 : 0;
  }
  return names <= kCounterNamesMax;
}

ProgramCounters::Count ProgramCounters::of(HostId host, std::string_view name) const {
  const auto found = hosts_[host].find(name);
  return found != hosts_[host].end() ? found->second : Count{};
}

}  // namespace slowlight
