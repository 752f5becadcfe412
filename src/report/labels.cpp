#include "report/labels.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <regex>
#include <set>

#include "experiment/units.hpp"

namespace slowlight {
namespace {

// A label also names this many settings that differ in step with one that it needs.
constexpr size_t kCompanionsMax = 2;

bool is_fault(const std::string& key) {
  return key == "faults" || (key.starts_with("faults.") && std::ranges::count(key, '.') == 1);
}
bool is_version(const std::string& key) { return key.starts_with(version_key("")); }
bool is_part_of(const std::string& key, const std::string& whole) { return key.starts_with(whole + '.'); }
bool is_load(const std::string& key) { return key.starts_with("traffic.") && key.ends_with(".load"); }
bool is_overlay(const std::string& key) { return key == "variant" || key == "scenario"; }
bool is_given_name(const std::string& key) { return is_overlay(key) || key.starts_with("vars."); }

bool is_command(const std::string& key) {
  static const std::regex kCommand("programs(\\.[0-9]+)?\\.run");
  return std::regex_match(key, kCommand);
}

void flatten(const YAML::Node& node, const std::string& key, RunSettings& settings) {
  const std::string prefix = key.empty() ? "" : key + '.';
  if (node.IsMap() && is_fault(key)) {
    settings[key == "faults" ? "faults.0" : key] = describe_fault(node);
  } else if (node.IsMap()) {
    if (key.find('.') != key.npos && !std::isdigit(static_cast<unsigned char>(key.back())))
      settings[key] = kFeatureOn;
    for (const auto& entry : node) flatten(entry.second, prefix + entry.first.Scalar(), settings);
  } else if (!node.IsSequence()) {
    settings[key] = node.Scalar();
  } else if (std::all_of(node.begin(), node.end(), [](const YAML::Node& item) { return item.IsScalar(); })) {
    auto words = node.as<std::vector<std::string>>();
    std::erase_if(words, [](const std::string& word) { return word == "{index}" || word == "{flows}"; });
    settings[key] = fmt::to_string(fmt::join(words, " "));
  } else {
    for (size_t i = 0; i < node.size(); ++i) flatten(node[i], prefix + std::to_string(i), settings);
  }
}

void take_apart(const YAML::Node& node, const std::string& key, RunSettings& pieces) {
  const std::string prefix = key.empty() ? "" : key == "faults" && node.IsMap() ? "faults.0." : key + '.';
  if (node.IsMap()) {
    for (const auto& entry : node) take_apart(entry.second, prefix + entry.first.Scalar(), pieces);
  } else if (node.IsSequence()) {
    for (size_t i = 0; i < node.size(); ++i) take_apart(node[i], prefix + std::to_string(i), pieces);
  } else {
    pieces[key] = node.Scalar();
  }
}

std::string text_of(const std::string& key, const std::string& value) {
  if (is_version(key)) return value;
  if (key == kStatusKey) return value == "partial" ? value : "";
  if (is_fault(key) && value.empty()) return key == "faults.0" ? "no fault" : "no further fault";
  const bool speaks_for_itself = is_overlay(key) || key == kRunKey || is_fault(key) || is_command(key);
  return speaks_for_itself && !value.empty() ? value : key + '=' + (value.empty() ? "none" : value);
}

// Which groups are alike: for each, the first that has the same mark.
using Division = std::vector<size_t>;

template <class Mark>
Division division_by(const std::vector<Mark>& marks) {
  std::map<Mark, size_t> firsts;
  Division division;
  for (const Mark& mark : marks) division.push_back(firsts.emplace(mark, division.size()).first->second);
  return division;
}

Division refined(const Division& division, const Division& other) {
  std::vector<std::pair<size_t, size_t>> both;
  for (size_t group = 0; group < division.size(); ++group) both.emplace_back(division[group], other[group]);
  return division_by(both);
}

bool follows_from(const Division& effect, const Division& cause) { return refined(cause, effect) == cause; }

// Chooses the keys of the labels.
class Labeller {
 public:
  Labeller(std::vector<GroupSettings> groups, const std::set<std::string>& varied) : varied_(varied) {
    std::vector<std::string> sources;
    std::set<std::string> keys;
    for (GroupSettings& group : groups) {
      for (const auto& entry : group.settings) keys.insert(entry.first);
      group.settings.merge(group.pieces);
      groups_.push_back(std::move(group.settings));
      sources.push_back(std::move(group.source));
    }
    sources_ = division_by(sources);
    find_differences(keys);
    Division told(groups_.size());
    for (const Difference& difference : differences_) {
      if (is_version(difference.key) || difference.is_piece || follows_from(difference.division, told))
        continue;
      told = refined(told, difference.division);
      named_.push_back(&difference);
    }
    telling_ = named_.size();
    if (std::ranges::max(sources_) == 0) return;
    for (const Difference& difference : differences_) {
      if (is_in_a_named_whole(difference) || !is_hidden(difference)) continue;
      if (is_version(difference.key)) name_absence(difference);
      named_.push_back(&difference);
    }
  }

  std::vector<std::vector<LabelPart>> labels() const {
    std::vector<std::vector<LabelPart>> labels(groups_.size());
    for (const Difference* named : named_) {
      const std::string& key = named->key;
      std::vector<std::string> keys = {key}, in_step;
      for (const Difference& other : differences_) {
        if (is_companion(other, *named) && keys.size() <= kCompanionsMax) keys.push_back(other.key);
        if (is_in_step(other, *named) && !is_in_a_named_whole(other)) in_step.push_back(other.key);
      }
      for (size_t group = 0; group < groups_.size(); ++group) {
        std::vector<std::string> texts;
        for (const std::string& each : keys) {
          const std::string& value = groups_[group].at(each);
          if (each == key || !value.empty()) texts.push_back(text_of(each, value));
        }
        if (unread_.contains({group, key})) texts.front() = key.substr(version_key("").size()) + " not read";
        std::erase(texts, "");
        const std::string& value = groups_[group].at(key);
        labels[group].push_back(
            {key, fmt::to_string(fmt::join(texts, ", ")), value, amount_of(value), in_step});
      }
    }
    return labels;
  }

 private:
  struct Difference {
    std::string key;
    Division division;
    bool is_piece;    // of a setting
    bool has_pieces;  // that differ
  };

  // Those that say most come first: a variant's name, say, rather than all that it sets.
  void find_differences(const std::set<std::string>& whole_keys) {
    std::set<std::string> keys;
    for (const RunSettings& settings : groups_) {
      for (const auto& entry : settings) keys.insert(entry.first);
    }
    for (const std::string& key : keys) {
      std::vector<std::string> values;
      values.reserve(groups_.size());
      for (RunSettings& settings : groups_) values.push_back(settings[key]);
      Division division = division_by(values);
      const bool is_readable = key != "inputs" && !key.starts_with("program_hashes.");
      if (is_readable && std::ranges::max(division) != 0)
        differences_.push_back({key, std::move(division), !whole_keys.contains(key), false});
    }
    for (Difference& whole : differences_) {
      whole.has_pieces = !whole.is_piece && std::ranges::any_of(differences_, [&](const Difference& other) {
        return other.is_piece && is_part_of(other.key, whole.key);
      });
    }
    std::ranges::stable_sort(differences_, {}, [&](const Difference& difference) {
      const std::string& key = difference.key;
      return std::tuple(key == kRunKey, is_version(key), difference.is_piece, key != "variant",
                        !is_overlay(key), !varied_.contains(key), !is_given_name(key), !is_load(key),
                        !is_command(key), !is_fault(key), std::ranges::count(key, '.'));
    });
  }

  // A varied key's value says all that was given of it, and of what holds it.
  bool is_companion(const Difference& other, const Difference& named) const {
    const std::string& key = named.key;
    if (other.division != named.division || other.key == kRunKey) return false;
    if (std::ranges::count(named_, &other) != 0) return false;
    if (is_version(other.key) || other.is_piece != named.is_piece) return false;
    if (varied_.contains(key) && (is_part_of(other.key, key) || is_part_of(key, other.key))) return false;
    return !is_given_name(key) || is_load(other.key);
  }

  bool is_in_step(const Difference& other, const Difference& named) const {
    return std::ranges::max(sources_) != 0 && &other != &named && other.division == named.division &&
           other.key != kRunKey && !is_version(other.key) && !causes(named, other);
  }

  bool is_in_a_named_whole(const Difference& piece) const {
    return piece.is_piece && std::ranges::any_of(differences_, [&](const Difference& whole) {
             return is_part_of(piece.key, whole.key) &&
                    std::ranges::any_of(named_, [&](const Difference* named) {
                      return named == &whole || is_in_step(whole, *named);
                    });
           });
  }

  // A sweep shows that by two groups that differ in no other named key. It speaks only for the values that it
  // has, since another sweep may give what this one leaves to a default. A name that no sweep varies may
  // stand for anything. For a setting that has pieces, those are judged instead.
  bool causes(const Difference& named, const Difference& other) const {
    if (named.key == kRunKey || is_overlay(named.key) || is_part_of(named.key, other.key)) return true;
    Division rest = sources_;
    for (const Difference* each : named_) {
      if (each != &named) rest = refined(rest, each->division);
    }
    if (is_given_name(named.key) && follows_from(named.division, rest)) return true;
    std::set<size_t> showing;  // sources
    for (size_t group = 0; group < groups_.size(); ++group) {
      if (other.division[group] != other.division[rest[group]]) showing.insert(sources_[group]);
    }
    if (other.has_pieces) return !showing.empty();
    const Division pairs = refined(named.division, other.division);
    std::set<size_t> unshown(pairs.begin(), pairs.end());
    for (size_t group = 0; group < groups_.size(); ++group) {
      if (showing.contains(sources_[group]) || groups_[group].at(other.key).empty())
        unshown.erase(pairs[group]);
    }
    return !showing.empty() && unshown.empty();
  }

  // By the named keys that account for it.
  Division explained(const Difference& difference) const {
    Division alike(groups_.size());
    for (size_t place = 0; place < named_.size(); ++place) {
      const Difference& named = *named_[place];
      if ((place >= telling_ && is_version(named.key) == is_version(difference.key)) ||
          causes(named, difference))
        alike = refined(alike, named.division);
    }
    return alike;
  }

  // A group says that it did not read a file, unless that follows from its label, as from a variant's name.
  void name_absence(const Difference& version) {
    const Division alike = explained(version);
    std::set<size_t> reading;
    for (size_t group = 0; group < groups_.size(); ++group) {
      if (!groups_[group].at(version.key).empty()) reading.insert(alike[group]);
    }
    for (size_t group = 0; group < groups_.size(); ++group) {
      const std::string& value = groups_[group].at(version.key);
      if (value.empty() && reading.contains(alike[group])) unread_.emplace(group, version.key);
    }
  }

  // Whether groups of two sources differ in it, though they agree in all that accounts for it.
  bool is_hidden(const Difference& difference) const {
    const bool is_code = is_version(difference.key) || difference.key == "model";
    for (const Difference* named : named_) {
      if (named == &difference || (!is_code && named->division == difference.division)) return false;
    }
    const Division alike = explained(difference);
    std::map<size_t, std::pair<std::set<size_t>, std::set<size_t>>> seen;
    for (size_t group = 0; group < groups_.size(); ++group) {
      if (is_version(difference.key) && groups_[group].at(difference.key).empty()) continue;
      auto& [sources, values] = seen[alike[group]];
      sources.insert(sources_[group]);
      values.insert(difference.division[group]);
      if (sources.size() > 1 && values.size() > 1) return true;
    }
    return false;
  }

  const std::set<std::string>& varied_;
  std::vector<RunSettings> groups_;  // each has every key
  Division sources_;
  std::vector<Difference> differences_;
  std::vector<const Difference*> named_;
  std::set<std::pair<size_t, std::string>> unread_;  // groups, and the versions that they say they lack
  size_t telling_ = 0;                               // the first so many of those tell all groups apart
};

}  // namespace

std::optional<double> amount_of(std::string_view value) {
  if (const auto number = parse_number(value)) return number;
  if (const auto bytes = parse_bytes(value)) return *bytes;
  if (const auto time = parse_duration(value)) return to_ps(*time);
  if (const auto rate = parse_rate(value)) return rate->bits_per_second;
  const auto percent = value.ends_with('%') ? parse_number(value.substr(0, value.size() - 1)) : std::nullopt;
  return percent ? std::optional(*percent / 100) : std::nullopt;
}

RunSettings settings_in(const YAML::Node& experiment) {
  RunSettings settings{{"variant", ""}, {"scenario", ""}};
  flatten(experiment, "", settings);
  settings.erase("seed");
  settings.erase("folder");
  return settings;
}

RunSettings pieces_in(const YAML::Node& experiment) {
  YAML::Node rest = YAML::Clone(experiment);
  rest.remove("seed");
  rest.remove("folder");
  RunSettings pieces;
  take_apart(rest, "", pieces);
  return pieces;
}

bool is_told_whole(const std::string& key) { return is_fault(key) || is_command(key); }

std::string setting_at(const YAML::Node& experiment, std::string_view key) {
  if (!experiment) return "";
  if (key.empty()) {
    YAML::Node copy = YAML::Clone(experiment);
    copy.SetStyle(YAML::EmitterStyle::Flow);
    return copy.IsScalar() ? copy.Scalar() : YAML::Dump(copy);
  }
  const std::string first(key.substr(0, key.find('.')));
  key.remove_prefix(std::min(first.size() + 1, key.size()));
  if (const auto index = parse_number(first); index && *index >= 0 && experiment.IsSequence())
    return setting_at(experiment[static_cast<size_t>(*index)], key);
  if (first == "0") return setting_at(experiment, key);  // a list of one may be written as its item
  return experiment.IsMap() ? setting_at(experiment[first], key) : "";
}

std::string describe_fault(const YAML::Node& fault) {
  const auto word = [&](const char* key) { return fault[key].as<std::string>(""); };
  const auto unless = [&](const char* key, std::string_view usual) {
    return word(key).empty() || word(key) == usual ? "" : fmt::format(" {} {}", key, word(key));
  };
  const auto flag = [&](const char* key) {
    return fault[key].as<bool>(false) ? fmt::format(" {}", key) : "";
  };
  const std::string effect = unless("loss", "") + unless("rate", "") + flag("pause") + flag("crash");
  const YAML::Node hosts = fault["host"];
  const std::string listed = hosts && hosts.IsSequence()
                                 ? fmt::format("{}", fmt::join(hosts.as<std::vector<std::string>>(), ","))
                                 : word("host");
  const std::string drawn =
      word("links").empty() ? "" : fmt::format("{} of {} links", word("share"), word("links"));
  return word("link") + word("switch") + (listed.empty() ? "" : "host " + listed) + drawn +
         (effect.empty() ? " down" : effect) + unless("for", "") + unless("every", "") +
         unless("timing", "periodic") + unless("redraw", "false") + unless("at", "0s") + unless("until", "") +
         unless("reroute", "100us");
}

std::vector<std::vector<LabelPart>> labels_of(std::vector<GroupSettings> groups,
                                              const std::set<std::string>& varied) {
  return Labeller(std::move(groups), varied).labels();
}

}  // namespace slowlight
