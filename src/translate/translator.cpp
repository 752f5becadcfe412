#include "translate/translator.hpp"

#include "base/codec.hpp"
#include "translate/effect.hpp"
#include "translate/fragment_writer.hpp"

namespace slowlight::translate {
namespace {

using contract::kPageBytes;
using translation::Request;

Style style_of(const Request& request) {
  const bool is_step = request.kind == Request::Kind::kStep;
  return {is_step,
          request.is_confined != 0,
          request.is_clear != 0,
          request.checks_fs != 0,
          request.orders_accesses != 0 && !is_step,
          request.stops_at_copies != 0 && !is_step,
          request.notes_accesses != 0 && !is_step};
}

// What is invalid may depend on all its bytes.
uint32_t length_of(ByteView text) {
  const Instruction instruction = decode(text, 0);
  return instruction.stop == Stop::kCutOff ? 0 : instruction.bytes.size();
}

auto key_of(const Request& file) {
  return std::tuple(file.blob, file.blob_offset, file.bytes, style_of(file));
}

void require(bool makes_sense) {
  if (!makes_sense) throw DecodeError("code cannot be translated as asked");
}

}  // namespace

Translator::Translator(char* cache, uint64_t generation)
    : output_(cache, generation), routines_(write_routines(output_)) {}

translation::Reply Translator::serve(const Asker& asker, const Request& request, ByteView bytes,
                                     const BlobReader& read_blob) {
  if (!output_.has_room(0)) throw CacheFull();
  if (request.kind == Request::Kind::kFile && !admits_file(request)) return {};
  Piece& piece = find(asker, request, bytes, read_blob);
  require(piece.contains(request.offset));
  if (piece.label_at(request.offset) == 0)
    piece.add(write_fragment(output_, routines_, piece, request.offset));
  translation::Reply reply{piece.id(), piece.entry_at(request.offset), piece.may_change()};
  if (!piece.style().is_step) return reply;
  reply.length = length_of(piece.text());
  reply.effect = effect_of(piece.text());
  const Instruction instruction = decode(piece.text(), 0);
  reply.effect.borrows_fs = instruction.borrows_fs();
  reply.effect.accesses_memory = instruction.access_count != 0;
  reply.fixed_bytes = instruction.constant_at ?: reply.length;
  return reply;
}

Piece& Translator::find(const Asker& asker, const Request& request, ByteView bytes,
                        const BlobReader& read_blob) {
  if (request.kind == Request::Kind::kFile) return find_file(request, read_blob);
  if (request.kind == Request::Kind::kPage) return find_page(asker, request, bytes);
  if (request.kind == Request::Kind::kStep) {
    require(!bytes.empty() && bytes.size() <= translation::kInstructionBytesMax);
    return find_by_content(bytes.substr(0, length_of(bytes) ?: bytes.size()), 1, style_of(request));
  }
  require(request.kind == Request::Kind::kMore && pieces_.contains(request.piece));
  return pieces_.at(request.piece);
}

// Were the cache emptied for a file, a few hosts with large programs would empty it in turn for ever.
bool Translator::admits_file(const Request& request) const {
  constexpr uint64_t kFileWordsMax = translation::kMaps.bytes / sizeof(Place) / 4 * 3;
  require(request.bytes != 0 && request.bytes % kPageBytes == 0 &&
          request.bytes <= translation::kPieceBytesMax);
  return files_.contains(key_of(request)) || file_words_ + Output::map_words(request.bytes) <= kFileWordsMax;
}

Piece& Translator::find_file(const Request& request, const BlobReader& read_blob) {
  Piece*& piece = files_[key_of(request)];
  if (piece == nullptr) {
    Bytes text = read_blob(request.blob, {request.blob_offset, request.bytes});
    text.resize(request.bytes);
    piece = &add(std::move(text), request.bytes, style_of(request), false);
    file_words_ += Output::map_words(request.bytes);
  }
  return *piece;
}

Piece& Translator::find_page(const Asker& asker, const Request& request, ByteView text) {
  require(text.size() >= kPageBytes && text.size() <= kPageBytes + translation::kOverhangBytes);
  const Style style = style_of(request);
  if (request.piece == translation::Piece::kNone) return find_by_content(text, kPageBytes, style);
  if (const auto owner = owners_.find(request.piece); owner != owners_.end() && owner->second == asker) {
    if (Piece& piece = pieces_.at(request.piece); piece.style() == style) {
      piece.revise(text);
      return piece;
    }
  }
  Piece& piece = add(Bytes(text), kPageBytes, style, true);
  owners_.emplace(piece.id(), asker);
  return piece;
}

Piece& Translator::find_by_content(ByteView text, uint32_t bytes, Style style) {
  auto& known = by_content_[style];
  if (const auto found = known.find(text); found != known.end()) return *found->second;
  Piece& piece = add(Bytes(text), bytes, style, false);
  known[piece.text()] = &piece;
  return piece;
}

Piece& Translator::add(Bytes text, uint32_t bytes, Style style, bool may_change) {
  if (!output_.has_room(bytes)) throw CacheFull();
  Piece piece(output_, routines_, std::move(text), bytes, style, may_change);
  const translation::Piece id = piece.id();
  return pieces_.emplace(id, std::move(piece)).first->second;
}

}  // namespace slowlight::translate
