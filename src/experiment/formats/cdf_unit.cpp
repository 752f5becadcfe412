#include "experiment/formats/cdf_unit.hpp"

#include <algorithm>
#include <regex>

#include "experiment/formats/table.hpp"
#include "experiment/text.hpp"

namespace slowlight {
namespace {

// In lower case, and without what speaks of the network: its rates, and the size of its packets.
std::string words_of(std::string_view line) {
  static const std::regex kOfNetwork(
      "(?:[kmg]i?|kilo|mega|giga)?b(?:its?|ytes?)?(?:/| per )s|packet[ _-]?(?:size|length)|"
      "mtu[ =:]*(?:of |is )?[0-9]+");
  return std::regex_replace(lower_case(line.substr(0, 200)), kOfNetwork, " ");
}

CdfDialect dialect_in(const std::string& words) {
  static const std::regex kUnit(
      "(?:^|[^a-z]|(?:sizes?|length)(?:in)?|num)(?:[kmg]i?b(?:ytes?|its?)?|(?:kilo|mega|giga)(?:bytes?|bits?)"
      "|"
      "bits|(n?p(?:ac)?ke?ts?|mss|mtus?|segments))(?:$|[^a-z])");
  std::smatch unit;
  if (!std::regex_search(words, unit, kUnit)) return CdfDialect::kPlain;
  return unit[1].matched ? CdfDialect::kPackets : CdfDialect::kOtherUnit;
}

}  // namespace

void CdfUnit::weigh(Weight weight, const std::string& name) {
  static const std::regex kScaled(
      "[0-9]{2} ?b(?:ytes?)?(?:$|[^a-z])|(?:^|[^a-z])x ?10|[(\\[_][km](?:$|[)\\]])|thousands");
  static const std::regex kBytes("(?:^|[^a-z]|size(?:in)?)bytes|(?:^|[(\\[_])b(?:$|[^a-z])");
  CdfDialect dialect = dialect_in(name);
  if (dialect == CdfDialect::kPlain && std::regex_search(name, kScaled)) dialect = CdfDialect::kOtherUnit;
  if (dialect != CdfDialect::kPlain || std::regex_search(name, kBytes))
    best_ = std::max(best_, {weight, dialect});
}

void CdfUnit::hear_column_name(std::string_view name) { weigh(Weight::kColumnName, words_of(name)); }

void CdfUnit::hear_text(std::string_view line) {
  // As in "sizes are in kB", "size (1000 bytes)" and "unit: 1 KB".
  static const std::regex kStatement(
      "(?:(?:size|length)s? ?[(\\[]|units?(?:[ :=]|of)*)(x? ?[0-9][0-9,]* ?[a-z]+)(?: units?)? "
      "?(?:$|[)\\],;.])|"
      "(?:size|length|unit)s?[^a-z0-9]*(?:(?:are|is|in|of)[^a-z0-9]*)*([a-z]+)");
  // As in "up to 30 MB", "a packet trace" and "MSS = 1460".
  static const std::regex kRemark(
      "(?:^|[^a-z0-9])[0-9]+[ -]?[a-z]+(?: mtu| mss| packets)?|packet[ _-](?!count)[a-z]+|"
      "mss[ =:]*(?:of |is )?[0-9]+");
  const std::string words = words_of(line);
  for (std::sregex_iterator said(words.begin(), words.end(), kStatement), end; said != end; ++said)
    weigh(Weight::kStatement, said->str(1) + said->str(2));
  const std::string rest = std::regex_replace(words, kRemark, " ");
  if (!is_comment(line)) {
    const Row first = split(rest, ",;|\t ");
    if (!first.empty()) weigh(Weight::kStatement, std::string(first[0]));
  }
  // A mere mention asks for the unit, but rounds nothing to packets.
  if (dialect_in(rest) != CdfDialect::kPlain)
    best_ = std::max(best_, {Weight::kMention, CdfDialect::kOtherUnit});
}

}  // namespace slowlight
