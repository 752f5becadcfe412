// What the lines above a size file's points say of their unit. Sizes are taken for bytes only if nothing
// suggests otherwise, or if bytes are plainly stated and nothing else is. A wrong doubt costs the user a
// setting, and a wrong trust the results.
#pragma once

#include <string>
#include <string_view>

#include "experiment/formats/cdf.hpp"

namespace slowlight {

class CdfUnit {
 public:
  // An earlier one was then a title.
  void hear_column_name(std::string_view name);
  // A comment, a title, or a heading whose columns are not known.
  void hear_text(std::string_view line);

  // kPlain, kPackets or kOtherUnit.
  CdfDialect dialect() const;

 private:
  std::string column_name_;
  bool states_bytes_ = false, states_packets_ = false, states_other_ = false, mentions_other_ = false;
  bool hints_at_factor_ = false, opens_with_packets_ = false, mentions_scale_ = false;
};

}  // namespace slowlight
