#include "experiment/taken_defaults.hpp"

#include <zlib.h>

#include <algorithm>
#include <set>

#include "experiment/setting.hpp"

namespace slowlight {
namespace {

// Visits the parts of a value before the value, and removes those for which `visit` says so.
void visit_parts(Document& node, const std::string& prefix, const auto& visit) {
  size_t index = 0;
  node.children.remove_if([&](Document& part) {
    const std::string path =
        prefix + (node.kind == Document::Kind::kList ? std::to_string(index++) : part.key);
    visit_parts(part, path + '.', visit);
    return visit(part, path);
  });
}

// "host.call_cost@0c3f9a1e", or for a map its path alone.
std::string name_in_record(const Document& value, const std::string& path) {
  if (value.kind != Document::Kind::kText) return path;
  return fmt::format("{}@{:08x}", path,
                     crc32_z(0, reinterpret_cast<const Bytef*>(value.text.data()), value.text.size()));
}

bool is_taken(const Document& value) {
  return value.is_default || (value.kind == Document::Kind::kAbsent && value.has_content());
}

// So that the file is written alike when it is resolved again.
void put_defaults_last(Document& node) {
  node.children.sort([](const Document& a, const Document& b) { return !is_taken(a) && is_taken(b); });
  for (Document& part : node.children) put_defaults_last(part);
}

}  // namespace

std::string emit_with_taken_defaults(Document& root) {
  put_defaults_last(root);
  Document record;
  Document& names = record.entry(kTakenDefaultsKey);
  names.kind = Document::Kind::kList;
  visit_parts(root, "", [&](const Document& value, const std::string& path) {
    if (is_taken(value))
      names.children.push_back({.kind = Document::Kind::kText, .text = name_in_record(value, path)});
    return false;
  });
  return emit_document(root) +
         "# When this file is run, each of these that is not edited above is worked out again.\n" +
         emit_document(record);
}

void forget_taken_defaults(Document& root) {
  if (std::ranges::count(root.children, kTakenDefaultsKey, &Document::key) == 0) return;
  std::set<std::string> names = {kTakenDefaultsKey};
  for (const Setting& name : Setting(root)[kTakenDefaultsKey].items()) names.insert(name.text());
  root.entry(kTakenDefaultsKey) = {.key = kTakenDefaultsKey};
  visit_parts(root, "", [&](const Document& value, const std::string& path) {
    return value.children.empty() && names.contains(name_in_record(value, path));
  });
}

}  // namespace slowlight
