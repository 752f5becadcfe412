#include "cluster/standby/notes.hpp"

namespace slowlight {
namespace {

const std::string kTermFile = "term", kStandbyFile = "standby";

uint64_t standby_in(ReadableDisk& ledger) try {
  return load_record<uint64_t>(ledger, kStandbyFile).value_or(0);
} catch (const Forbidden&) {
  return 0;
}

}  // namespace

Office Office::in(ReadableDisk& ledger) {
  Office office = load_record<Office>(ledger, kTermFile).value_or(Office{});
  if (!office.rival.empty()) office.standby = standby_in(ledger);
  return office;
}

void Office::store(Disk& ledger) const {
  mend_file(ledger, kTermFile, seal(encode(*this)));
  if (standby == 0 || standby == standby_in(ledger)) return;
  NewFile file(ledger, kStandbyFile);
  file.close_to_others();
  file.append(seal(encode(standby)));
  file.replace();
}

void Office::forget_standby(Disk& ledger) { ledger.remove(kStandbyFile); }

}  // namespace slowlight
