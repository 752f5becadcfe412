#include "experiment/setting.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "experiment/document.hpp"
#include "experiment/limits.hpp"
#include "experiment/text.hpp"
#include "experiment/units.hpp"

namespace slowlight {
namespace {

using Kind = Document::Kind;

size_t edit_distance(std::string_view a, std::string_view b) {
  std::vector<size_t> row(b.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (char letter : a) {
    size_t diagonal = row[0]++;
    for (size_t j = 1; j <= b.size(); ++j) {
      diagonal =
          std::exchange(row[j], std::min({row[j] + 1, row[j - 1] + 1, diagonal + (letter != b[j - 1])}));
    }
  }
  return row.back();
}

// "Did you mean X? " or nothing.
std::string suggestion(std::string_view given, std::span<const std::string_view> names) {
  const auto distance = [lower = lower_case(given)](std::string_view name) {
    return edit_distance(lower, name);
  };
  const auto best = std::ranges::min_element(names, {}, distance);
  if (best == names.end() || distance(*best) > 1 + best->size() / 4) return "";
  return fmt::format("Did you mean {}? ", *best);
}

// Reads a quantity with `parse`, and explains what is wrong with one that it refuses.
auto quantity(const Setting& setting, auto parse, std::string_view what, std::string_view usual_unit,
              std::string_view units) {
  const std::string_view text = trim(setting.text());
  if (const auto value = parse(text)) return *value;
  if (parse_scaled(text, 1, Rounding::kNearest)) {
    setting.fail("is {}, which has no unit.\nWrite it like {}{}. The units are {}.", text, text, usual_unit,
                 units);
  }
  setting.fail("is {}, which is not {}.\nWrite a number that is not negative, and one of the units {}.",
               quoted_text(text), what, units);
}

template <class T>
T within(const Setting& setting, T value, T min, T max, auto format) {
  if (value < min) setting.fail("is {}, but must be at least {}.\nRaise it.", setting.text(), format(min));
  if (value > max) setting.fail("is {}, but the limit is {}.\nLower it.", setting.text(), format(max));
  return value;
}

}  // namespace

Setting::operator bool() const { return node_->kind != Kind::kAbsent; }
bool Setting::was_never_given() const { return !*this && !node_->had_value; }
bool Setting::is_default() const { return node_->is_default; }
bool Setting::is_map() const { return node_->kind == Kind::kMap; }
bool Setting::is_list() const { return node_->kind == Kind::kList; }
const std::string& Setting::key() const { return node_->key; }
std::string Setting::path() const { return node_->path.empty() ? "the experiment" : node_->path; }

void Setting::fail_with(std::string_view message) const {
  throw InputError("{}: {} {}", node_->origin, path(), message);
}

void Setting::require(std::string_view example) const {
  if (!*this) fail("is missing.\nAdd it, as in \"{}: {}\".", key(), example);
}

void Setting::allow_keys(Names keys) const {
  if (*this && !is_map())
    fail("must be a map.\nGive it some of the keys {}, each as \"key: value\".", fmt::join(keys, ", "));
  for (const Document& entry : node_->children) {
    if (std::ranges::find(keys, entry.key) != keys.end()) continue;
    if (entry.key.find(':') != std::string::npos)
      (*this)[entry.key].fail("is an unknown key.\nPut a space after the colon.");
    (*this)[entry.key].fail("is an unknown key.\n{}The keys of {} are: {}.",
                            suggestion(entry.key, {keys.begin(), keys.end()}), path(), fmt::join(keys, ", "));
  }
  node_->allowed.assign(keys.begin(), keys.end());
  node_->is_read = true;
}

Setting Setting::operator[](std::string_view key) const {
  if (*this && !is_map()) fail("must be a map.\nWrite it as \"key: value\" lines, such as {}.", key);
  return child(node_->entry(key), key);
}

Setting Setting::child(Document& node, std::string_view name) const {
  node.path = node_->path.empty() ? std::string(name) : fmt::format("{}.{}", node_->path, name);
  node.files = node_->files;
  return Setting(node);
}

Setting Setting::or_default(std::string_view text) const {
  if (!*this) {
    rewrite(text);
    node_->is_default = true;
  }
  if (node_->kind == Kind::kText && node_->text == text) node_->is_read = true;
  return *this;
}

Setting Setting::or_map() const {
  if (!*this) {
    node_->kind = Kind::kMap;
    node_->is_default = true;
  }
  return *this;
}

Setting Setting::rewrite(std::string_view text) const {
  node_->kind = Kind::kText;
  node_->text = text;
  node_->children.clear();
  node_->is_read = true;
  node_->is_default = false;
  return *this;
}

Setting Setting::at_most_one_of(Names keys) const {
  Setting found = (*this)[*keys.begin()];
  for (std::string_view key : std::span(keys).subspan(1)) {
    const Setting other = (*this)[key];
    if (other && found)
      other.fail("cannot be given beside {}.\nRemove one of them (--set KEY=null does).", found.path());
    if (other) found = other;
  }
  return found;
}

std::vector<Setting> Setting::items() const {
  if (!is_list()) return *this ? std::vector{*this} : std::vector<Setting>{};
  node_->is_read = true;
  std::vector<Setting> items;
  for (Document& item : node_->children) items.push_back(child(item, std::to_string(items.size())));
  return items;
}

std::vector<Setting> Setting::entries() const {
  if (*this && !is_map()) fail("must be a map.\nWrite it as {{name: value, ...}}.");
  node_->is_read = true;
  std::vector<Setting> entries;
  for (Document& entry : node_->children) entries.push_back(child(entry, entry.key));
  return entries;
}

const std::string& Setting::text() const {
  if (!*this) fail("is missing.\nGive it a value.");
  if (node_->kind != Kind::kText)
    fail("is a {}, but must be a single value.\nIf this is text, put quotes around it.",
         is_map() ? "map" : "list");
  node_->is_read = true;
  return node_->text;
}

bool Setting::boolean() const {
  require("true");
  const std::string word = lower_case(text());
  if (word == "true" || word == "yes" || word == "on") return true;
  if (word == "false" || word == "no" || word == "off") return false;
  fail("is {}.\nWrite true or false.", quoted_text(text()));
}

uint64_t Setting::integer(uint64_t min, uint64_t max) const {
  require(std::to_string(min));
  const auto value = parse_scaled(trim(text()), 1);
  if (!value) fail("is {}.\nWrite a whole number from {} to {}.", quoted_text(text()), min, max);
  return within(*this, *value, min, max, std::identity{});
}

double Setting::number(double min, double max) const {
  require(fmt::to_string((min + max) / 2));
  const std::string_view given = trim(text());
  const bool percent = given.ends_with('%');
  const auto value = parse_number(trim(given.substr(0, given.size() - percent)));
  if (!value)
    fail("is {}.\nWrite a number from {} to {}, with a point for decimals.", quoted_text(given), min, max);
  return within(*this, percent ? *value / 100 : *value, min, max, std::identity{});
}

Duration Setting::duration() const {
  require("10ms");
  const Duration value =
      quantity(*this, parse_duration, "a time in whole picoseconds", "us", "ps, ns, us, ms, s, min and h");
  return within(*this, value, Duration::zero(), kDurationMax, format_duration);
}

Duration Setting::positive_duration() const {
  return within(*this, duration(), Duration{1}, kDurationMax, format_duration);
}

uint64_t Setting::bytes(uint64_t min, uint64_t max) const {
  require("64kB");
  const uint64_t value =
      quantity(*this, parse_bytes, "a size in whole bytes", "B", "B, kB, MB, GB, KiB, MiB and GiB");
  return within(*this, value, min, max, format_bytes);
}

Rate Setting::rate() const {
  require("100Gbps");
  const Rate value =
      quantity(*this, parse_rate, "a rate in bits per second", "Gbps", "bps, kbps, Mbps, Gbps and Tbps");
  return within(*this, value, kRateMin, kRateMax, format_rate);
}

std::vector<std::pair<HostId, HostId>> Setting::host_ranges(uint32_t host_count) const {
  require("all");
  std::vector<std::pair<HostId, HostId>> ranges;
  for (const Setting& item : items()) {
    for (std::string_view range : split(item.text(), ",")) {
      const size_t dash = range.find('-');
      auto first = parse_host(range.substr(0, dash));
      auto last = dash == range.npos ? first : parse_host(range.substr(dash + 1));
      if (range == "all") first = 0, last = host_count - 1;
      if (!first || !last || *first > *last) {
        item.fail("is {}.\nWrite all, a host such as 7, a range such as 0-63, or a list such as [0-3, 9].",
                  quoted_text(item.text()));
      }
      if (*last >= host_count)
        item.fail("names host {}, but the topology has {} hosts.\nUse 0 to {}.", *last, host_count,
                  host_count - 1);
      ranges.emplace_back(*first, *last);
    }
  }
  if (ranges.empty()) fail("names no host.\nName at least one, or write all.");
  return ranges;
}

std::vector<HostId> Setting::hosts(uint32_t host_count) const {
  auto ranges = host_ranges(host_count);
  std::ranges::sort(ranges);
  std::vector<HostId> hosts;
  for (const auto& [first, last] : ranges) {
    for (HostId host = hosts.empty() ? first : std::max(first, hosts.back() + 1U); host <= last; ++host)
      hosts.push_back(host);
  }
  return hosts;
}

std::vector<HostId> Setting::hosts_in_order(uint32_t host_count) const {
  std::vector<bool> named(host_count);
  std::vector<HostId> hosts;
  for (const auto& [first, last] : host_ranges(host_count)) {
    for (HostId host = first; host <= last; ++host) {
      if (named[host]) fail("names host {} twice.\nName each once.", host);
      named[host] = true;
      hosts.push_back(host);
    }
  }
  return hosts;
}

void Setting::refuse_unread() const {
  if (!*this) return;
  if (node_->children.empty() && !node_->is_read) {
    fail(
        "has no effect: wherever it would apply, a narrower setting takes its place.\nRemove it, or change "
        "that setting.");
  }
  for (const Setting& part : is_list() ? items() : is_map() ? entries() : std::vector<Setting>())
    part.refuse_unread();
}

InputFiles& Setting::files() const { return node_->files != nullptr ? *node_->files : InputFiles::direct(); }

Path Setting::file(const Path& folder) const {
  const Path named = folder / text();
  return files().answer(InputFiles::place_question(named), [&] {
    std::error_code error;
    const Path file = std::filesystem::canonical(named, error);
    if (error || text().empty()) {
      fail("names {}, which is not there ({}).\nPaths start from the experiment's folder, {}.",
           quoted_text(text()), error ? error.message() : "an empty name", folder.string());
    }
    return file.string();
  });
}

DataFile Setting::data_file(const Path& folder) const {
  const Path path = file(folder);
  return {path, files().text(path, kDataFileBytesMax)};
}

size_t Setting::index_among(std::span<const std::string_view> names) const {
  require(names.front());
  node_->allowed.assign(names.begin(), names.end());
  auto found = std::ranges::find(names, trim(text()));
  if (found == names.end()) found = std::ranges::find(names, lower_case(trim(text())));
  if (found == names.end())
    fail("is {}.\n{}Choose one of: {}.", quoted_text(text()), suggestion(text(), names),
         fmt::join(names, ", "));
  node_->text = *found;
  return found - names.begin();
}

}  // namespace slowlight
