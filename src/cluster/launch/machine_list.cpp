#include "cluster/launch/machine_list.hpp"

#include <fmt/format.h>

#include <iterator>
#include <map>
#include <regex>
#include <sstream>

#include "base/error.hpp"
#include "experiment/text.hpp"
#include "transport/address.hpp"

namespace slowlight {
namespace {

constexpr uint64_t kListBytesMax = 16'000'000;
constexpr size_t kMachinesMax = 65536;
constexpr size_t kWordBytesMax = 4096;

// At the commas that are outside brackets and braces.
std::vector<std::string> split_list(const std::string& text) {
  std::vector<std::string> items(1);
  int depth = 0;
  for (const char c : text) {
    depth += (c == '[' || c == '{') - (c == ']' || c == '}');
    if (c == ',' && depth == 0) {
      items.emplace_back();
    } else {
      items.back() += c;
    }
  }
  return items;
}

// Brackets with a colon inside hold an address, and stay.
void expand(const std::string& name, std::vector<std::string>& names) {
  static const std::regex group(R"(\[([^\]:]*)\]|\{([^}]*)\})");
  static const std::regex range(R"((\d{1,9})(?:-|\.\.)(\d{1,9}))");
  std::smatch found;
  if (!std::regex_search(name, found, group)) {
    if (names.size() == kMachinesMax) throw InputError("that makes more than {} machines.", kMachinesMax);
    return names.push_back(name);
  }
  const auto expand_with = [&](const std::string& part) {
    expand(found.prefix().str() + part + found.suffix().str(), names);
  };
  for (const std::string& item : split_list(found.str(1) + found.str(2))) {
    std::smatch ends;
    if (item.empty()) throw InputError("{} has an empty range.", found.str());
    if (!std::regex_match(item, ends, range)) {
      expand_with(item);
      continue;
    }
    const int first = std::stoi(ends[1]);
    const int last = std::stoi(ends[2]);
    if (last < first) throw InputError("write the range {} with its lower end first.", item);
    for (int number = first; number <= last; ++number)
      expand_with(fmt::format("{:0{}}", number, ends.length(1)));
  }
}

std::string destination_of(const std::string& name) {
  static const std::regex plain(
      R"((ssh://)?([^-\[\]{}][^\[\]{}]*@)?(\[[^\[\]]+\](:\d+)?|[^-\[\]{}][^\[\]{}]*))");
  static const std::regex with_port(R"(([^@]*@)?(\[.*\]|[^:]*):\d+)");
  if (!std::regex_match(name, plain))
    throw InputError("'{}' is no machine's name, nor a range such as node[01-16].", name);
  return std::regex_match(name, with_port) && !name.starts_with("ssh://") ? "ssh://" + name : name;
}

std::vector<std::string> names_in(const std::vector<std::string>& words) {
  if (words[0].starts_with('-') || words[0].size() > kWordBytesMax ||
      (words.size() > 1 && !words[1].starts_with("--"))) {
    throw InputError(
        "write one machine to a line, as NAME or USER@NAME, and then any options of its worker, such as "
        "--threads 8.");
  }
  std::vector<std::string> names;
  for (const std::string& item : split_list(words[0])) expand(item, names);
  return names;
}

}  // namespace

bool is_loopback(const ListedMachine& machine) {
  const std::string& destination = machine.destination;
  static const std::regex url(R"(ssh://(?:.*@)?\[?(.*?)\]?(?::\d+)?)");
  std::smatch found;
  const std::string host = std::regex_match(destination, found, url)
                               ? found.str(1)
                               : destination.substr(destination.find('@') + 1);
  return transport::NetAddress{host}.is_loopback();
}

ListedMachine standby_machine(const std::string& text) {
  static const std::regex form(R"(((?:[^:@\[]*@)?(?:\[[^\]]*:[^\]]*\]|[^:\[]+)(?::\d+)?):(.+))");
  std::smatch found;
  if (text.size() > kWordBytesMax || !std::regex_match(text, found, form))
    throw InputError("--standby is '{}'. Give MACHINE:DIR, such as node7:/scratch/results.", text);
  return {destination_of(found[1]), found[1], {"--output=" + found.str(2)}};
}

std::vector<ListedMachine> read_machines(const Path& file) {
  std::istringstream stream(read_text(file, kListBytesMax));
  std::vector<ListedMachine> machines;
  std::string line;
  for (int number = 1; std::getline(stream, line); ++number) try {
      std::istringstream text(line.substr(0, line.find('#')));
      const std::vector<std::string> words{std::istream_iterator<std::string>(text), {}};
      if (words.empty()) continue;
      std::map<std::string, int> times;
      for (const std::string& name : names_in(words)) {
        const std::string again = ++times[name] > 1 ? fmt::format(", #{}", times[name]) : "";
        machines.push_back({destination_of(name),
                            fmt::format("{} ({}:{}{})", name, file.filename().string(), number, again),
                            {words.begin() + 1, words.end()}});
      }
      if (machines.size() > kMachinesMax) throw InputError("that makes more than {} machines.", kMachinesMax);
    } catch (const InputError& error) {
      throw InputError("{}:{}: {}", file.string(), number, error.what());
    }
  if (machines.empty()) throw InputError("{} lists no machine. Write one name to a line.", file.string());
  return machines;
}

}  // namespace slowlight
