// Makes native code of a transport as wasm2c has given it back, with a test before each load and store. This
// is all the runtime that it gets. It is compiled when an experiment is read, with box.c and box.h beside it.
//
// An instance lasts for one hook, and is pointed at the memory of the NIC that runs. So threads share nothing
// that changes, and the NIC's memory is the whole state.
#define WASM_RT_MEMCHECK_SIGNAL_HANDLER 0
#include "box.h"
#include "sandbox_call.h"
#include "switch_call.h"

#define EXPORTED __attribute__((visibility("default")))

// The worker's. It ends the hook.
_Noreturn void sandbox_stop(const char* deed);

typedef struct Z_env_instance_t {
  Z_box_instance_t box;
  uint32_t depth, steps, rows;
} Run;

static __attribute__((cold)) _Noreturn void stop_at(uint64_t address) {
  sandbox_stop(address < SANDBOX_GUARD_BYTES || address > UINT32_MAX - SANDBOX_IMAGE_BYTES_MAX
                   ? "used a null pointer, or overflowed its stack of 7 kB,"
                   : "reached outside its memory");
}

// The builder has taken these from box.c, and put STEP at the head of each loop.
#define RANGE_CHECK(memory, at, bytes)                                                                     \
  if (UNLIKELY((bytes) != 0 && ((at) < SANDBOX_GUARD_BYTES || (at) + (uint64_t)(bytes) > (memory)->size))) \
  stop_at(at)
#define MEMCHECK(memory, at, type) RANGE_CHECK(memory, at, sizeof(type))
#define STEP                                                   \
  if (UNLIKELY(++((Run*)instance)->steps > SANDBOX_STEPS_MAX)) \
  sandbox_stop("went on for over 10 million steps")
#define FUNC_PROLOGUE \
  STEP;               \
  if (UNLIKELY(++((Run*)instance)->depth > SANDBOX_DEPTH_MAX)) sandbox_stop("nested over 200 calls")
#define FUNC_EPILOGUE --((Run*)instance)->depth
#include "box.c"

void wasm_rt_trap(wasm_rt_trap_t trap) {
  sandbox_stop(trap == WASM_RT_TRAP_DIV_BY_ZERO     ? "divided by zero"
               : trap == WASM_RT_TRAP_INT_OVERFLOW  ? "overflowed in a division"
               : trap == WASM_RT_TRAP_CALL_INDIRECT ? "called through a bad pointer"
                                                    : "aborted, or did what C leaves undefined,");
}

static Z_box_instance_t fresh;
static uint8_t* first_memory;

bool wasm_rt_is_initialized(void) { return true; }

// The linker has merged equal types.
uint32_t wasm_rt_register_func_type(uint32_t parameters, uint32_t results, ...) {
  static uint32_t types;
  return ++types;
}

void wasm_rt_allocate_memory(wasm_rt_memory_t* memory, uint32_t pages, uint32_t pages_max) {
  *memory = (wasm_rt_memory_t){first_memory, pages, pages, SANDBOX_IMAGE_BYTES_MAX};
}

void wasm_rt_allocate_funcref_table(wasm_rt_funcref_table_t* table, uint32_t size, uint32_t size_max) {
  static wasm_rt_funcref_t functions[1024];
  if (size > 1024) sandbox_stop("has pointers to over 1,024 functions");
  *table = (wasm_rt_funcref_table_t){functions, size, size};
}

static struct nic_packet* packet_at(Run* run, u32 at) {
  RANGE_CHECK(&run->box.w2c_memory, at, sizeof(struct nic_packet));
  if (at % _Alignof(struct nic_packet) != 0) sandbox_stop("gave the NIC a misaligned packet");
  return (struct nic_packet*)(run->box.w2c_memory.data + at);
}

static const char* text_at(Run* run, u32 at) {
  for (u64 end = at; i32_load8_u(&run->box.w2c_memory, end) != 0;) ++end;
  return (const char*)run->box.w2c_memory.data + at;
}

f64 Z_envZ_nic_quantity(Run* run, u32 kind, u32 name, f64 fallback, f64 least, f64 most) {
  return nic_quantity(kind, text_at(run, name), fallback, least, most);
}
u32 Z_envZ_nic_send(Run* run, u32 packet) { return nic_send(packet_at(run, packet)); }
void Z_envZ_nic_reply(Run* run, u32 id, u32 packet) { nic_reply(id, packet_at(run, packet)); }
u32 Z_envZ_nic_accept(Run* run) { return nic_accept(); }
u64 Z_envZ_nic_accepted(Run* run, u32 id, u64 first) { return nic_accepted(id, first); }
u64 Z_envZ_nic_bytes_before(Run* run, u32 id, u64 number) { return nic_bytes_before(id, number); }
void Z_envZ_nic_timed_out(Run* run, u32 id) { nic_timed_out(id); }
void Z_envZ_nic_log(Run* run, u32 name, f64 value) {
  if (++run->rows > SANDBOX_ROWS_MAX) sandbox_stop("logged over 100,000 rows at once");
  nic_log(text_at(run, name), value);
}
void Z_envZ_nic_stop(Run* run, u32 deed) { sandbox_stop(text_at(run, deed)); }
void Z_envZ_nic_fail(Run* run, u32 reason) { nic_fail(text_at(run, reason)); }
u32 Z_envZ_switch_ask(Run* run, u32 what, u32 first, u64 second) { return switch_ask(what, first, second); }
u32 Z_envZ_nic_find(Run* run, u32 id) {
  const uint8_t* found = (const uint8_t*)nic_find(id);
  return found ? found - run->box.w2c_memory.data : 0;
}

// Once, with SANDBOX_IMAGE_BYTES_MAX zeros. Returns how many of them the stack and the globals take.
EXPORTED uint32_t sandbox_start(uint8_t* memory) {
  first_memory = memory;
  Z_box_init_module();
  Z_box_instantiate(&fresh, NULL);
  return *Z_boxZ___heap_base(&fresh);
}

EXPORTED void sandbox_run(const struct sandbox_call* call) {
  Run run = {fresh};
  run.box.Z_env_instance = &run;
  run.box.w2c_memory.data = call->memory;
  run.box.w2c_memory.size = call->memory_bytes;
  Z_boxZ_nic_call_hook(&run.box, call->hook, call->device, call->connection);
}
