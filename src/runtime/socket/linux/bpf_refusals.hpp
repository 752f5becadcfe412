// What the kernel lacks of BPF, or would get wrong here.
#pragma once

#include <linux/bpf.h>

namespace slowlight::runtime {

// 0, or the call's error after it has been listed as unsupported.
long refusal_of(int command, const bpf_attr& attributes);

}  // namespace slowlight::runtime
