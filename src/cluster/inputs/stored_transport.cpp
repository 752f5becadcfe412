#include "cluster/inputs/stored_transport.hpp"

#include "base/shell_word.hpp"
#include "cluster/store/ledger.hpp"

namespace slowlight {

rdma::OwnCode trusted_code(rdma::OwnCode stored, const CodeKind& kind, const Path& source,
                           const InputAnswers& answers) try {
  if (was_built_here(stored)) return stored;
  std::map<Path, Bytes> texts;
  for (const auto& [question, answer] : answers) {
    if (const auto file = InputFiles::file_read_by(question)) texts[*file] = answer;
  }
  rdma::OwnCode code = build_own_code(source, kind, texts);
  if (!texts.contains(source) && code.hash != stored.hash)
    throw InputError(
        "The folder has no copy of the source, and today's gives other code. Put the file back.");
  return code;
} catch (const InputError& error) {
  throw InputError(
      "the stored code of the {} {} was not built here, so it is not run, and it cannot be built "
      "again.\n{}",
      kind.noun, source.string(), error.what());
}

void require_own_code(Experiment& experiment, const Path& folder, const RunRecord& run) {
  visit_own_code(experiment, [&](rdma::OwnCode& stored, const CodeKind& kind, const std::string& source) {
    EpochDisk ledger(folder / kLedgerFolder);
    rdma::OwnCode code =
        trusted_code(stored, kind, source, load_answers(ledger, run.pins).value_or(InputAnswers{}));
    if (code.sandboxed != stored.sandboxed) {
      throw InputError(
          "the stored code of the {} {} is not what its source gives here, so it is not run. To run the "
          "folder "
          "afresh from that source:\n  slowlight run {}",
          kind.noun, source, shell_word(folder / "experiment.yaml"));
    }
    stored = std::move(code);
  });
}

}  // namespace slowlight
