// Which instructions the runtime carries out.
#pragma once

#include "contract/emulated.hpp"
#include "translate/zydis.hpp"

namespace slowlight::translate {

// Of no kind for any other.
contract::Emulated emulated_of(const ZydisDecodedInstruction& found, const ZydisDecodedOperand* operands);

}  // namespace slowlight::translate
