// The version of the model: of all that turns an experiment and its files into results. Any release that
// gives some experiment other results has a higher one. Results of two models are never joined or pooled.
#pragma once

#include <cstdint>

namespace slowlight {

inline constexpr uint32_t kModel = 17;

// The layouts of the committed records. A release that changes a field of the settings or of a segment takes
// the next number, and leaves a reader for the last one in src/earlier.
inline constexpr int kInputsFormat = 4;
inline constexpr int kSegmentFormat = 4;

}  // namespace slowlight
