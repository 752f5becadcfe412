// A folder is verified by the rules of the model that made it.
#pragma once

#include "verify/verify.hpp"

namespace slowlight::earlier {

// As verify::verify_folder(), for one that any release may have written.
std::vector<verify::Finding> verify_any_folder(const Path& folder, const verify::Plan& plan);

}  // namespace slowlight::earlier
