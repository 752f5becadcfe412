#include "experiment/document.hpp"

#include <yaml-cpp/depthguard.h>
#include <yaml-cpp/eventhandler.h>
#include <yaml-cpp/yaml.h>

#include <algorithm>
#include <map>
#include <sstream>
#include <utility>

#include "base/error.hpp"
#include "experiment/limits.hpp"
#include "experiment/text.hpp"
#include "experiment/units.hpp"

namespace slowlight {
namespace {

using Kind = Document::Kind;

// It first follows the parser's events, so that no tree is built for a text past the limit on values.
class Converter : YAML::EventHandler {
 public:
  // A --set has no lines to name.
  Converter(std::string name, bool has_lines) : name_(std::move(name)), has_lines_(has_lines) {}

  Document parse(std::string_view yaml) {
    std::vector<YAML::Node> documents;
    try {
      std::istringstream stream{std::string(yaml)};
      for (YAML::Parser parser(stream); parser.HandleNextDocument(*this);) {
      }
      values_ = 0;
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
  // At a token that begins no value, such as a comma outside all brackets, yaml-cpp gives empty documents for
  // ever.
  void OnDocumentStart(const YAML::Mark& mark) override {
    if (std::exchange(document_position_, mark.pos) == mark.pos)
      throw YAML::ParserException(mark, "a stray comma or other sign stands outside all brackets");
  }
  void OnDocumentEnd() override {}
  void OnNull(const YAML::Mark& mark, YAML::anchor_t) override { count_value(mark); }
  void OnAlias(const YAML::Mark& mark, YAML::anchor_t) override { count_value(mark); }
  void OnScalar(const YAML::Mark& mark, const std::string&, YAML::anchor_t, const std::string&) override {
    count_value(mark);
  }
  void OnSequenceStart(const YAML::Mark& mark, const std::string&, YAML::anchor_t,
                       YAML::EmitterStyle::value) override {
    count_value(mark);
  }
  void OnSequenceEnd() override {}
  void OnMapStart(const YAML::Mark& mark, const std::string&, YAML::anchor_t,
                  YAML::EmitterStyle::value) override {
    count_value(mark);
  }
  void OnMapEnd() override {}

  void count_value(const YAML::Mark& mark) {
    if (++values_ <= kValuesMax) return;
    throw InputError(
        "{}: with its aliases expanded, the file passes the limit of {} values.\n"
        "Move long lists to a topology file or a flow file.",
        origin(mark), kValuesMax);
  }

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
    count_value(node.Mark());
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
  int document_position_ = -1;
  uint32_t values_ = 0;
  uint64_t text_bytes_ = 0;
};

// Other readers of YAML would take some for something other than text. A control character must be escaped,
// or the file's reader would make a line's end of a carriage return.
YAML::Emitter& emit_text(YAML::Emitter& out, const std::string& text) {
  const auto is_special = [](unsigned char c) {
    return c < ' ' || c == 0x7f || c == '{' || c == '}' || c == ':';
  };
  if (std::ranges::any_of(text, is_special)) out << YAML::DoubleQuoted;
  return out << text;
}

void emit(YAML::Emitter& out, const Document& document) {
  if (document.kind == Kind::kText) {
    emit_text(out, document.text);
  } else if (document.kind == Kind::kList) {
    const auto is_text = [](const Document& item) { return item.kind == Kind::kText; };
    if (std::ranges::all_of(document.children, is_text)) out << YAML::Flow;
    out << YAML::BeginSeq;
    for (const Document& item : document.children) emit(out, item);
    out << YAML::EndSeq;
  } else {
    out << YAML::BeginMap;
    for (const Document& entry : document.children) {
      if (entry.has_content()) emit(emit_text(out << YAML::Key, entry.key) << YAML::Value, entry);
    }
    out << YAML::EndMap;
  }
}

// On one line, with its nulls.
void emit_value(YAML::Emitter& out, const Document& value) {
  if (value.kind == Kind::kAbsent) {
    out << YAML::LowerNull << YAML::Null;
  } else if (value.kind == Kind::kText) {
    out << value.text;
  } else {
    out << YAML::Flow << (value.kind == Kind::kMap ? YAML::BeginMap : YAML::BeginSeq);
    for (const Document& part : value.children)
      emit_value(value.kind == Kind::kMap ? out << YAML::Key << part.key << YAML::Value : out, part);
    out << (value.kind == Kind::kMap ? YAML::EndMap : YAML::EndSeq);
  }
}

}  // namespace

Document& Document::entry(std::string_view name) {
  const auto found = std::ranges::find(children, name, &Document::key);
  return found != children.end()
             ? *found
             : children.emplace_back(Document{.key = std::string(name), .origin = origin});
}

bool Document::has_content() const {
  return kind != Kind::kAbsent || std::ranges::any_of(children, &Document::has_content);
}

Document parse_value(std::string_view yaml, const std::string& origin) {
  return Converter(origin, false).parse(yaml);
}

Document parse_document(std::string_view yaml, const std::string& name) {
  return Converter(name, true).parse(yaml);
}

std::string as_override_value(const Document& value) {
  if ((value.text.starts_with('[') && value.text.ends_with(']')) ||
      (value.text.starts_with('{') && value.text.ends_with('}')))
    return value.text;
  YAML::Emitter out;
  emit_value(out, value);
  return out.c_str();
}

std::string emit_document(const Document& root) {
  YAML::Emitter out;
  emit(out, root);
  return std::string(out.c_str()) + '\n';
}

}  // namespace slowlight
