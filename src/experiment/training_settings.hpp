// What `traffic.training_step` has beyond the keys of every collective.
#pragma once

#include "experiment/setting.hpp"
#include "traffic/phases.hpp"

namespace slowlight {

TrainingShape read_training_shape(const Setting& section, uint32_t ranks);

}  // namespace slowlight
