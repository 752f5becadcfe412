#include "cluster/run/old_results.hpp"

#include "earlier/segments.hpp"

namespace slowlight {

WrittenNames names_written_by(ReadableDisk& ledger, std::initializer_list<const History*> histories,
                              const std::function<void()>& before_each) {
  WrittenNames written;
  std::set<std::string> seen;
  for (const History* history : histories) {
    for (const Manifest& manifest : history->epochs) {
      before_each();
      const auto segments =
          seen.insert(segments_file(manifest)).second ? load_segments(ledger, manifest) : std::nullopt;
      if (segments) written.add(merge_packed(*segments));
    }
  }
  return written;
}

bool crash_report_stands(const Path& crash, const History& history) {
  if (history.is_complete() || !fs::exists(crash / "report.txt")) return false;
  try {
    return earlier::unpack_any_segment(read_file(crash / "segment")).start >= history.end();
  } catch (const std::exception&) {  // The next commit or failure decides.
    return true;
  }
}

Path remove_hosts_of_crash(const Path& crash, ReadableDisk& ledger, const History& history) {
  WrittenNames written = names_written_by(ledger, {&history});
  try {
    written.add(earlier::unpack_any_segment(read_file(crash / "segment")));
  } catch (const std::exception&) {  // What that epoch wrote is then set aside too.
  }
  written.remove_from(crash, fs::exists(crash / "report.txt"));  // That is written last.
  return set_aside(crash, host_folders_in(crash));
}

}  // namespace slowlight
