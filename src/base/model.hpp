// The version of the model: of all that turns an experiment and its files into results. Any release that
// gives some experiment other results has a higher one. Results of two models are never joined or pooled.
#pragma once

#include <cstdint>

namespace slowlight {

inline constexpr uint32_t kModel = 5;

}  // namespace slowlight
