#pragma once

#include "base/codec.hpp"
#include "experiment/input_files.hpp"
#include "kernel/kernel.hpp"

namespace slowlight {

// The machine's files, but no kernel is built.
class UnbuiltKernels : public InputFiles {
 public:
  std::string answer(const std::string& question, const Lookup& lookup) override {
    if (question.starts_with("parameter ")) return "";
    return question.starts_with("kernel ") ? encode(BuiltKernel{}) : lookup();
  }
};

}  // namespace slowlight
