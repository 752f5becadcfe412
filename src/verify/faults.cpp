#include "verify/faults.hpp"

#include "base/table_reader.hpp"
#include "base/trim.hpp"

namespace slowlight::verify {
namespace {

bool has(const YAML::Node& entry, const char* key) { return entry[key] && !entry[key].IsNull(); }

bool crashes(const YAML::Node& entry) { return has(entry, "crash") && entry["crash"].as<bool>(); }

// Then a rule's links are not drawn.
bool strikes_all(const YAML::Node& entry) {
  return has(entry, "share") && (entry["share"].Scalar() == "100%" || entry["share"].as<double>(0) == 1);
}

uint32_t place_of_fault(const Record& record, std::string_view name) {
  std::string plain(trim(name, " \t"));
  while (!record.nodes.contains(plain) && plain.starts_with("h0")) plain.erase(1, 1);
  const auto found = record.nodes.find(plain);
  if (found == record.nodes.end())
    throw BadRecord("experiment.yaml has a fault at {}, which the run lacks", name);
  return found->second;
}

// "A>B", "A<>B" or "A>B#2".
std::vector<uint32_t> links_named(const Record& record, std::string_view name) {
  const std::string_view ends = name.substr(0, name.find('#'));
  const size_t arrow = ends.find('>');
  const bool is_both = ends.substr(0, arrow).ends_with('<');
  const uint32_t one = place_of_fault(record, ends.substr(0, arrow - is_both));
  const uint32_t other = place_of_fault(record, ends.substr(arrow + 1));
  const int64_t wanted = ends == name ? 0 : quantity(YAML::Node(std::string(name.substr(ends.size() + 1))));
  std::vector<uint32_t> links;
  int64_t forth = 0, back = 0;
  for (uint32_t id = 0; id < record.links.size(); ++id) {
    const LinkRow& link = record.links[id];
    const int64_t number = link.from == one && link.to == other              ? ++forth
                           : is_both && link.from == other && link.to == one ? ++back
                                                                             : 0;
    if (number != 0 && (wanted == 0 || number == wanted)) links.push_back(id);
  }
  return links;
}

bool is_among(std::string_view kind, size_t tier, size_t other_tier) {
  const auto [low, high] = std::minmax(tier, other_tier);
  const std::string_view own = low == 0 ? "host" : high == 3 ? "core" : high == 2 ? "aggregation" : "fabric";
  return kind == own || kind == "all" || (kind == "fabric" && low != 0);
}

std::vector<uint32_t> links_of(const YAML::Node& entry, const Record& record,
                               const std::vector<size_t>& tiers) {
  if (has(entry, "link")) return links_named(record, entry["link"].Scalar());
  if (has(entry, "host") && !crashes(entry)) return {};
  const std::optional<std::string> kind = has(entry, "host") ? "host" : choice_in(entry["links"]);
  const uint32_t node = kind ? 0 : place_of_fault(record, entry["switch"].as<std::string>());
  std::vector<uint32_t> links;
  for (uint32_t id = 0; id < record.links.size(); ++id) {
    const LinkRow& link = record.links[id];
    if (has(entry, "rate") && !record.rules.can_slow(record, link.from)) continue;
    if (kind ? (link.has_faults || strikes_all(entry)) && is_among(*kind, tiers[link.from], tiers[link.to])
             : link.from == node || link.to == node)
      links.push_back(id);
  }
  return links;
}

}  // namespace

Faults::Fault Faults::read(const YAML::Node& entry, std::optional<int64_t> stop_ps) {
  const auto value_or = [&](const char* key, int64_t otherwise) {
    return has(entry, key) ? quantity(entry[key]) : otherwise;
  };
  const bool is_random = choice_in(entry["timing"]) == "random";
  Fault fault{.reason = has(entry, "rate")     ? ""
                        : has(entry, "loss")   ? "link_loss"
                        : has(entry, "switch") ? "switch_down"
                                               : "link_down",
              .rate_bps = value_or("rate", 0),
              .from_ps = value_or("at", 0),
              .until_ps = value_or("until", INT64_MAX),
              .every_ps = is_random ? 0 : value_or("every", 0),
              .for_ps = value_or("for", 0),
              .is_certain = !is_random && !has(entry, "host") && (!has(entry, "links") || strikes_all(entry)),
              .has_drawn_times = is_random};
  if (fault.every_ps > 0 && stop_ps > fault.from_ps) {  // no episode begins from then on
    const int64_t last_ps = *stop_ps - 1 - (*stop_ps - 1 - fault.from_ps) % fault.every_ps;
    fault.until_ps = last_ps + std::min(fault.until_ps - last_ps, fault.for_ps);
  }
  return fault;
}

Faults::Faults(const Record& record)
    : record_(record),
      by_link_(record.links.size()),
      by_receiver_(record.nodes.size()),
      delays_ps_(record.nodes.size()) {
  const std::vector<size_t> tiers = record.tiers();
  std::vector<bool> is_struck(record.links.size());
  const Settings settings(record.folder);
  const auto stop_ps = settings.time_ps("stop");
  std::vector<YAML::Node> entries = items_of(settings.at("faults"));
  if (settings.text("topology.file")) entries.push_back(YAML::Load("{links: all, loss: its error rates}"));
  for (const YAML::Node& entry : entries) {
    const auto place = static_cast<uint32_t>(faults_.size());
    Fault& fault = faults_.emplace_back(read(entry, stop_ps));
    if (fault.rate_bps != 0) fault.is_certain &= record.rules.is_certain(entry);
    for (const uint32_t link : links_of(entry, record, tiers)) {
      by_link_[link].push_back(place);
      is_struck[link] = is_struck[link] || fault.is_certain;
      std::vector<uint32_t>& own = by_receiver_[record.links[link].to];
      if (own.empty() || own.back() != place) own.push_back(place);
    }
  }
  for (size_t id = 0; id < record.links.size(); ++id) {
    const LinkRow& link = record.links[id];
    delays_ps_[link.from] = link.delay_ps;
    if (link.has_faults ? !by_link_[id].empty() : !is_struck[id]) continue;
    throw BadRecord("the link from {} to {} has {}faults, but experiment.yaml has {} for it",
                    record.node_names[link.from], record.node_names[link.to], link.has_faults ? "" : "no ",
                    link.has_faults ? "none" : "one");
  }
}

int64_t Faults::Fault::next_change_ps(int64_t time_ps) const {
  if (time_ps < from_ps) return from_ps;
  if (time_ps >= until_ps) return INT64_MAX;
  if (every_ps == 0) return until_ps;
  const int64_t phase_ps = (time_ps - from_ps) % every_ps;
  return std::min(until_ps, time_ps - phase_ps + (phase_ps < for_ps ? for_ps : every_ps));
}

int64_t Faults::rate_bps(uint32_t link, int64_t time_ps, bool under_all) const {
  int64_t least_bps = record_.links[link].rate_bps;
  for (const uint32_t place : by_link_[link]) {
    const Fault& fault = faults_[place];
    if (fault.rate_bps != 0 && (fault.is_certain || under_all) && fault.may_cover(time_ps))
      least_bps = std::min(least_bps, fault.rate_bps);
  }
  return least_bps;
}

int64_t Faults::done_ps(uint32_t link, int64_t ip_bytes, int64_t start_ps, bool under_all) const {
  int64_t left = serialization_ps(ip_bytes, 1);  // in trillionths of a bit
  for (int64_t now_ps = start_ps;;) {
    int64_t change_ps = INT64_MAX;
    for (const uint32_t place : by_link_[link]) {
      if (faults_[place].rate_bps != 0)
        change_ps = std::min(change_ps, faults_[place].next_change_ps(now_ps));
    }
    const int64_t bps = rate_bps(link, now_ps, under_all), rest_ps = (left - 1) / bps + 1;
    if (rest_ps <= change_ps - now_ps) return now_ps + rest_ps;
    left -= bps * (change_ps - now_ps);
    now_ps = change_ps;
  }
}

bool Faults::allows_sending(uint32_t link, int64_t ip_bytes, int64_t start_ps, int64_t end_ps) const {
  const auto any_slowing = [&](const auto& test) {
    return std::ranges::any_of(
        by_link_[link], [&](uint32_t place) { return faults_[place].rate_bps != 0 && test(faults_[place]); });
  };
  const auto may_change = [&](const Fault& fault) {
    return fault.next_change_ps(start_ps) < end_ps || (fault.has_drawn_times && fault.may_cover(start_ps));
  };
  if (record_.rules.changes_rates_within_packets() && any_slowing(may_change)) {
    return ip_bytes <= UINT16_MAX && end_ps >= done_ps(link, ip_bytes, start_ps, false) &&
           end_ps <= done_ps(link, ip_bytes, start_ps, true);
  }
  const int64_t most_bps = rate_bps(link, start_ps, false);
  const auto fits = [&](int64_t bps) { return end_ps - start_ps == serialization_ps(ip_bytes, bps); };
  return fits(most_bps) || any_slowing([&](const Fault& fault) {
           return fault.rate_bps < most_bps && fault.may_cover(start_ps) && fits(fault.rate_bps);
         });
}

bool Faults::allows_drop(uint32_t node, std::string_view reason, int64_t time_ps) const {
  return std::ranges::any_of(by_receiver_[node], [&](uint32_t place) {
    return faults_[place].reason == reason && faults_[place].may_cover(time_ps - delays_ps_[node]);
  });
}

}  // namespace slowlight::verify
