// Laying variants, scenarios, included files and --set over a document.
//
// A removal stays in the tree as an absent entry, below maps that are absent unless they were given. So it
// turns no feature on, and the section's reader still refuses a key that it does not know.
#include <algorithm>
#include <span>
#include <utility>

#include "base/error.hpp"
#include "experiment/document.hpp"
#include "experiment/limits.hpp"
#include "experiment/overrides.hpp"
#include "experiment/text.hpp"
#include "experiment/units.hpp"
#include "kernel/kernel.hpp"

namespace slowlight {
namespace {

using Kind = Document::Kind;

void replace(Document& target, Document value) {
  value.key = target.key;
  value.had_value |= target.had_value || target.kind != Kind::kAbsent;
  target = std::move(value);
}

bool holds_choices(std::string_view key) { return key == "variants" || key == "scenarios"; }

bool has_key(const Document& map, std::string_view key) {
  return std::ranges::count(map.children, key, &Document::key) != 0;
}

bool is_removal(const Document& change) { return change.kind == Kind::kAbsent && change.children.empty(); }

bool has_entries(const Document& value) { return value.kind != Kind::kList && !value.children.empty(); }

bool only_removes(const Document& change) {
  return is_removal(change) || (has_entries(change) && std::ranges::all_of(change.children, only_removes));
}

void merge(Document& base, const Document& changes) {
  if (!has_entries(changes)) {
    if (changes.kind != Kind::kMap || base.kind != Kind::kMap) replace(base, changes);
    return;
  }
  if (base.kind != Kind::kMap && !only_removes(changes)) {
    if (base.kind != Kind::kAbsent) replace(base, {});
    base.kind = Kind::kMap;
    base.origin = changes.origin;
  }
  if (base.kind == Kind::kText || base.kind == Kind::kList) return;  // which has no key to remove
  for (const Document& change : changes.children) {
    Document& old = base.entry(change.key);
    if (old.kind == Kind::kAbsent) old.origin = change.origin;
    merge(old, change);
  }
}

// Keeps every null as it is written. In a variant it is for when that is chosen, and in a program {index} is
// no removal.
void merge_as_written(Document& base, const Document& changes) {
  if (base.kind != Kind::kMap || changes.kind != Kind::kMap) return replace(base, changes);
  for (const Document& change : changes.children) merge_as_written(base.entry(change.key), change);
}

// A bare name is a variant without changes, so one that is removed must leave no entry.
bool remove_choice(Document& choices, std::string_view name) {
  return choices.children.remove_if([&](const Document& choice) { return choice.key == name; }) != 0;
}

// Gives each sysctl its whole name. A later one replaces an earlier, and a removal all that lies below it.
void flatten_sysctls(std::list<Document> entries, const std::string& prefix, std::list<Document>& flat) {
  for (Document& entry : entries) {
    entry.key.insert(0, prefix);
    std::ranges::replace(entry.key, '/', '.');
    if (has_entries(entry)) {
      flatten_sysctls(std::move(entry.children), entry.key + '.', flat);
      continue;
    }
    flat.remove_if([&](const Document& earlier) {
      const bool goes =
          earlier.key == entry.key || (is_removal(entry) && earlier.key.starts_with(entry.key + '.'));
      entry.had_value |= goes && (earlier.had_value || !is_removal(earlier));
      return goes;
    });
    flat.push_back(std::move(entry));
  }
}

void join_keys(Document& map, const auto& meaning_of) {
  if (!has_entries(map)) return;
  for (auto later = map.children.begin(); later != map.children.end();) {
    const auto earlier = std::find_if(map.children.begin(), later, [&](const Document& entry) {
      return meaning_of(entry.key) == meaning_of(later->key);
    });
    if (earlier == later) {
      ++later;
    } else {
      merge(*earlier, *later);
      later = map.children.erase(later);
    }
  }
}

// Some keys can be spelt in several ways. A change in one of them applies to what was given in another.
void join_spellings(Document& node, std::string_view parent_key = "") {
  const bool is_linuxs = parent_key == "linux";
  if (is_linuxs && node.key == "sysctl" && has_entries(node)) {
    flatten_sysctls(std::exchange(node.children, {}), "", node.children);
  } else if (is_linuxs && node.key == "config") {
    join_keys(node, option_name);
  } else if (is_linuxs && node.key == "parameters") {
    join_keys(node, module_name);
  } else if (node.key == "by_rate") {
    join_keys(node, [](const std::string& key) {
      const auto rate = parse_rate(key);
      return rate ? format_rate(*rate) : key;
    });
  }
  for (Document& part : node.children) join_spellings(part, holds_choices(parent_key) ? "" : node.key);
}

// Takes the next key from the parts between an assignment's dots: the longest that `parent` has.
std::string_view take_key(const Document& parent, std::span<const std::string_view>& parts) {
  const auto joined = [&](size_t count) {
    return std::string_view(parts[0].begin(), parts[count - 1].end());
  };
  const auto is_key = [&](std::string_view key) {
    return has_key(parent, key) || (parent.key == "by_rate" && parse_rate(key));
  };
  size_t count = parts.size();
  while (count > 1 && !is_key(joined(count))) --count;
  const std::string_view key = joined(count);
  parts = parts.subspan(count);
  return key;
}

// `path` is the parent's.
Document& descend(Document& parent, std::string_view path, std::string_view key, const Document& value) {
  if (parent.kind == Kind::kList) {
    const auto index = parse_scaled(key, 1);
    if (index && *index < parent.children.size())
      return *std::next(parent.children.begin(), static_cast<ptrdiff_t>(*index));
    throw InputError(
        "{}: {} is a list of {}, and has no item {}.\nPick an item by its number, from 0, as in "
        "programs.0.start.",
        value.origin, path, parent.children.size(), key);
  }
  if (parent.kind == Kind::kText) {
    throw InputError(
        "{}: {} is the single value {}, and has no key {}.\nSet it whole, as in {}='{{{}: ..., ...}}'.",
        value.origin, path, quoted_text(parent.text), key, path, key);
  }
  if (parent.kind == Kind::kAbsent) {
    parent.origin = value.origin;
    if (!is_removal(value)) parent.kind = Kind::kMap;
  }
  Document& entry = parent.entry(key);
  if (entry.kind == Kind::kAbsent) entry.origin = value.origin;
  return entry;
}

void assign(Document& root, std::span<const std::string_view> keys, Document value) {
  Document* target = &root;
  for (auto parts = keys; !parts.empty();) {
    const std::string_view key = take_key(*target, parts);
    target = &descend(*target, trim({keys.front().data(), key.data()}, ".["), key, value);
  }
  replace(*target, std::move(value));
  join_spellings(root);
}

void mark_as_given(Document& value) {
  value.had_value = true;
  std::ranges::for_each(value.children, mark_as_given);
}

// Any name may be a variable's or a sysctl's, so no reader can tell a slip by that.
bool holds_free_names(const Document& node) {
  return has_entries(node) && (node.key == "env" || node.key == "sysctl" || node.key == "vars");
}

bool gives(const Document& node, const Document& map, const std::string& name) {
  return std::ranges::any_of(node.children, [&](const Document& part) {
    if (node.key != map.key || !holds_free_names(node)) return gives(part, map, name);
    return !is_removal(part) && (part.key == name || part.key.starts_with(name + '.'));
  });
}

}  // namespace

void refuse_idle_removals(const Document& changed, const Document& original) {
  for (const Document& part : changed.children) {
    if (!holds_free_names(changed)) {
      refuse_idle_removals(part, original);
    } else if (is_removal(part) && !part.had_value && !gives(original, changed, part.key)) {
      throw InputError("{}: {} in {} is removed, but was never given.\nCheck its spelling, or leave it out.",
                       part.origin, part.key, changed.key);
    }
  }
}

void overlay(Document& base, const Document& changes) {
  for (const Document& change : changes.children) {
    Document& old = base.entry(change.key);
    if (old.kind == Kind::kAbsent) old.origin = change.origin;
    if (holds_choices(change.key) && has_entries(change)) {
      old.kind = Kind::kMap;
      for (const Document& choice : change.children) {
        if (is_removal(choice) && remove_choice(old, choice.key)) continue;
        merge_as_written(old.entry(choice.key), choice);
      }
    } else if (change.key == "programs") {
      merge_as_written(old, change);
    } else {
      merge(old, change);
    }
  }
  join_spellings(base);
}

bool is_about_choices(std::string_view assignment) {
  return trim(assignment).starts_with("variant") || trim(assignment).starts_with("scenario");
}

void apply_override(Document& root, const std::string& assignment) {
  const std::string given = without_varied_mark(assignment);
  constexpr size_t kShownBytes = 200;  // every value keeps a copy
  const std::string origin =
      fmt::format("--set {}{}", given.substr(0, kShownBytes), given.size() > kShownBytes ? "..." : "");
  const size_t equals = given.find('=');
  const auto keys = split(trim(std::string_view(given).substr(0, equals)), ".[]");
  if (equals == std::string::npos || keys.empty() || keys.size() > kNestingMax) {
    throw InputError("{}: this is not KEY=VALUE.\nWrite, for example, --set traffic.duration=5ms.", origin);
  }
  if (trim(std::string_view(given).substr(equals + 1)).empty())
    throw InputError("{}: the value is missing.\nGive one, or null to remove the key.", origin);
  Document value = parse_value(given.substr(equals + 1), origin);
  if (assignment.ends_with(kVariedMark)) mark_as_given(value);
  if (is_removal(value) && keys.size() > 1 && holds_choices(keys[0])) {
    Document& choices = root.entry(keys[0]);
    std::span<const std::string_view> parts = std::span(keys).subspan(1);
    const std::string_view name = take_key(choices, parts);
    if (!has_key(choices, name))
      throw InputError("{}: {} has no {} to take anything from.\nCheck its spelling.", origin, keys[0], name);
    if (parts.empty()) return void(remove_choice(choices, name));
  }
  // The old value may stand under other spellings, with which a map would be merged.
  if (value.kind == Kind::kMap) assign(root, keys, {.origin = origin});
  assign(root, keys, std::move(value));
}

}  // namespace slowlight
