// What the lines above a size file's points say of their unit. Where they disagree, the sizes are not taken
// for bytes, so that the experiment must give the unit.
#pragma once

#include <string>
#include <string_view>
#include <utility>

#include "experiment/formats/cdf.hpp"

namespace slowlight {

class CdfUnit {
 public:
  void hear_column_name(std::string_view name);
  // A comment, a title, or a heading whose columns are not known.
  void hear_text(std::string_view line);

  // kPlain, kPackets or kOtherUnit.
  CdfDialect dialect() const { return best_.second; }

 private:
  enum class Weight : uint8_t { kNone, kMention, kStatement, kColumnName };

  void weigh(Weight weight, const std::string& name);

  std::pair<Weight, CdfDialect> best_{Weight::kNone, CdfDialect::kPlain};
};

}  // namespace slowlight
