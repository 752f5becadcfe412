#include "runtime/fs/proc_folders.hpp"

#include "runtime/fs/builtin.hpp"
#include "runtime/fs/file_system.hpp"
#include "runtime/fs/node_file.hpp"
#include "runtime/process/lifecycle.hpp"
#include "runtime/sched/host.hpp"
#include "runtime/text.hpp"

namespace slowlight::runtime {
namespace {

bool is_thread_folder(const Node& folder) { return folder.builtin->path == kThreadFolder; }

// What `name` stands for in /proc or in a folder of threads.
Thread* thread_named(const Node& folder, std::string_view name) {
  if (is_proc(folder)) {
    const Process* process = find_process(parse_number(name));
    return process != nullptr ? process->threads.front() : find_thread(parse_number(name));
  }
  const Thread* oldest = thread_of(folder);
  Thread* thread = find_thread(parse_number(name));
  return oldest != nullptr && thread != nullptr && thread->process == oldest->process ? thread : nullptr;
}

File* descriptor_in(const Node& folder, int fd) {
  const Thread* thread = thread_of(folder);
  return thread != nullptr ? thread->process->files->descriptors.find(fd) : nullptr;
}

Node* numbered_entry(Node& folder, long number) { return folder.child((Text() << number).view()); }

// But for what is still open, and the folders above that.
void forget(Node& node) {
  for (size_t i = node.children.size(); i-- > 0;) forget(*node.children[i]);
  if (node.references > 1 || !node.children.empty()) return;
  node.covers = false;
  node.detach();
}

}  // namespace

Thread* thread_of(const Node& node) {
  const Node& folder = *node.parent;
  return is_proc(folder) || is_thread_folder(folder) ? thread_named(folder, node.name) : thread_of(folder);
}

bool is_reaped(const Node& folder) {
  return thread_of(folder) == nullptr && find_process(parse_number(folder.name)) == nullptr;
}

bool is_proc(const Node& folder) { return folder.parent == file_system().root && folder.name == "proc"; }

bool has_numbered_entries(const Node& folder) {
  return folder.builtin != nullptr &&
         (is_proc(folder) || is_thread_folder(folder) || folder.builtin->path == kDescriptorFolder);
}

bool is_vacant(const Node& folder, std::string_view name) {
  if (folder.builtin == nullptr) return false;
  if (name == "task") return is_thread_folder(*folder.parent);  // a thread has no threads
  const int number = has_numbered_entries(folder) ? parse_number(name) : -1;
  if (number < 0) return false;
  return folder.builtin->path == kDescriptorFolder ? descriptor_in(folder, number) == nullptr
                                                   : thread_named(folder, name) == nullptr;
}

bool is_unlisted(const Node& folder, std::string_view name) {
  const int id = is_proc(folder) ? parse_number(name) : -1;
  return is_vacant(folder, name) || (id >= 0 && find_process(id) == nullptr);
}

void forget_folder_of(int pid) {
  const Node* proc = file_system().root->known_child("proc");
  if (Node* folder = proc != nullptr ? proc->known_child((Text() << pid).view()) : nullptr) forget(*folder);
}

void make_numbered_entries(Node& folder) {
  const auto make = [&](long number) { numbered_entry(folder, number); };
  if (is_proc(folder)) {
    folder.child("self");
    for (const int pid : kAncestorPids) make(pid);
    for (const Process& process : this_host().processes) make(process.pid);
    return;
  }
  const Thread* oldest = thread_of(folder);
  if (oldest == nullptr) return;
  if (is_thread_folder(folder)) {
    for (const Thread& thread : oldest->process->threads) make(thread.tid);
    return;
  }
  const Descriptors& table = oldest->process->files->descriptors;
  for (uint32_t fd = 0; fd < table.capacity(); ++fd) {
    if (table.find(fd) != nullptr) make(fd);
  }
}

Destination follow_shortcut(const Node& shortcut) {
  if (is_proc(*shortcut.parent)) {
    Node* own = numbered_entry(*shortcut.parent, this_process().pid);
    return {shortcut.name == "self" ? own : numbered_entry(*own->child("task"), this_thread().tid)};
  }
  const Thread* thread = thread_of(shortcut);
  if (thread == nullptr) return {};
  const Process* process = thread->process;
  if (shortcut.name == "cwd") return {process->files->folder};
  if (shortcut.name == "exe") return {process->files->program};
  File* file = process->files->descriptors.find(parse_number(shortcut.name));
  if (Node* node = node_of(file)) return {node};
  return {.file = file};
}

int parse_number(std::string_view name) {
  if (name.empty() || name.size() > 9 || (name[0] == '0' && name.size() > 1)) return -1;
  int number = 0;
  for (const char digit : name) {
    if (digit < '0' || digit > '9') return -1;
    number = number * 10 + (digit - '0');
  }
  return number;
}

}  // namespace slowlight::runtime
