#include "supervisor/backtrace.hpp"

#include <cxxabi.h>
#include <dwarf.h>
#include <elfutils/libdw.h>
#include <ucontext.h>

#include <array>
#include <span>

#include "contract/abi.hpp"
#include "files/elf_file.hpp"
#include "supervisor/process/process_memory.hpp"
#include "supervisor/process/raw.hpp"

namespace slowlight::supervisor {
namespace {

constexpr int kFramesMax = 64;

// In DWARF's order.
using Registers = std::array<uint64_t, 17>;
constexpr int kRbp = 6;
constexpr int kRsp = 7;
constexpr int kRip = 16;

std::string demangle(const std::string& name) {
  const std::unique_ptr<char, decltype(&free)> plain(
      ::abi::__cxa_demangle(name.c_str(), nullptr, nullptr, nullptr), free);
  return plain && name.starts_with("_Z") ? plain.get() : name;
}

// An executable file, by linked addresses.
class Module {
 public:
  explicit Module(Bytes file)
      : file_(std::move(file)),
        elf_file_(file_),
        functions_(elf_file_.functions()),
        unwind_tables_(dwarf_getcfi_elf(elf_file_.handle()), dwarf_cfi_end),
        debug_(dwarf_begin_elf(elf_file_.handle(), DWARF_C_READ, nullptr), dwarf_end) {}

  std::optional<uint64_t> address_of(uint64_t offset) const { return elf_file_.address_of(offset); }

  std::string describe(uint64_t address) const {
    std::string text = fmt::format("?? (at {:#x} in its file)", address);
    for (const ElfFile::Function& function : functions_) {
      if (function.name.empty() || address - function.address >= function.bytes) continue;
      text = fmt::format("{}+{:#x}", demangle(std::string(function.name)), address - function.address);
    }
    Dwarf_Die unit;
    int number = 0;
    Dwarf_Line* line =
        dwarf_addrdie(debug_.get(), address, &unit) ? dwarf_getsrc_die(&unit, address) : nullptr;
    const char* source = line ? dwarf_linesrc(line, nullptr, nullptr) : nullptr;
    if (source && dwarf_lineno(line, &number) == 0) text += fmt::format(" at {}:{}", source, number);
    return text;
  }

  std::unique_ptr<Dwarf_Frame, decltype(&free)> frame_at(uint64_t address) const {
    Dwarf_Frame* frame = nullptr;
    dwarf_cfi_addrframe(unwind_tables_.get(), address, &frame);
    return {frame, free};
  }

 private:
  Bytes file_;
  ElfFile elf_file_;
  std::vector<ElfFile::Function> functions_;
  std::unique_ptr<Dwarf_CFI, decltype(&dwarf_cfi_end)> unwind_tables_;
  std::unique_ptr<Dwarf, decltype(&dwarf_end)> debug_;
};

class Unwinder {
 public:
  Unwinder(pid_t pid, HostId host, Context& context)
      : memory_(pid), areas_(memory_.areas()), host_(host), context_(context) {}

  std::string run(Registers registers) {
    std::string text;
    for (int depth = 0; depth < kFramesMax && (depth == 0 || registers[kRip] != 0); ++depth) {
      const uint64_t pc = registers[kRip];
      const auto [module, address] = locate(depth == 0 ? pc : pc - 1);  // a return address follows its call
      text += fmt::format("#{:<2} {:#014x} {}\n", depth, pc, module ? module->describe(address) : "??");
      const auto frame = module ? module->frame_at(address) : decltype(module->frame_at(0))(nullptr, free);
      const uint64_t stack = registers[kRsp];
      if (frame) {
        registers = caller_by_table(frame.get(), registers);
      } else if (depth == 0 && !module) {  // a call through a bad pointer
        registers[kRip] = word_at(stack);
        registers[kRsp] += 8;
      } else {
        registers[kRsp] = registers[kRbp] + 16;
        registers[kRip] = word_at(registers[kRbp] + 8);
        registers[kRbp] = word_at(registers[kRbp]);
      }
      if (registers[kRsp] == stack) break;
    }
    return text;
  }

 private:
  std::pair<const Module*, uint64_t> locate(uint64_t pc) {
    if (pc - contract::abi::kRuntimeAddress < contract::abi::kRuntimeBytes) {
      return {&modules_.try_emplace(BlobId{}, Bytes(runtime_image())).first->second, pc};
    }
    for (const ProcessMemory::Area& area : areas_) {
      if (!area.range.contains(pc)) continue;
      const std::optional<BlobId> blob = blob_named(Path(area.path).filename().string());
      if (!blob) break;
      const uint64_t offset = area.offset + (pc - area.range.begin);
      if (!modules_.contains(*blob)) modules_.emplace(*blob, read_file(context_.files.fetch(host_, *blob)));
      const Module& module = modules_.at(*blob);
      if (const auto address = module.address_of(offset)) return {&module, *address};
    }
    return {};
  }

  Registers caller_by_table(Dwarf_Frame* frame, const Registers& registers) const {
    Registers caller = registers;
    Dwarf_Op* operations = nullptr;
    size_t count = 0;
    caller[kRip] = 0;
    if (dwarf_frame_cfa(frame, &operations, &count) != 0) return caller;
    const uint64_t frame_address = evaluate({operations, count}, registers, 0);
    caller[kRsp] = frame_address;
    for (int number = 0; number <= kRip; ++number) {
      Dwarf_Op room[3];
      if (dwarf_frame_register(frame, number, room, &operations, &count) != 0 || count == 0) continue;
      const uint64_t result = evaluate({operations, count}, registers, frame_address);
      const uint8_t last = operations[count - 1].atom;
      caller[number] = last == DW_OP_stack_value || last == DW_OP_regx ? result : word_at(result);
    }
    return caller;
  }

  // The forms that compilers and libc use for frames: a base, offsets and loads.
  uint64_t evaluate(std::span<const Dwarf_Op> operations, const Registers& registers,
                    uint64_t frame_address) const {
    uint64_t value = 0;
    for (const Dwarf_Op& operation : operations) {
      const auto base = static_cast<unsigned>(operation.atom - DW_OP_breg0);
      if (base <= kRip) value = registers[base] + operation.number;
      if (operation.atom == DW_OP_bregx || operation.atom == DW_OP_regx) {
        value = operation.number <= kRip ? registers[operation.number] + operation.number2 : 0;
      }
      if (operation.atom == DW_OP_call_frame_cfa) value = frame_address;
      if (operation.atom == DW_OP_plus_uconst) value += operation.number;
      if (operation.atom == DW_OP_deref) value = word_at(value);
    }
    return value;
  }

  uint64_t word_at(uint64_t address) const {
    const Bytes bytes = memory_.read({address, address + 8});
    return bytes.size() == 8 ? from_bytes<uint64_t>(bytes) : 0;
  }

  ProcessMemory memory_;
  std::vector<ProcessMemory::Area> areas_;
  HostId host_;
  Context& context_;
  std::map<BlobId, Module> modules_;
};

}  // namespace

std::string backtrace(pid_t pid, const contract::ProgramEnd& ending, HostId host, Context& context) {
  constexpr int kPlaces[] = {REG_RAX, REG_RDX, REG_RCX, REG_RBX, REG_RSI, REG_RDI, REG_RBP, REG_RSP, REG_R8,
                             REG_R9,  REG_R10, REG_R11, REG_R12, REG_R13, REG_R14, REG_R15, REG_RIP};
  Registers registers;
  for (size_t i = 0; i < registers.size(); ++i) registers[i] = ending.registers[kPlaces[i]];
  return Unwinder(pid, host, context).run(registers);
}

}  // namespace slowlight::supervisor
