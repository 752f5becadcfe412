#include "cluster/protocol/room_asker.hpp"

namespace slowlight {
namespace {

// More than one, since another writer may take the room between the coordinator's try and this worker's.
constexpr uint32_t kDenialsMax = 3;

}  // namespace

bool RoomAsker::update(WaitingWrites& writes, Incarnation at_work_for) {
  const bool is_waiting = !writes.complaint().empty();
  const bool is_same_work = std::exchange(incarnation_, at_work_for) == at_work_for;
  has_asked_ &= is_same_work;
  // One write may have got through, and the next begun to wait, since the last call.
  const bool is_same_wait = std::exchange(successes_, writes.successes()) == writes.successes();
  if (!is_same_work || !is_waiting || !is_same_wait) denials_ = 0;
  const bool is_refused_again = is_waiting && !has_asked_ && writes.refusals() > refusals_;
  const bool may_wait = at_work_for != Incarnation{} && !(is_refused_again && denials_ >= kDenialsMax);
  writes.let_writes_wait(may_wait);
  if (!may_wait || !is_refused_again) return false;
  return has_asked_ = true;
}

void RoomAsker::on_answer(const WaitingWrites& writes, const message::RoomChecked& answer) {
  has_asked_ = false;
  refusals_ = writes.refusals();
  denials_ = answer.was_full ? 0 : denials_ + 1;
}

}  // namespace slowlight
