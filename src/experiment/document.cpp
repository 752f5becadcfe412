#include "experiment/document.hpp"

#include <yaml-cpp/depthguard.h>
#include <yaml-cpp/yaml.h>

#include <algorithm>
#include <map>
#include <utility>

#include "base/error.hpp"
#include "experiment/limits.hpp"
#include "experiment/text.hpp"
#include "experiment/units.hpp"

namespace slowlight {
namespace {

using Kind = Document::Kind;

class Converter {
 public:
  // A --set has no lines to name.
  Converter(std::string name, bool has_lines) : name_(std::move(name)), has_lines_(has_lines) {}

  Document parse(std::string_view yaml) {
    std::vector<YAML::Node> documents;
    try {
      documents = YAML::LoadAll(std::string(yaml));
    } catch (const YAML::DeepRecursion& error) {
      throw too_deep(origin(error.mark));
    } catch (const YAML::Exception& error) {
      throw InputError(
          "{}: this is not valid YAML: {}.\nUse plain spaces, not tabs or no-break spaces; close every "
          "bracket and quote; and put quotes around text that holds any of : # [ {{ * `.",
          origin(error.mark), error.msg);
    }
    std::erase_if(documents, [](const YAML::Node& document) { return document.IsNull(); });
    if (documents.size() > 1) {
      throw InputError(
          "{}: a second YAML document begins here.\nKeep one experiment in a file, and use variants.",
          origin(documents[1].Mark()));
    }
    return documents.empty() ? Document{.origin = name_}
                             : convert(documents[0], origin(documents[0].Mark()), 0);
  }

 private:
  std::string origin(const YAML::Mark& mark) const {
    return has_lines_ ? fmt::format("{}:{}", name_, mark.line + 1) : name_;
  }

  static InputError too_deep(const std::string& where) {
    return InputError("{}: values are nested beyond the limit of {} levels.\nCheck the brackets and aliases.",
                      where, kNestingMax);
  }

  const std::string& counted_text(const YAML::Node& scalar, const std::string& where) {
    if ((text_bytes_ += scalar.Scalar().size()) <= kTextBytesMax) return scalar.Scalar();
    throw InputError(
        "{}: with its aliases expanded, the file's text passes the limit of {}.\n"
        "Put long texts in files that the programs read.",
        where, format_bytes(kTextBytesMax));
  }

  Document convert(const YAML::Node& node, const std::string& where, uint32_t depth) {
    if (depth > kNestingMax) throw too_deep(where);
    if (++values_ > kValuesMax) {
      throw InputError(
          "{}: with its aliases expanded, the file passes the limit of {} values.\n"
          "Move long lists to a topology file or a flow file.",
          where, kValuesMax);
    }
    Document document{.origin = where};
    if (node.IsScalar()) {
      document.kind = Kind::kText;
      document.text = counted_text(node, where);
    } else if (node.IsSequence()) {
      document.kind = Kind::kList;
      for (const YAML::Node& item : node)
        document.children.push_back(convert(item, origin(item.Mark()), depth + 1));
    } else if (node.IsMap()) {
      document.kind = Kind::kMap;
      document.children = convert_entries(node, depth);
    }
    return document;
  }

  std::list<Document> convert_entries(const YAML::Node& map, uint32_t depth) {
    std::list<Document> entries, inherited;
    std::map<std::string, std::string> origin_of_key;
    for (const auto& pair : map) {
      Document entry = convert(pair.second, origin(pair.first.Mark()), depth + 1);
      if (!pair.first.IsScalar())
        throw InputError("{}: a key must be a word.\nPut quotes around this text.", entry.origin);
      entry.key = counted_text(pair.first, entry.origin);
      if (entry.key == "<<" && entry.kind == Kind::kMap) {
        inherited.splice(inherited.end(), entry.children);
      } else if (entry.key == "<<" && entry.kind == Kind::kList) {
        for (Document& source : entry.children) inherited.splice(inherited.end(), source.children);
      } else if (const auto [first, is_new] = origin_of_key.emplace(entry.key, entry.origin); is_new) {
        entries.push_back(std::move(entry));
      } else {
        throw InputError("{}: {} is given twice; the first is at {}.\nRemove one, or join them.",
                         entry.origin, entry.key, first->second);
      }
    }
    for (Document& entry : inherited) {
      if (origin_of_key.emplace(entry.key, entry.origin).second) entries.push_back(std::move(entry));
    }
    return entries;
  }

  std::string name_;
  bool has_lines_;
  uint32_t values_ = 0;
  uint64_t text_bytes_ = 0;
};

void replace(Document& target, Document value) {
  value.key = target.key;
  target = std::move(value);
}

// `path` is the parent's.
Document& descend(Document& parent, std::string_view path, std::string_view key, const std::string& origin) {
  if (parent.kind == Kind::kList) {
    const auto index = parse_scaled(key, 1);
    if (index && *index < parent.children.size())
      return *std::next(parent.children.begin(), static_cast<ptrdiff_t>(*index));
    throw InputError(
        "{}: {} is a list of {}, and has no item {}.\nPick an item by its number, from 0, as in "
        "programs.0.start.",
        origin, path, parent.children.size(), key);
  }
  if (parent.kind == Kind::kText) {
    throw InputError(
        "{}: {} is the single value {}, and has no key {}.\nSet it whole, as in {}='{{{}: ..., ...}}'.",
        origin, path, quoted_text(parent.text), key, path, key);
  }
  if (std::exchange(parent.kind, Kind::kMap) == Kind::kAbsent) parent.origin = origin;
  return parent.entry(key);
}

// A map that was not given has content once defaults are taken inside it.
bool has_content(const Document& document) {
  return document.kind != Kind::kAbsent || std::ranges::any_of(document.children, has_content);
}

void emit(YAML::Emitter& out, const Document& document) {
  if (document.kind == Kind::kText) {
    // Other readers of YAML would take these for something other than text.
    // A control character must be escaped, or the file's reader would make a line's end of a carriage return.
    const auto is_special = [](unsigned char c) {
      return c < ' ' || c == 0x7f || c == '{' || c == '}' || c == ':';
    };
    if (std::ranges::any_of(document.text, is_special)) out << YAML::DoubleQuoted;
    out << document.text;
  } else if (document.kind == Kind::kList) {
    const auto is_text = [](const Document& item) { return item.kind == Kind::kText; };
    if (std::ranges::all_of(document.children, is_text)) out << YAML::Flow;
    out << YAML::BeginSeq;
    for (const Document& item : document.children) emit(out, item);
    out << YAML::EndSeq;
  } else {
    out << YAML::BeginMap;
    for (const Document& entry : document.children) {
      if (has_content(entry)) emit(out << YAML::Key << entry.key << YAML::Value, entry);
    }
    out << YAML::EndMap;
  }
}

}  // namespace

Document& Document::entry(std::string_view name) {
  const auto found = std::ranges::find(children, name, &Document::key);
  return found != children.end()
             ? *found
             : children.emplace_back(Document{.key = std::string(name), .origin = origin});
}

Document parse_document(std::string_view yaml, const std::string& name) {
  return Converter(name, true).parse(yaml);
}

void overlay(Document& base, const Document& changes) {
  if (base.kind != Kind::kMap || changes.kind != Kind::kMap) return replace(base, changes);
  for (const Document& change : changes.children) overlay(base.entry(change.key), change);
}

void apply_override(Document& root, const std::string& assignment) {
  constexpr size_t kShownBytes = 200;  // every value keeps a copy
  const std::string origin = fmt::format("--set {}{}", assignment.substr(0, kShownBytes),
                                         assignment.size() > kShownBytes ? "..." : "");
  const size_t equals = assignment.find('=');
  const auto keys = split(trim(std::string_view(assignment).substr(0, equals)), ".[]");
  if (equals == std::string::npos || keys.empty() || keys.size() > kNestingMax) {
    throw InputError("{}: this is not KEY=VALUE.\nWrite, for example, --set traffic.duration=5ms.", origin);
  }
  Document value = Converter(origin, false).parse(assignment.substr(equals + 1));
  Document* target = &root;
  for (std::string_view key : keys) {
    // Removing a key must not make the map around it, which would turn a feature on.
    if (value.kind == Kind::kAbsent && target->kind == Kind::kAbsent) return;
    const std::string_view path = trim({keys.front().data(), key.data()}, ".[");
    target = &descend(*target, path, key, origin);
  }
  replace(*target, std::move(value));
}

std::string emit_document(const Document& root) {
  YAML::Emitter out;
  emit(out, root);
  return std::string(out.c_str()) + '\n';
}

}  // namespace slowlight
