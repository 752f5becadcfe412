#include "sweep/sweep_folder.hpp"

#include "base/terminal.hpp"
#include "cluster/store/stored.hpp"
#include "sweep/listing.hpp"
#include "sweep/table.hpp"

namespace slowlight {

SweepFolder::SweepFolder(const Path& path) : disk_(path) {
  if (!disk_.try_lock()) throw InputError("another sweep is working on {}.", path.string());
}

void SweepFolder::check_in_place() const {
  if (!disk_.is_in_place()) throw Error("{} was removed or replaced during the sweep", disk_.path().string());
}

void SweepFolder::write(const std::string& name, ByteView bytes) {
  check_in_place();
  NewFile file(disk_, name);
  file.append(bytes);
  file.replace();
}

void SweepFolder::remove_drafts() {
  for (const char* table : {kSweepTable, kMeansTable, kSweepReport}) {
    remove_drafts_of(disk_.path() / table);
    for (const std::string& name : disk_.list("")) {
      if (NewFile::is_unfinished(name) && Path(name).stem().stem() == table) disk_.remove(name);
    }
  }
}

void SweepFolder::keep_tables() {
  const auto numbered = [](const Path& name, int number) {
    return fmt::format("{}.{}{}", name.stem().string(), number, name.extension().string());
  };
  int number = 1;
  while (exists(disk_.path() / numbered(kSweepTable, number))) ++number;
  for (const char* name : {kSweepReport, kMeansTable, kSweepTable}) {
    if (exists(disk_.path() / name)) write(numbered(name, number), read_file(disk_.path() / name));
  }
  print_remark("The table of the earlier sweep in this folder is kept as {}\n",
               (disk_.path() / numbered(kSweepTable, number)).string());
}

void SweepFolder::remove_means_and_report() {
  for (const char* name : {kMeansTable, kSweepReport}) disk_.remove(name);
}

}  // namespace slowlight
