// How this library gets into each context. A provider gives libibverbs its table of calls by verbs_set_ops,
// so hfi1's reference to that is turned to a function here, which adds ours.
#include <link.h>
#include <sys/mman.h>

#include <algorithm>
#include <span>
#include <type_traits>
#include <utility>

#include "provider/provider.hpp"

namespace slowlight::provider {
namespace {

using SetCalls = void (*)(verbs_context*, void* const* table);
SetCalls librarys_set_calls;
decltype(verbs_context::query_device_ex) providers_query;

int query_device(ibv_context* context, const ibv_query_device_ex_input* input, ibv_device_attr_ex* device,
                 size_t bytes) {
  if (const int error = providers_query(context, input, device, bytes)) return error;
  if (bytes < offsetof(ibv_device_attr_ex, device_cap_flags_ex)) return 0;
  device->completion_timestamp_mask = UINT64_MAX;
  device->hca_core_clock = 1'000'000;  // in kHz
  return 0;
}

int read_clock(ibv_context* context, ibv_values_ex* values) {
  constexpr uint64_t kSecondNs = 1'000'000'000;
  if (values->comp_mask & ~IBV_VALUES_MASK_RAW_CLOCK) return EINVAL;
  Stamp stamp{};
  if (const int error = tell(context, kReadClock, address_of(&stamp), sizeof stamp)) return error;
  values->raw_clock = {static_cast<time_t>(stamp.device_ns / kSecondNs),
                       static_cast<long>(stamp.device_ns % kSecondNs)};
  return 0;
}

ibv_context* context_of(ibv_context* context) { return context; }
ibv_context* context_of(const auto* object) { return object->context; }

template <size_t kBytes>
struct Name {
  constexpr Name(const char (&given)[kBytes]) { std::copy_n(given, kBytes, text); }
  char text[kBytes]{};
};

// Stands in for any call, be its result an errno or an object.
template <Name kWhat, class Result, class First, class... Rest>
Result refused(First* first, Rest...) {
  const int error = refuse(context_of(first), kWhat.text);
  if constexpr (std::is_pointer_v<Result>) {
    return nullptr;
  } else {
    return error;
  }
}

void name_refusals(verbs_context& calls) {
  calls.context.ops.alloc_mw = refused<"ibv_alloc_mw">;
  calls.open_xrcd = refused<"ibv_open_xrcd">;
  calls.open_qp = refused<"ibv_open_qp">;
  calls.create_srq_ex = refused<"a shared queue for XRC or tag matching">;
  calls.create_wq = refused<"ibv_create_wq">;
  calls.create_rwq_ind_table = refused<"ibv_create_rwq_ind_table">;
  calls.ibv_create_flow = refused<"ibv_create_flow">;
  calls.create_flow_action_esp = refused<"ibv_create_flow_action_esp">;
  calls.create_counters = refused<"ibv_create_counters">;
  calls.alloc_td = refused<"ibv_alloc_td">;
  calls.alloc_parent_domain = refused<"ibv_alloc_parent_domain">;
  calls.alloc_dm = refused<"ibv_alloc_dm">;
  calls.alloc_null_mr = refused<"ibv_alloc_null_mr">;
  calls.advise_mr = refused<"ibv_advise_mr">;
  calls.modify_cq = refused<"ibv_modify_cq">;
  calls.modify_qp_rate_limit = refused<"ibv_modify_qp_rate_limit">;
}

// Three calls are reached only through the table, whose layout is private and has grown. But it is in
// alphabetical order, so they are found from neighbours that the context shows.
void set_private_calls(verbs_context& calls, void* const* providers) {
  constexpr size_t kSlotsSearched = 72, kSlotsMax = 256;
  const auto slot_of = [&](auto call) -> size_t {
    return std::find(providers, providers + kSlotsSearched, reinterpret_cast<void*>(call)) - providers;
  };
  void* table[kSlotsMax] = {};
  if (const size_t slot = slot_of(calls.context.ops._compat_create_cq); slot != kSlotsSearched)
    table[slot + 1] = reinterpret_cast<void*>(create_completions);
  if (const size_t slot = slot_of(calls.context.ops._compat_reg_mr); slot != kSlotsSearched) {
    ibv_mr* (*register_dmabuf)(ibv_pd*) = refused<"ibv_reg_dmabuf_mr">;
    int (*register_again)(ibv_mr*) = refused<"ibv_rereg_mr">;
    table[slot - 1] = reinterpret_cast<void*>(register_dmabuf);
    table[slot + 2] = reinterpret_cast<void*>(register_again);
  }
  librarys_set_calls(&calls, table);
}

void set_calls(verbs_context* calls, void* const* table) {
  librarys_set_calls(calls, table);
  if (calls->sz != sizeof *calls) return;  // another layout
  calls->context.ops.post_send = post_list;
  if (calls->query_device_ex != query_device) providers_query = calls->query_device_ex;
  calls->query_device_ex = query_device;
  calls->query_rt_values = read_clock;
  calls->create_qp_ex = create_pair;
  name_refusals(*calls);
  set_private_calls(*calls, table);
}

// The loader has made the addresses in the dynamic section absolute.
int turn_reference(dl_phdr_info* library, size_t, void*) {
  if (!strstr(library->dlpi_name, "/libhfi1verbs-")) return 0;
  uint64_t values[DT_NUM] = {};
  for (const Elf64_Phdr& segment : std::span(library->dlpi_phdr, library->dlpi_phnum)) {
    const auto* entry = reinterpret_cast<const Elf64_Dyn*>(library->dlpi_addr + segment.p_vaddr);
    for (; segment.p_type == PT_DYNAMIC && entry->d_tag != DT_NULL; ++entry) {
      if (entry->d_tag < DT_NUM) values[entry->d_tag] = entry->d_un.d_val;
    }
  }
  const auto* symbols = reinterpret_cast<const Elf64_Sym*>(values[DT_SYMTAB]);
  const auto* names = reinterpret_cast<const char*>(values[DT_STRTAB]);
  for (const Elf64_Rela& use : std::span(reinterpret_cast<const Elf64_Rela*>(values[DT_JMPREL]),
                                         values[DT_PLTRELSZ] / sizeof(Elf64_Rela))) {
    const uint64_t place = library->dlpi_addr + use.r_offset;
    if (strcmp(names + symbols[ELF64_R_SYM(use.r_info)].st_name, "verbs_set_ops") != 0 ||
        mprotect(reinterpret_cast<void*>(place & -getpagesize()), 1, PROT_READ | PROT_WRITE) != 0)
      continue;
    librarys_set_calls = std::exchange(*reinterpret_cast<SetCalls*>(place), set_calls);
  }
  return 1;
}

[[gnu::constructor]] void attach() { dl_iterate_phdr(turn_reference, nullptr); }

}  // namespace
}  // namespace slowlight::provider
