#include "runtime/trap/device_stores.hpp"

#include "runtime/memory/address_space.hpp"
#include "runtime/sched/counting.hpp"
#include "runtime/sched/polling.hpp"
#include "runtime/sched/start_up.hpp"

namespace slowlight::runtime {

bool is_store_to_device(const Fault& fault) {
  if (fault.signal != SIGSEGV || fault.code != SEGV_ACCERR || !(fault.error & kWriteFault)) return false;
  const Mapping* mapping = current.space->find(reinterpret_cast<uint64_t>(fault.address));
  return mapping && mapping->is_of_device() && (mapping->protection & PROT_WRITE);
}

bool store_to_device(const Fault& fault, const contract::Effect& effect, uint32_t length) {
  using Kind = contract::Operand::Kind;
  Thread& thread = this_thread();
  const auto address = reinterpret_cast<uint64_t>(fault.address);
  const Mapping& mapping = *current.space->find(address);
  const uint64_t offset = mapping.offset + (address - mapping.begin);
  const FileRef device(mapping.file);
  const contract::Operand &to = effect.operands[0], &from = effect.operands[1];
  if (effect.kind != contract::Effect::Kind::kMove || to.bytes != sizeof(uint32_t) ||
      offset % to.bytes != 0 || (from.kind != Kind::kRegister && from.kind != Kind::kConstant) ||
      !device->fill_hole(offset)) {
    pay_for_instructions();
    note_unsupported("a store to a device, of anything but one register");
    return false;
  }
  const uint32_t value = from.kind == Kind::kConstant ? from.number : thread.registers.encoded(from.base);
  thread.registers.rip += length;
  end_start_up(thread);
  thread.price = Price::kCounter;
  charge_call();
  note_useful_call();
  this_host().repeats.forget();
  if (this_host().cores) thread.starving.draw_steps(thread);
  device->store_register(offset, value);
  return true;
}

}  // namespace slowlight::runtime
