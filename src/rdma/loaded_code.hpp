// A small shared object in this process, which is static and so has no loader.
#pragma once

#include <map>
#include <memory>
#include <span>

#include "base/bytes.hpp"

namespace slowlight::rdma {

class LoadedCode {
 public:
  using Symbols = std::map<std::string, void*, std::less<>>;

  // At `address`, unless that is 0. Throws InputError if it needs more than the `imports`.
  LoadedCode(ByteView elf, const Symbols& imports, uintptr_t address = 0);

  template <class Function>
  Function* function(const std::string& name) const {
    return reinterpret_cast<Function*>(exports_.at(name));
  }

  std::span<char> variables() const { return variables_; }

 private:
  std::shared_ptr<char> base_;
  std::span<char> variables_;
  Symbols exports_;
};

}  // namespace slowlight::rdma
