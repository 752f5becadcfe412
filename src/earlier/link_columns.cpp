#include "earlier/link_columns.hpp"

#include <span>

#include "base/codec.hpp"
#include "base/varint.hpp"

namespace slowlight::earlier {
namespace {

// A form has a bit for each of these that is stored. The others are zero, unless the last bit says otherwise.
constexpr std::array kTallies = {&LinkAudit::sent, &LinkAudit::received, &LinkAudit::on_wire};
constexpr unsigned kReceivedAsSent = 1 << kTallies.size();

template <class T>
T take_from_column(std::span<const T>& column) {
  if (column.empty()) throw DecodeError("the links' audits end early");
  return std::exchange(column, column.subspan(1)).front();
}

uint64_t number_from_column(std::span<const char>& column) {
  if (const auto number = take_varint([&] { return take_from_column(column); })) return *number;
  throw DecodeError("a link's audit is malformed");
}

}  // namespace

std::vector<LinkAudit> LinkColumns::audits() const {
  std::vector<LinkAudit> audits;
  audits.reserve(forms_.size());
  std::span<const char> steps = steps_, packets = packets_;
  std::span<const uint64_t> checksums = checksums_;
  for (uint64_t link = 0; const uint8_t form : forms_) {
    LinkAudit& audit = audits.emplace_back();
    audit.link = link += number_from_column(steps);
    for (size_t i = 0; i < kTallies.size(); ++i) {
      if ((form >> i & 1) != 0)
        audit.*kTallies[i] = {number_from_column(packets), take_from_column(checksums)};
    }
    if ((form & kReceivedAsSent) != 0) audit.received = audit.sent;
  }
  return audits;
}

}  // namespace slowlight::earlier
