#include "sync/window/letters.hpp"

namespace slowlight::window {

Letters::Letters(transport::Mesh& mesh, Exchange& exchange)
    : mesh_(mesh), exchange_(exchange), boxes_(mesh.partitions()) {
  mesh.on_record(transport::RecordKind::kLetter, [this](PartitionId peer, transport::CompactReader& in) {
    const std::lock_guard lock(mutex_);
    Box& box = boxes_[peer];
    box.unfinished.append(in.bytes());
    if (in.number() == 0) box.letters.push_back(std::exchange(box.unfinished, {}));
  });
}

void Letters::send(PartitionId peer, ByteView letter) {
  do {
    const ByteView page = letter.substr(0, transport::Mesh::kRecordBytesMax / 8);
    letter.remove_prefix(page.size());
    const bool has_sent = mesh_.write(peer, transport::RecordKind::kLetter, [&](Bytes& out) {
      transport::put_bytes(out, page);
      transport::put_number(out, letter.size());
    });
    if (has_sent) mesh_.keep_up(peer);
  } while (!letter.empty());
  exchange_.sent_data(peer);
}

bool Letters::has_come(PartitionId peer) {
  const std::lock_guard lock(mutex_);
  return !boxes_[peer].letters.empty();
}

Bytes Letters::take(PartitionId peer) {
  const std::lock_guard lock(mutex_);
  std::deque<Bytes>& letters = boxes_[peer].letters;
  transport::CompactReader::require(!letters.empty());
  Bytes letter = std::move(letters.front());
  letters.pop_front();
  return letter;
}

}  // namespace slowlight::window
