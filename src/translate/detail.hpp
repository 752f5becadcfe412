// Adds to an Effect of kind kOther what a proof needs to follow times through divisions, doubles and vectors.
#pragma once

#include <span>

#include "contract/effect.hpp"
#include "translate/zydis.hpp"

namespace slowlight::translate {

void add_detail(const ZydisDecodedInstruction& found, std::span<const ZydisDecodedOperand> operands,
                contract::Effect& effect);

}  // namespace slowlight::translate
