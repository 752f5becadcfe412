#include "earlier/inputs.hpp"

#include "base/model.hpp"
#include "earlier/stored_layout.hpp"
#include "experiment/setting.hpp"
#include "experiment/units.hpp"

namespace slowlight::earlier {

void require_known(uint32_t model) {
  if (std::ranges::count(std::array{1U, 2U, 5U, 7U, 10U, 14U, kModel}, model) == 0)
    throw InputError("the run is of model {}, which no release up to this one had. Use its own build.",
                     model);
}

Inputs decode_inputs(ByteView stored) {
  const auto heading = [](int format) { return fmt::format("slowlight inputs {}\n", format); };
  int format = kInputsFormat - 1;
  while (format > 1 && !stored.starts_with(heading(format))) --format;  // format 1 has none
  if (format == 1 && stored.starts_with("slowlight inputs "))
    throw InputError("the run was made by a later Slowlight. Use that.");
  Decoder decoder(stored.substr(format > 1 ? heading(format).size() : 0));
  StoredLayout layout(decoder, format);
  Inputs inputs;
  layout.all(inputs.experiment, inputs.policy, inputs.description);
  layout.since_2(inputs.model);
  layout.since_3(inputs.is_private);
  if (decoder.remaining() != 0) throw DecodeError("the run's inputs are followed by something else");
  if (format == 1) {
    Document resolved = parse_document(inputs.experiment.resolved_yaml, "experiment.yaml");
    add_defaults(resolved, inputs.description);
    inputs.experiment.resolved_yaml = emit_document(resolved);
  }
  return inputs;
}

// Model 1 had no identities. Its runs were given theirs in format 2.
Bytes encode_settings(Experiment settings, uint32_t model) {
  if (model >= 14) {
    settings.retired.clear();
    return encode(settings);
  }
  Bytes bytes;
  Encoder encoder(bytes);
  StoredLayout(encoder, model > 5 ? 3 : 2).all(settings);
  return bytes;
}

void add_defaults(Document& root, std::string_view text) {
  if (text.starts_with("# Resolved by slowlight ") && !text.starts_with("# Resolved by slowlight 0.1.0."))
    return;
  const Setting host = Setting(root)["host"];
  if (host["stack"]) return;  // which only model 1 left out
  if (!host["uptime"]) host["uptime"].rewrite("0s");
  if (!host["tcp"]["hystart"]) host["tcp"]["hystart"].rewrite("false");
}

void add_size_units(Document& root, uint32_t model) {
  if (model > 5) return;
  const auto add_unit = [](Document& sizes) {
    const std::string name = sizes.kind == Document::Kind::kMap ? sizes.entry("cdf").text : sizes.text;
    if (name.empty() || builtin_sizes(name) || parse_bytes(name)) return;
    sizes.kind = Document::Kind::kMap;
    Setting(sizes)["cdf"].rewrite(name);
    if (!Setting(sizes)["unit"]) Setting(sizes)["unit"].rewrite("1B");
  };
  const auto traffic = std::ranges::find(root.children, "traffic", &Document::key);
  if (traffic == root.children.end()) return;
  for (Document& entry : traffic->children) {
    if (entry.key == "sizes") add_unit(entry);
    for (Document& part : entry.children) {
      if (entry.key == "request_reply" && part.key != "load") add_unit(part);
    }
  }
}

}  // namespace slowlight::earlier
