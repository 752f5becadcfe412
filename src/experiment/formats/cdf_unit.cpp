#include "experiment/formats/cdf_unit.hpp"

#include <regex>
#include <utility>

#include "experiment/text.hpp"

namespace slowlight {
namespace {

// A letter for the kind of a word, w for an unknown one, or nothing for one that bears on no unit.
std::string_view kind_of(const std::string& word) {
  static const std::pair<std::string_view, std::regex> kKinds[] = {
      {"", std::regex("flows?|messages?|msgs?|distribution|dist|total|sent|bin|bucket|the|a|all|are|is|per|"
                      "given|measured|expressed")},
      {"S", std::regex("sizes?|lengths?|len|values?|numbers?|num|counts?|cnt")},
      {"C", std::regex("cdf|cum|cumulative|prob|probability|percent|percentile")},
      {"U", std::regex("units?|multiples?|(converted|divided?|multipl(y|ied)|scaled) (to|by)")},
      {"I", std::regex("in|[(\\[/]")},
      {"o", std::regex("of|for")},
      {",", std::regex("[,;|\t]")},
      {"B", std::regex("(in)?b|bytes?|octets?")},
      {"P", std::regex("packets|pkts|mss|mtus?|segments|segs")},
      {"p", std::regex("packet|pkt|segment")},
      {"K", std::regex("(in|flow|msg)?([kmgt]i?b(its?|s)?|(kilo|mega|giga|kibi|mebi)(bits?)?|bits|cells|"
                       "flits|frames|blocks|pages|words|(hundred|thousand|million)s?)")},
      {"k", std::regex("(in)?[kmg]i?|bit")},  // a unit only beside a size
      {"x", std::regex("x|\\*|\u00d7")},
      {"L", std::regex("log|ln")},
      {"M", std::regex("1(,?000)+s?|1024|1e[36]|10\\^[36]|2\\^[12]0|1460|1500")},  // a likely factor
      {"N", std::regex("[0-9].*")}};
  for (const auto& [kind, words] : kKinds)
    if (std::regex_match(word, words)) return kind;
  return "w";
}

// The kinds of a text's words: "Hadoop flowSize (1 KB)" is wSINK. A rate or a packet's size is a w.
std::string shape_of(std::string_view text) {
  static const std::regex kHump("([a-z]{2})([A-Z])"), kJoined("sizes?|lengths?|bytes?|p(?:ac)?ke?ts?");
  static const std::regex kOfNetwork(
      "(in mss|in mtu)|(?:[kmg]i?|kilo|mega|giga)?b(?:its?|ytes?)?(?:/| per )s(?:ec|econd)?\\b|[0-9]{2} "
      "?gb(?:it)?\\b|"
      "packet[ _-]?(?:size|length)|(?:mtu|mss)[ =:]*(?:of |is )?[0-9]+|[0-9]+[ -]?(?:b|bytes?)? "
      "(?:mtu|mss)\\b");
  static const std::regex kWord(
      "(?:converted|divided?|multipl(?:y|ied)|scaled) (?:to|by)\\b|[a-z]+|"
      "[0-9]+(?:[.e^][0-9]+|,000)*(?:s\\b)?|[(\\[/*,;|\t]|[^ -~\t]+|[<>](?=[ =]*[0-9])");
  std::string words = lower_case(std::regex_replace(std::string(text.substr(0, 500)), kHump, "$1 $2"));
  words = std::regex_replace(std::regex_replace(words, kOfNetwork, " $1 network "), kJoined, " $& ");
  std::string shape;
  for (std::sregex_iterator word(words.begin(), words.end(), kWord), end; word != end; ++word)
    shape += kind_of(word->str());
  return shape;
}

// A unit's name anywhere but in a rate, an amount that stands alone, "a packet trace" or "MSS = 1460".
// The shape misses those after a label, as in "column 1: KB", and those that are joined to a word.
bool mentions_unit(const std::string& text) {
  static const std::regex kOfNetwork(
      "(?:[kmg]i?|kilo|mega|giga)?b(?:its?|ytes?)?(?:/| per )s|packet[ _-]?(?:size|length)|"
      "mtu[ =:]*(?:of |is )?[0-9]+");
  static const std::regex kRemark(
      "(?:^|[^a-z0-9])[0-9]+[ -]?[a-z]+(?: mtu| mss| packets)?|packet[ _-](?!count)[a-z]+|"
      "mss[ =:]*(?:of |is )?[0-9]+");
  static const std::regex kUnit(
      "(?:^|[^a-z]|(?:sizes?|length)(?:in)?|num)(?:[kmg]i?b(?:ytes?|its?)?|(?:kilo|mega|giga)(?:bytes?|bits?)"
      "|bits|n?p(?:ac)?ke?ts?|mss|mtus?|segments)(?:$|[^a-z])");
  return std::regex_search(std::regex_replace(std::regex_replace(text, kOfNetwork, " "), kRemark, " "),
                           kUnit);
}

// "size x100", "scaled down by 1000", "size in 1500B MTU", "size (MSS 1460)".
bool hints_at_factor(const std::string& text) {
  static const std::regex kFactor(
      "(?:size|length|byte)s?[ ,:(\\[]*(?:x|\\*|\u00d7) ?[0-9]|scaled[ -]?(?:down|up)|"
      "sizes? ?[(\\[][0-9]+ ?gb[)\\]]|"
      "(?:size|length|unit)s?(?: are| is)?(?: in| of| ?[(\\[:=]) ?(?:[0-9]+[ -]?(?:b|bytes?)? )?(?:mtu|mss)");
  return std::regex_search(text, kFactor);
}

// "# sizes in packets" at a line's start, or the heading "packets fraction".
bool opens_with_packets(const std::string& text) {
  static const std::regex kOpening(
      "^[#\" ]*(?:(?:flow|message|msg)[ _]?)?(?:size|length|unit)s?(?:[ _:=(\\[]|are|is|in)*"
      "(?:packets|pkts|segments|mss|mtus?)(?:$|[^a-z])|"
      "^[\" ]*(?:n|num)?_?(?:packets|pkts?|segments|mss|mtus?)\"? +(?:cum[a-z.]* )?[^ ]+ *$");
  return std::regex_search(text, kOpening);
}

}  // namespace

void CdfUnit::hear_column_name(std::string_view name) {
  hear_text(std::exchange(column_name_, std::string(name)));
}

void CdfUnit::hear_text(std::string_view line) {
  static const std::pair<std::regex, const char*> kRewrites[] = {
      // An unknown word in a unit's place: "size (Ko), cdf", "in units of quanta".
      {std::regex("SIw,?C|U[Io]*w|IwU"), "SIK"},
      {std::regex("[Co]"), ""},
      {std::regex("SIp"), "SIP"},
      // An amount that serves as a unit: "in 1460-byte packets", "1 KB units", "size: 1 KB".
      {std::regex("([IU]|^S+)[NM](?:[kK]?B|[KkPp])(?!w?[NM][kK]?[BK])"), "$1K"},
      {std::regex("[NM](?:[kK]?B|[Kk])U"), "UK"},
      // Any other amount, as in "up to 30 MB", and "a packet trace".
      {std::regex("[NM](?:(?:[kK]?B|[Kk])[Pp]?|[Pp])|p(?=w)"), ""},
      // A factor: "size / 1000", "sizes in K", "x1000", "K bytes", "log10(size)".
      {std::regex("[SB]I?k(?![NM])|[SB]IM|U[NMk]|xM|Ix[NM]|kB|LN?I?S"), "SK"},
      {std::regex("[kxL]"), "w"}};
  static const std::regex kBytes("I*[SU][SUI]*B(?:(?:,|Iw).*)?");
  // With a number after it, it is the unit of that number.
  static const std::regex kOther("[SU]I*K*([KPp])(?![KPpNM])|(?:^|,)I*([KPp])[SU]*(?:$|,)");
  // Unlike the 1460 in "bytes = packets * 1460".
  static const std::regex kRoundFactor("(?:^|[^0-9])(?:1,?0|1e|2\\^)");
  const std::string text = lower_case(line.substr(0, 500));
  std::string shape = shape_of(line);
  const bool has_scale = shape.find_first_of("KkL") != shape.npos || std::regex_search(text, kRoundFactor);
  for (const auto& [from, to] : kRewrites) shape = std::regex_replace(shape, from, to);
  if (std::smatch unit; std::regex_search(shape, unit, kOther))
    (unit.str(1) + unit.str(2) == "K" ? states_other_ : states_packets_) = true;
  states_bytes_ |= std::regex_match(shape, kBytes);
  mentions_other_ |= shape.find_first_of("KPp") != shape.npos || mentions_unit(text);
  hints_at_factor_ |= hints_at_factor(text);
  opens_with_packets_ |= opens_with_packets(text);
  mentions_scale_ |= has_scale && shape.find('K') != shape.npos;
}

CdfDialect CdfUnit::dialect() const {
  // What is sized may have any name. But a word after "size" may be a unit, unless bytes follow it.
  static const std::regex kBare("[wN]*(?:S+(?:o[wNS]*)?)?"), kBytes("(?:[wN]*S)?[wSIo]*B[SIBo]*");
  std::string column = shape_of(column_name_);
  std::erase_if(column, [](char kind) { return kind == 'C' || kind == ','; });
  if (const size_t unit = column.find_first_of("KPp"); unit != column.npos)
    return column[unit] == 'K' ? CdfDialect::kOtherUnit : CdfDialect::kPackets;
  const bool names_bytes = std::regex_match(column, kBytes), has_bytes = names_bytes || states_bytes_;
  if (opens_with_packets_ && !mentions_scale_ && !names_bytes) return CdfDialect::kPackets;
  if (states_other_) return CdfDialect::kOtherUnit;
  if (states_packets_) return has_bytes ? CdfDialect::kOtherUnit : CdfDialect::kPackets;
  const bool is_in_doubt = hints_at_factor_ || (!names_bytes && !std::regex_match(column, kBare)) ||
                           (mentions_other_ && !has_bytes);
  return is_in_doubt ? CdfDialect::kOtherUnit : CdfDialect::kPlain;
}

}  // namespace slowlight
