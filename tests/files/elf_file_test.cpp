#include "files/elf_file.hpp"

#include <gmock/gmock.h>
#include <sys/mman.h>

#include "base/file.hpp"
#include "base/random.hpp"

namespace slowlight {
namespace {

using testing::Contains;

TEST(ElfFile, a_program_without_its_section_table_still_names_what_it_needs) {
  const Bytes whole = read_file("/bin/true");
  const uint64_t sections_at = elf64_getehdr(ElfFile(whole).handle())->e_shoff;
  for (const size_t bytes : {whole.size(), whole.size() - 1, sections_at + 1, sections_at - 1}) {
    const auto needs = ElfFile(ByteView(whole).substr(0, bytes)).dependencies();
    EXPECT_EQ(needs.interpreter, "/lib64/ld-linux-x86-64.so.2") << bytes;
    EXPECT_THAT(needs.libraries, Contains("libc.so.6")) << bytes;
  }
}

TEST(ElfFile, other_files_have_nothing) {
  for (const ByteView file : {ByteView(), ByteView("text"), ByteView(ELFMAG), ByteView("!<arch>\n")}) {
    const ElfFile elf(file);
    EXPECT_TRUE(elf.segments().empty());
    EXPECT_TRUE(elf.functions().empty());
    EXPECT_TRUE(elf.dependencies().libraries.empty());
  }
}

// The file is read-only, and ends where the readable memory does.
TEST(ElfFile, a_damaged_file_is_neither_written_nor_read_past_its_end) {
  constexpr size_t kRoom = 1 << 20;
  const Bytes whole = read_file("/lib/x86_64-linux-gnu/libresolv.so.2");
  auto* room = static_cast<char*>(mmap(nullptr, 2 * kRoom, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  Random random(1);
  size_t functions = 0;
  for (int round = 0; round < 5000; ++round) {
    const size_t bytes = round % 4 == 0 ? 1024 + random.below(whole.size() - 1024) : whole.size();
    char* file = room + kRoom - bytes;
    ASSERT_EQ(mprotect(room, kRoom, PROT_READ | PROT_WRITE), 0);
    whole.copy(file, bytes);
    for (int i = 0; i < 30; ++i) {
      const size_t places[] = {random.below(1024), bytes - 1 - random.below(1024), random.below(bytes)};
      file[places[round % 3]] = static_cast<char>(random.next());
    }
    ASSERT_EQ(mprotect(room, kRoom, PROT_READ), 0);
    const ElfFile elf({file, bytes});
    EXPECT_LE(elf.dependencies().interpreter.size(), bytes);
    for (const ElfFile::Function& function : elf.functions()) {
      ASSERT_LE(*elf.offset_of(function.address, function.bytes) + function.bytes, bytes);
      ++functions;
    }
  }
  EXPECT_GT(functions, 5000);
  munmap(room, 2 * kRoom);
}

}  // namespace
}  // namespace slowlight
