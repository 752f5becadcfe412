// The entries of /proc that come and go: a folder for each process and thread, and a link for each
// descriptor. Their nodes are shared by the host's processes and outlast what they name, so each use asks
// whether one is still current.
#pragma once

#include "runtime/fd/file.hpp"
#include "runtime/fs/node.hpp"

namespace slowlight::runtime {

struct Thread;

// The thread whose folder holds `node`, or is `node`; for a process's folder, its oldest. Null if it has
// exited.
Thread* thread_of(const Node& node);

// Whether not even a zombie is left of the process or thread whose folder this is.
bool is_reaped(const Node& folder);

// Whether `folder` is /proc, or a folder of threads or of descriptors.
bool has_numbered_entries(const Node& folder);
bool is_proc(const Node& folder);

// Whether `name` in `folder` is the number of a process, thread or descriptor that is not there.
bool is_vacant(const Node& folder, std::string_view name);

// Likewise, or that of a further thread in /proc, which is found only by name.
bool is_unlisted(const Node& folder, std::string_view name);

// Frees the nodes of a process that is gone.
void forget_folder_of(int pid);

// Makes the nodes of such a folder's current entries.
void make_numbered_entries(Node& folder);

// Where a shortcut leads: a node, a file that has none, or nowhere.
struct Destination {
  Node* node = nullptr;
  File* file = nullptr;
};
Destination follow_shortcut(const Node& shortcut);

// -1 unless `name` is a number in its shortest form.
int parse_number(std::string_view name);

}  // namespace slowlight::runtime
