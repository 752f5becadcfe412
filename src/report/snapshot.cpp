#include "report/snapshot.hpp"

#include <zstd.h>

#include <cstdlib>

#include "base/error.hpp"
#include "report/series_figures.hpp"

namespace slowlight {
namespace {

size_t whole_frames(ByteView bytes) {
  for (size_t whole = 0;;) {
    const size_t frame = ZSTD_findFrameCompressedSize(bytes.data() + whole, bytes.size() - whole);
    if (ZSTD_isError(frame)) return whole;
    whole += frame;
  }
}

void copy_whole(const Path& from, const Path& to) {
  if (!is_regular_file(symlink_status(from))) return;
  const Bytes bytes = read_file(from);
  create_directories(to.parent_path());
  replace_file(
      to, ByteView(bytes).substr(0, to.extension() == ".zst" ? whole_frames(bytes) : bytes.rfind('\n') + 1));
}

}  // namespace

Snapshot::Snapshot() {
  std::string name = fs::temp_directory_path() / "slowlight-report.XXXXXX";
  or_throw(mkdtemp(name.data()) ? 0 : -1, "make the folder " + name);
  folder_ = name;
}

Snapshot::Snapshot(const Path& run) : Snapshot() {
  for (const auto& entry : fs::directory_iterator(run)) {
    const Path name = entry.path().filename();
    if (name == "files.csv") continue;  // It is of an earlier end.
    if (name.extension() == ".csv" || name == "drops.csv.zst" || name == "experiment.yaml")
      copy_whole(entry, folder_ / name);
  }
  if (!is_directory(run / "hosts")) return;
  for (const auto& host : fs::directory_iterator(run / "hosts")) {
    for (const char* file : kSeriesFiles)
      copy_whole(host.path() / file, folder_ / "hosts" / host.path().filename() / file);
  }
}

Snapshot::~Snapshot() {
  std::error_code ignored;
  remove_all(folder_, ignored);
}

}  // namespace slowlight
