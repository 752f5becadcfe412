#include "runtime/socket/linux/bpf_refusals.hpp"

#include <cerrno>
#include <span>

#include "runtime/kernel.hpp"
#include "runtime/text.hpp"

namespace slowlight::runtime {
namespace {

// By Linux 6.12's numbers, since the headers may be older. It refuses any later type itself.
struct Type {
  uint32_t number;
  std::string_view name;
};

constexpr Type kRefusedMaps[] = {{4, "perf_event_array (a ringbuf works)"},
                                 {7, "stack_trace"},
                                 {8, "cgroup_array"},
                                 {15, "sockmap"},
                                 {16, "cpumap"},
                                 {18, "sockhash"},
                                 {19, "cgroup_storage"},
                                 {21, "percpu_cgroup_storage"},
                                 {28, "inode_storage"},
                                 {29, "task_storage"},
                                 {31, "user_ringbuf"},
                                 {32, "cgrp_storage"},
                                 {33, "arena"}};

constexpr Type kRefusedPrograms[] = {{2, "kprobe"},
                                     {5, "tracepoint"},
                                     {7, "perf_event"},
                                     {8, "cgroup_skb"},
                                     {9, "cgroup_sock"},
                                     {10, "lwt_in"},
                                     {11, "lwt_out"},
                                     {12, "lwt_xmit"},
                                     {13, "sock_ops"},
                                     {14, "sk_skb"},
                                     {15, "cgroup_device"},
                                     {16, "sk_msg"},
                                     {17, "raw_tracepoint"},
                                     {18, "cgroup_sock_addr"},
                                     {19, "lwt_seg6local"},
                                     {20, "lirc_mode2"},
                                     {22, "flow_dissector"},
                                     {23, "cgroup_sysctl"},
                                     {24, "raw_tracepoint_writable"},
                                     {25, "cgroup_sockopt"},
                                     {26, "tracing"},
                                     {29, "lsm"},
                                     {30, "sk_lookup"},
                                     {31, "syscall"},
                                     {32, "netfilter"}};

long refuse(std::string_view what, std::string_view which = {}) {
  note_unsupported((Text() << "BPF " << what << which).view());
  return -EINVAL;
}

const Type* find(std::span<const Type> types, uint32_t number) {
  const auto found = std::ranges::find(types, number, &Type::number);
  return found != types.end() ? &*found : nullptr;
}

long refusal_of_program(const bpf_attr& program) {
  if (program.prog_ifindex != 0) return refuse("program that is bound to a device or runs on it");
  const Type* type = find(kRefusedPrograms, program.prog_type);
  if (!type) return 0;
  // libbpf learns what a kernel has by loading programs that have no name, and at most six instructions.
  const bool is_probe = program.prog_name[0] == 0 && program.insn_cnt <= 6;
  return is_probe ? -EINVAL : refuse("program of type ", type->name);
}

}  // namespace

long refusal_of(int command, const bpf_attr& attributes) {
  constexpr uint32_t kLiveFrames = 2;  // BPF_F_TEST_XDP_LIVE_FRAMES
  if (command == BPF_PROG_LOAD) return refusal_of_program(attributes);
  if (command == BPF_PROG_TEST_RUN && (attributes.test.flags & kLiveFrames))
    return refuse("test run with live frames");
  if (command != BPF_MAP_CREATE) return 0;
  if (attributes.map_ifindex != 0) return refuse("map on a device");
  const Type* type = find(kRefusedMaps, attributes.map_type);
  return type ? refuse("map of type ", type->name) : 0;
}

}  // namespace slowlight::runtime
