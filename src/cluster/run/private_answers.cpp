#include "cluster/run/private_answers.hpp"

#include "cluster/inputs/stored_inputs.hpp"
#include "cluster/store/stored.hpp"

namespace slowlight {

bool has_damaged_answers(OutputFolder& folder, const RunRecord& run) {
  return access((folder.ledger().path() / kAnswersFile).c_str(), R_OK) == 0 &&
         !load_answers(folder.ledger(), run.pins);
}

void mend_private_answers(OutputFolder& folder, const RunRecord& run) {
  const auto copy = std::ranges::find(run.pins, FileQuestion::kBytes, &Pin::question);
  if (copy == run.pins.end() || folder.ledger().read_or_none(kAnswersFile) == copy->link_target) return;
  folder.check_in_place();
  LocalDisk disk(folder.ledger().path(), 0, copy->path == kAnswersFile ? 0644 : 0600);
  mend_file(disk, kAnswersFile, copy->link_target);
  folder.mark().note_written(kAnswersFile);
}

}  // namespace slowlight
