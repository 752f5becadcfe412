#include "experiment/includes.hpp"

#include <algorithm>
#include <set>

#include "experiment/limits.hpp"
#include "experiment/setting.hpp"
#include "experiment/taken_defaults.hpp"
#include "experiment/text.hpp"
#include "experiment/units.hpp"

namespace slowlight {
namespace {

class IncludeMerger {
 public:
  IncludeMerger(const Document& root, const Path& file)
      : merged_{.kind = Document::Kind::kMap, .origin = root.origin, .files = root.files} {
    std::error_code no_place;  // as of a pipe
    open_.push_back(canonical(file, no_place));
  }

  void add(Document& document, const Path& folder) {
    for (const Setting& name : Setting(document)["include"].items()) add_named(name, folder);
    document.children.remove_if([](const Document& entry) { return entry.key == "include"; });
    overlay(merged_, document);
  }

  Document take() { return std::move(merged_); }

 private:
  void add_named(const Setting& name, const Path& folder) {
    if (!name.files().is_file(folder / name.text())) {
      name.fail("names {}, which is no file.\nThe path starts from the including file's folder, {}.",
                quoted_text(name.text()), folder.string());
    }
    const Path file = name.file(folder);
    if (std::ranges::count(open_, file) != 0)
      name.fail("names {}, which would thus include itself.\nRemove it.", file.string());
    // A second time it would undo what has been laid over it.
    if (!seen_.insert(file).second) return;
    if (seen_.size() > kIncludesMax) name.fail("passes the limit of {} files.\nJoin some.", kIncludesMax);
    Document included = parse_document(name.files().text(file, kExperimentFileBytesMax), file);
    if (const Setting root(included); root && !root.is_map())
      name.fail("names {}, which holds no settings.\nName a YAML file of \"key: value\" lines.",
                file.string());
    count(included);
    if (values_ > kValuesMax || text_bytes_ > kTextBytesMax) {
      name.fail(
          "brings the included files past the limit of {} values or {} of text.\nMove long lists to a "
          "topology "
          "file or a flow file.",
          kValuesMax, format_bytes(kTextBytesMax));
    }
    if (included.kind == Document::Kind::kAbsent) return;
    included.files = merged_.files;
    forget_taken_defaults(included);
    open_.push_back(file);
    add(included, file.parent_path());
    open_.pop_back();
  }

  void count(const Document& document) {
    ++values_;
    text_bytes_ += document.key.size() + document.text.size();
    for (const Document& part : document.children) count(part);
  }

  Document merged_;
  std::vector<Path> open_;  // each includes the next
  std::set<Path> seen_;
  uint64_t values_ = 0, text_bytes_ = 0;
};

}  // namespace

void merge_includes(Document& document, const Path& file) {
  if (std::ranges::count(document.children, "include", &Document::key) == 0) return;
  IncludeMerger merger(document, file);
  merger.add(document, absolute(file).parent_path());
  document = merger.take();
}

}  // namespace slowlight
