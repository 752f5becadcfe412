#include "sweep/run_damage.hpp"

#include <algorithm>

#include "base/terminal.hpp"
#include "cluster/store/ledger.hpp"
#include "earlier/verify.hpp"
#include "report/audit.hpp"

namespace slowlight {

std::optional<std::string> damage_to(const ReportedRun& run, bool was_resumed) {
  if (auto damage = damage_to_tables(run); damage || !exists(run.folder / kLedgerFolder)) return damage;
  for (const nlohmann::json& finding : run.figures.at("audit")) {
    if (finding.at("verdict") != "BROKEN") continue;
    const auto damage = finding.at("detail").get<std::string>();
    if (!was_resumed && recorded_experiment(run.folder)) return damage;
    print_remark("{} keeps its figures, but cannot be mended: {}\n", run.folder.string(), damage);
  }
  return std::nullopt;
}

bool is_sound(const Path& run) try {
  return std::ranges::none_of(earlier::verify_any_folder(run, plan_of(recorded_experiment(run))),
                              &verify::Finding::fails);
} catch (const std::bad_alloc&) {
  throw;
} catch (const std::exception&) {
  return false;
}

}  // namespace slowlight
