#include "fabric/outbox.hpp"

namespace slowlight {

void Outbox::open(Cursor& cursor) {
  seal(cursor);
  if (spare_.empty()) stock_->hand_out(spare_);
  Bundle& bundle = *filled_.emplace_back(spare_.back());
  spare_.pop_back();
  if (!spare_.empty()) prefetch_bytes_to_write(spare_.back(), 4 * sizeof(Packet));
  bundle.group = &cursor - cursors_.data();
  cursor = {bundle.storage, Bundle::kCapacity, kNever, &bundle};
}

void Outbox::seal(Cursor& cursor) {
  if (cursor.bundle == nullptr) return;
  cursor.bundle->count = cursor.next - cursor.bundle->storage;
  cursor.bundle->earliest = cursor.earliest;
  cursor = {};
}

Bundles& Outbox::close() {
  for (const Bundle* bundle : filled_) seal(cursors_[bundle->group]);
  return filled_;
}

}  // namespace slowlight
