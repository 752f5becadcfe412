// A run keeps the figures that its model gave it, wrong ones too, when its tables are rebuilt. Only its
// warnings are today's.
#pragma once

#include <functional>

#include "results/output.hpp"

namespace slowlight::earlier {

// Those that are committed. Model 10's rows depend on later ones.
struct StoredEpochs {
  size_t count = 0;
  std::function<Segment(size_t)> read;
};

// Also for today's model.
std::unique_ptr<Figures> figures_of(uint32_t model, const StoredEpochs& epochs);

}  // namespace slowlight::earlier
