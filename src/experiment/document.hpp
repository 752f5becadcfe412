// The experiment file as a tree in which every value remembers where it came from: a line of the file, a
// variant or a --set. All values stay text until a Setting reads them, so `no` and `010` mean what their key
// needs.
#pragma once

#include <list>
#include <string>
#include <string_view>
#include <vector>

namespace slowlight {

class InputFiles;

struct Document {
  enum class Kind : uint8_t { kAbsent, kText, kList, kMap };

  Kind kind = Kind::kAbsent;
  std::string key;     // in a map
  std::string path;    // from the root; filled in as Setting descends
  std::string origin;  // "run.yaml:14" or "--set stop=1s"
  std::string text;
  std::list<Document> children;  // a list, so that a Setting stays valid while others are added

  // The keys or words that its reader offered. A test holds the JSON Schema to them.
  std::vector<std::string> allowed;

  bool is_read = false;     // see Setting::refuse_unread
  bool is_default = false;  // a reader put it here, and not the user

  bool had_value = false;  // before a change replaced or removed it

  InputFiles* files = nullptr;  // through which the files that it names are read; none: directly

  // The entry with this key, added as absent if there is none.
  Document& entry(std::string_view name);

  // A map that was not given has content once defaults are taken inside it.
  bool has_content() const;
};

// `name` is the file's, for messages. Throws InputError.
Document parse_document(std::string_view yaml, const std::string& name);

// The same for a text that has no lines to name.
Document parse_value(std::string_view yaml, const std::string& origin);

// Both are whole files. Maps merge key by key; any other value replaces the old one, and null removes it.
void overlay(Document& base, const Document& changes);

// Applies "a.b.0.c=VALUE", where a number picks a list's item. VALUE is YAML, and replaces the old value
// whole. A key that is there may itself have dots.
void apply_override(Document& root, const std::string& assignment);

// Ends an assignment that a sweep compares with others of its key, and so may remove what was never given.
inline constexpr const char* kVariedMark = " # varied";

// Throws InputError if a change has removed a variable, a var or a sysctl that was not there, and that no
// variant or scenario of the `original` gives either.
void refuse_idle_removals(const Document& changed, const Document& original);

// Whether it picks or changes a variant or a scenario, and so applies before those do.
bool is_about_choices(std::string_view assignment);

// The VALUE with which apply_override() gives this one. Text in brackets or braces stands for a list or a
// map.
std::string as_override_value(const Document& value);

// Leaves out what is absent.
std::string emit_document(const Document& root);

}  // namespace slowlight
