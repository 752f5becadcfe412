#include "translate/piece.hpp"

#include "base/check.hpp"

namespace slowlight::translate {

Piece::Piece(Output& output, const Routines& routines, Bytes text, uint32_t bytes, Style style,
             bool may_change)
    : output_(output),
      routines_(routines),
      text_(std::move(text)),
      bytes_(bytes),
      style_(style),
      may_change_(may_change),
      id_(output.add_map(bytes)),
      lookups_(bytes > contract::kPageBytes ? write_lookups(output, routines, id_, bytes)
                                            : routines.anywhere),
      has_label_(bytes) {}

Place Piece::label_at(uint32_t offset) const { return has_label_[offset] ? labels_.at(offset).code : 0; }

Place Piece::call_at(uint32_t offset) const {
  const auto found = calls_.find(offset);
  return found == calls_.end() ? 0 : found->second;
}

void Piece::aim(const Link& link, Label& label) {
  Assembler &code = output_.code, &stubs = output_.stubs;
  if (label.code == 0) {
    const Place stub = stubs.here();
    if (link.is_call) write_call_pad(stubs);
    routines_.write_stop(stubs, Stop::kMiss, link.target);
    return code.aim(link.jump, stub);
  }
  if (link.is_call && label.call_pad == 0) {
    label.call_pad = code.here();
    write_call_pad(code);
    code.jump(label.code);
  }
  code.aim(link.jump, link.is_call ? label.call_pad : label.code);
}

void Piece::add(Fragment fragment) {
  for (const auto& [offset, code] : fragment.labels) {
    CHECK(label_at(offset) == 0);
    labels_[offset].code = code;
    has_label_[offset] = true;
  }
  labels_[fragment.begin].call_pad = fragment.call_pad;
  if (!may_change_) {  // or this fragment could be dropped before one that jumps into it
    for (const auto& [offset, code] : fragment.calls) calls_[offset] = code;
  }
  for (const Link& link : fragment.links) {
    Label& label = labels_[link.target];
    aim(link, label);
    if (label.code == 0 || may_change_) label.links.push_back(link);
  }

  output_.publish_sites();  // and from here on, guests come in
  for (const Fragment::Mark& mark : fragment.labels) {
    Label& label = labels_[mark.offset];
    for (const Link& link : label.links) aim(link, label);
    if (!may_change_) label.links = std::vector<Link>();
  }
  for (const auto& [offset, code] : fragment.entries) output_.set_entry(id_, offset, code);
  if (may_change_) fragments_.push_back(std::move(fragment));
}

Place Piece::entry_at(uint32_t offset) {
  if (const Place known = output_.entry(id_, offset)) return known;
  const Place entry = write_landing(output_.code);
  output_.code.jump(label_at(offset));
  output_.set_entry(id_, offset, entry);
  return entry;
}

void Piece::drop(const Fragment& fragment) {
  const auto is_inside = [&](const Link& link) {
    return static_cast<Place>(link.jump) > fragment.code_begin &&
           static_cast<Place>(link.jump) <= fragment.code_end;
  };
  for (const Link& link : fragment.links) std::erase_if(labels_[link.target].links, is_inside);
  for (const Fragment::Mark& entry : fragment.entries) output_.set_entry(id_, entry.offset, 0);
  for (const Fragment::Mark& mark : fragment.labels) {
    Label& label = labels_[mark.offset];
    label.code = label.call_pad = 0;
    for (const Link& link : label.links) aim(link, label);
    output_.set_entry(id_, mark.offset, 0);
  }
}

void Piece::revise(ByteView text) {
  CHECK(may_change_ && text.size() >= bytes_);
  std::erase_if(fragments_, [&](const Fragment& fragment) {
    const uint32_t bytes = fragment.end - fragment.begin;
    const bool has_changed =
        text.substr(fragment.begin, bytes) != ByteView(text_).substr(fragment.begin, bytes);
    if (has_changed) drop(fragment);
    return has_changed;
  });
  text_ = text;
}

}  // namespace slowlight::translate
