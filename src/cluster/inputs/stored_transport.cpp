#include "cluster/inputs/stored_transport.hpp"

#include "base/shell_word.hpp"
#include "cluster/store/ledger.hpp"
#include "experiment/transport_builder.hpp"

namespace slowlight {

rdma::OwnCode trusted_transport(rdma::OwnCode stored, const Path& source, const InputAnswers& answers) try {
  if (was_built_here(stored)) return stored;
  std::map<Path, Bytes> texts;
  for (const auto& [question, answer] : answers) {
    if (const auto file = InputFiles::file_read_by(question)) texts[*file] = answer;
  }
  rdma::OwnCode code = build_transport(source, texts);
  if (!texts.contains(source) && code.hash != stored.hash)
    throw InputError(
        "The folder has no copy of the source, and today's gives other code. Put the file back.");
  return code;
} catch (const InputError& error) {
  throw InputError(
      "the stored code of the transport {} was not built here, so it is not run, and it cannot be built "
      "again.\n{}",
      source.string(), error.what());
}

void require_own_transport(Experiment& experiment, const Path& folder, const RunRecord& run) {
  auto& rdma = experiment.host.rdma;
  if (!rdma || !rdma->code) return;
  EpochDisk ledger(folder / kLedgerFolder);
  rdma::OwnCode code = trusted_transport(*rdma->code, rdma->transport,
                                         load_answers(ledger, run.pins).value_or(InputAnswers{}));
  if (code.sandboxed != rdma->code->sandboxed) {
    throw InputError(
        "the stored code of the transport {} is not what its source gives here, so it is not run. To run the "
        "folder "
        "afresh from that source:\n  slowlight run {}",
        rdma->transport, shell_word(folder / "experiment.yaml"));
  }
  rdma->code = std::move(code);
}

}  // namespace slowlight
