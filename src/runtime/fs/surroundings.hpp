// The two ways from the working folder to its surroundings on the launching machine, and back.
//
// Going up leads to the *levels* of kDeepWorkingFolder. They show the real folders above the experiment's,
// but are read-only nodes of their own, so that no name, inode or right to write tells where the project
// lies.
//
// An absolute path may lead to the experiment's *real folder*. That is no mere name for the working folder,
// since it would stay behind if the project were copied. It is read-only, but shows what the host has
// changed.
#pragma once

#include "runtime/fs/node.hpp"

namespace slowlight::runtime {

// The level that this name leads to from `folder`, up or down. Null if none. Level 0 is the working folder.
Node* level_at(const Node& folder, std::string_view name);

// Leaves a record if that step went down by a real folder's name.
void note_step_to(Node& level, std::string_view name);

// Leaves a record if `folder` was reached by an absolute path, and `path` in it may be the user's.
void note_use(const Node& folder, std::string_view path);

// The same, once for each node, if a guest itself gave that absolute path to it.
void note_given(Node& node, std::string_view path);

// The real path of the folder above this one, if this is the top level and lies below another. Else empty.
std::string_view beyond_levels(const Node& folder);

// Whether this level shows the machine's root, where the host has its own /dev and the like.
bool shows_root(const Node& folder);

// The launching machine's name for a node's `path`, which lies in `buffer`. Empty if it does not fit there.
std::string_view as_pinned(std::string_view path, std::span<char> buffer);

// The node's `path`, by the name that programs are told for the working folder. It may lie in `buffer`.
std::string_view as_told(const Node& node, std::string_view path, std::span<char> buffer);

// A program would otherwise take its default, and the run complete with another answer than natively.
[[noreturn]] void fail_for_withheld(const Node& node);

bool is_real_folder(const Node& parent, std::string_view name);

// For a folder in the real one: the same in the working folder, if the host has been there.
const Node* working_twin(const Node& folder);

// What the host has put under this name in that twin. It may be the marker of a removal.
Node* changed_twin(const Node& folder, std::string_view name);

}  // namespace slowlight::runtime
