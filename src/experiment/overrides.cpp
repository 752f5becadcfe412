#include "experiment/overrides.hpp"

#include <algorithm>
#include <span>

#include "base/error.hpp"
#include "base/trim.hpp"
#include "experiment/document.hpp"
#include "experiment/text.hpp"

namespace slowlight {
namespace {

std::string_view key_of(std::string_view assignment) {
  return trim(assignment.substr(0, assignment.find('=')));
}

bool gives(const std::string& assignment, std::span<const std::string_view> keys) {
  if (trim(assignment).ends_with('=')) return false;  // which is refused under its own name
  Document root;
  apply_override(root, "value" + assignment.substr(key_of(assignment).data() - assignment.data() +
                                                   key_of(assignment).size()));
  const Document* at = &root.entry("value");
  for (const std::string_view key : keys) {
    if (at->kind == Document::Kind::kAbsent)
      return at == &root.children.front();  // it is labelled as removed
    if (at->kind != Document::Kind::kMap) {
      size_t index = 0;
      const auto is_item = [&](const Document&) { return std::to_string(index++) == key; };
      const auto item = std::ranges::find_if(at->children, is_item);
      if (item == at->children.end()) return false;
      at = &*item;
    } else if (const auto entry = std::ranges::find(at->children, key, &Document::key);
               entry != at->children.end()) {
      at = &*entry;
    } else {
      return false;
    }
  }
  return true;
}

}  // namespace

bool keys_overlap(std::string_view first, std::string_view second) {
  const auto left = split(key_of(first), ".[]"), right = split(key_of(second), ".[]");
  const auto [rest_of_left, rest_of_right] = std::ranges::mismatch(left, right);
  return rest_of_left == left.end() || rest_of_right == right.end();
}

std::string without_varied_mark(const std::string& assignment) {
  return assignment.ends_with(kVariedMark) ? assignment.substr(0, assignment.rfind(kVariedMark)) : assignment;
}

void refuse_overlaps(const std::vector<std::string>& assignments, size_t varied) {
  for (size_t later = 0; later < assignments.size(); ++later) {
    const auto second = split(key_of(assignments[later]), ".[]");
    for (size_t earlier = 0; earlier < later; ++earlier) {
      const auto first = split(key_of(assignments[earlier]), ".[]");
      const auto [rest_of_first, rest_of_second] = std::ranges::mismatch(first, second);
      if (second.empty() || (rest_of_first != first.end() && rest_of_second != second.end())) continue;
      if (first == second && later < varied) continue;  // the last --set of a key holds
      if (rest_of_second == second.end() ||
          (earlier >= varied && gives(assignments[earlier], {rest_of_second, second.end()}))) {
        throw InputError(
            "{} would replace what {} gives.\nGive the section first, without that key, and then the key.",
            without_varied_mark(assignments[later]), without_varied_mark(assignments[earlier]));
      }
    }
  }
}

}  // namespace slowlight
