// One value of the experiment file, with the place it came from, so that every complaint can name that place.
//
// Reading is also resolving: a default that is taken is written into the tree, which afterwards is the
// resolved experiment.yaml. So a section's parser is the only code that knows its keys and defaults. A
// default stays marked as one: see taken_defaults.hpp. Every accessor throws InputError ("FILE:LINE: KEY
// ...") if the value is absent, malformed or out of range.
#pragma once

#include <initializer_list>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.hpp"
#include "base/file.hpp"
#include "base/ids.hpp"
#include "base/rate.hpp"
#include "base/trim.hpp"
#include "experiment/formats/data_file.hpp"
#include "experiment/input_files.hpp"

namespace slowlight {

struct Document;

// A cheap handle into a Document, which must outlive it.
class Setting {
 public:
  using Names = std::initializer_list<std::string_view>;

  explicit Setting(Document& root) : node_(&root) {}

  // Whether it was given. `key:` or `key: null` counts as not given.
  explicit operator bool() const;
  bool was_never_given() const;  // not even before a change removed it
  bool is_default() const;       // a reader has put it there
  bool is_map() const;
  bool is_list() const;

  // This is a map (or absent) with none but these keys. Call it before reading any of them.
  void allow_keys(Names keys) const;

  // An entry of this map, perhaps absent.
  Setting operator[](std::string_view key) const;

  // This setting; if it is absent it first becomes `text`, written as a user would write it.
  Setting or_default(std::string_view text) const;

  // This setting; if it is absent it first becomes an empty map.
  Setting or_map() const;

  // This setting, replaced by a text that says the same more plainly.
  Setting rewrite(std::string_view text) const;

  // The one of these keys that this map has, or an absent setting. Having two is an error.
  Setting at_most_one_of(Names keys) const;

  // A list's items. Anything else that is present counts as a list of one.
  std::vector<Setting> items() const;

  // A map's entries, in the file's order, for maps whose keys the user chooses.
  std::vector<Setting> entries() const;

  const std::string& key() const;
  std::string path() const;  // "switch.ecn.min"

  const std::string& text() const;
  bool boolean() const;
  uint64_t integer(uint64_t min, uint64_t max) const;
  double number(double min, double max) const;  // "50%" is 0.5
  Duration duration() const;                    // not negative
  Duration positive_duration() const;
  VirtualTime time() const { return kTimeZero + duration(); }
  uint64_t bytes(uint64_t min, uint64_t max) const;
  Rate rate() const;

  // One value, or LEAST..MOST. While `read` is called, this setting holds the one end.
  auto range(const auto& read) const {
    const std::string whole = text();
    const size_t dots = whole.find("..");
    if (dots == std::string::npos) return std::pair(read(), read());
    if (whole.find("...") != std::string::npos)
      fail("is {}, which has three dots.\nWrite a range with two, as in 1ms..5ms.", whole);
    rewrite(trim(std::string_view(whole).substr(0, dots)));
    const auto least = read();
    rewrite(trim(std::string_view(whole).substr(dots + 2)));
    const auto most = read();
    rewrite(whole);
    if (most < least) fail("is {}, which ends before it begins.\nPut the lower end first.", whole);
    return std::pair(least, most);
  }

  // `all`, 7, h7, 0-63, or a list of these. Ascending, without repeats.
  std::vector<HostId> hosts(uint32_t host_count) const;

  // The same in the order given. A repeat is an error.
  std::vector<HostId> hosts_in_order(uint32_t host_count) const;

  // An existing file or folder, named from the experiment's folder. Absolute.
  Path file(const Path& folder) const;

  // That file, read.
  DataFile data_file(const Path& folder) const;

  // For any other question about files: a parser never asks the machine itself.
  InputFiles& files() const;

  // `names` lists the enumerators in order, from 0.
  template <class Enum>
  Enum choice(Names names) const {
    return static_cast<Enum>(index_among({names.begin(), names.end()}));
  }
  size_t index_among(std::span<const std::string_view> names) const;

  // Once all is read: refuses any value in here that no accessor has looked at, since it can have no effect.
  void refuse_unread() const;

  // Throws "FILE:LINE: KEY " + the message. Go on from the key, and end with the remedy:
  //   fail("is {}, but this link needs {}.\nRaise it, or remove the key.", ...)
  template <class... Args>
  [[noreturn]] void fail(fmt::format_string<Args...> format, Args&&... args) const {
    fail_with(fmt::format(format, std::forward<Args>(args)...));
  }

 private:
  Setting child(Document& node, std::string_view name) const;
  std::vector<std::pair<HostId, HostId>> host_ranges(uint32_t host_count) const;
  void require(std::string_view example) const;
  [[noreturn]] void fail_with(std::string_view message) const;

  Document* node_;
};

}  // namespace slowlight
