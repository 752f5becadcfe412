// The loads of earlier models.
//
// Up to model 5 the fabric counted goodput, and could not tell a program's own headers, acknowledgements and
// repeats from its data. In model 5 those were taken out by the share that they had in the whole run, within
// what the flows under way allowed. Where losses, reordering or other programs left too much doubt, there was
// no figure.
#pragma once

#include "results/load_figures.hpp"

namespace slowlight::earlier {

std::unique_ptr<LoadFigures> loads_of(const OutputContext& context, uint32_t model);
std::unique_ptr<LoadFigures> model_14_loads(const OutputContext& context);

}  // namespace slowlight::earlier
