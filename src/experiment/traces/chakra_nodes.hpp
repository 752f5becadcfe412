// The messages of Chakra's schema, et_def.proto, as far as they bear on time and traffic.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/bytes.hpp"

namespace slowlight {

// Its views are into the file's bytes.
struct ChakraNode {
  uint64_t id = 0, type = 0, duration_us = 0;
  std::vector<uint64_t> control_dependencies, data_dependencies;
  std::string_view name, input_values, group;
  std::map<std::string_view, int64_t> numbers;  // the attributes that are integers or booleans
  bool omits_a_dimension = false;
};

// Takes one message, and the length before it, off `rest`. Both throw protozero::exception.
ByteView take_chakra_message(ByteView& rest);
ChakraNode decode_chakra_node(ByteView message);

// Whether it is a GlobalMetadata, which has no numeric field, where a node of any use has its type.
bool is_chakra_metadata(ByteView message);

}  // namespace slowlight
