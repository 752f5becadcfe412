// Flow tables as people save them: any delimiter and column order, titles above the header, remarks,
// quotes, and numbers as a spreadsheet shows them. A number that could mean two things is refused.
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>

#include "base/side_by_side.hpp"
#include "experiment/formats/flow_header.hpp"
#include "experiment/formats/flow_list.hpp"
#include "experiment/formats/named_waits.hpp"
#include "experiment/formats/table.hpp"
#include "experiment/limits.hpp"
#include "experiment/text.hpp"
#include "traffic/traffic.hpp"

namespace slowlight {
namespace {

using enum FlowHeader::Column;
constexpr size_t kAbsent = FlowHeader::kAbsent;

// What people write beside their flows, which asks for nothing.
constexpr std::string_view kLabels[] = {"id", "flow_id", "index", "row", "unnamed:_0", "name", "label"};
constexpr std::string_view kRemarks[] = {"note",   "notes",   "comment",    "comments",
                                         "remark", "remarks", "description"};

// Beside fct_ns, these are what a run wrote about its flows. Alone, ideal_ns would seem to set the yardstick.
constexpr std::string_view kResults[] = {"fct_ns", "ideal_ns", "slowdown"};

class TableReader {
 public:
  TableReader(FlowList& flows, const FlowHeader& header)
      : flows_(flows), file_(flows.file()), header_(header) {
    id_column_ = std::min(find("flow_id"), find("id"));
    if (header_.position[kFlow] != kAbsent) id_column_ = header_.position[kFlow];
    for (size_t column = 0; column < header_.names.size(); ++column) {
      const std::string& name = header_.names[column];
      const bool is_read = std::ranges::count(header_.position, column) != 0;
      const bool is_row_number = column == 0 && name.empty();
      if (is_row_number || name == "index" || name == "row" || name == "unnamed:_0") number_column_ = column;
      if (is_read || flows.may_ignore(name) || is_row_number || std::ranges::count(kLabels, name) != 0 ||
          std::ranges::count(kRemarks, name) != 0)
        continue;
      if (name == "dst_address") {
        address_column_ = column;
      } else if (name == "waited") {
        if (header_.position[kAfter] == kAbsent) waited_column_ = column;
      } else if (std::ranges::count(kResults, name) == 0 || find("fct_ns") == kAbsent) {
        unknown_columns_.push_back(column);
      } else if (name == "ideal_ns" && header_.position[kAfter] == kAbsent && find("waited") == kAbsent) {
        ideal_column_ = column;
      }
    }
  }

  // Each part of the file gets a reader of its own, and a thread.
  void read();

 private:
  struct Part;

  void read_rows() {
    if (header_.position[kAfter] != kAbsent) names_.reserve(std::min(file_.lines(), kFlowsMax));
    while (const auto line = file_.next_line(true)) {
      const Row row = cells_of(*line);
      if (is_comment(*line) && starts_with_remark() && is_flow(row)) {
        file_.fail(
            "this row could be a comment, or a flow whose {} begins with #.\nRemove the row, or the #.",
            quoted_text(header_.names[0]));
      }
      if (row.empty() || is_comment(*line)) continue;
      refuse_quoted_flows(*line);
      // Files that were joined end to end repeat their header.
      if (line->find_first_of("0123456789") == line->npos &&
          match_flow_header(*line, header_.delimiter).position == header_.position)
        continue;
      check_columns(row);
      refuse_cut_number(row);
      read_flow(row);
      check_address(cell(row, address_column_), flows_.added().back());
      if (const std::string_view waited = cell(row, waited_column_);
          !waited.empty() && parse_number(waited) != 0)
        refuse_lost_wait("waited");
      if (ideal_column_ != kAbsent) look_for_lost_wait(row, flows_.added().back());
      if (header_.position[kAfter] != kAbsent) note_waits(row);
    }
  }

  static std::string_view cell(const Row& row, size_t column) {
    return column < row.size() ? row[column] : "";
  }

  bool has_single_blanks() const { return header_.delimiter == ' ' && !header_.is_aligned; }

  bool has_required_cells(const Row& row) const {
    return std::none_of(header_.position.begin(), &header_.position[kClass],
                        [&](size_t column) { return cell(row, column).empty(); });
  }

  // Two blanks are padding, or an empty cell. A program that writes empty cells gives every row all of them.
  void survey_blanks() {
    while (const auto line = file_.next_line(true)) {
      if (trim(*line).empty() || is_comment(*line)) continue;
      const Row row = split_at(*line, ' ');
      has_ragged_rows_ |= row.size() != header_.names.size();
      has_full_rows_ |= row.size() == header_.names.size() && has_required_cells(row);
    }
    file_.go_past(header_.line);
  }

  Row cells_of(std::string_view line) const {
    Row padded = split_row(line, header_.delimiter);
    if (!has_single_blanks() || !has_full_rows_) return padded;
    Row exact = split_at(line, ' ');
    if (exact.size() != header_.names.size()) return padded;
    exact = without_empty_end(std::move(exact));
    if (!has_ragged_rows_) return exact;
    if (exact != padded && has_required_cells(exact) && !is_comment(line)) {
      file_.fail(
          "two blanks in this row could be padding, or an empty cell.\n"
          "Leave one blank between cells, and write an empty one as \"\".");
    }
    return padded;
  }

  bool starts_with_remark() const {
    return std::ranges::count(header_.position, 0) == 0 && number_column_ != 0;
  }

  bool is_flow(const Row& row) const {
    const auto has_number = [&](FlowHeader::Column column) {
      const std::string_view field = cell(row, header_.position[column]);
      return parse_number(field.substr(0, 1)) || is_endless(field);
    };
    return parse_host(cell(row, header_.position[kSource])) &&
           parse_host(cell(row, header_.position[kDestination])) && has_number(kBytes) && has_number(kStart);
  }

  // Also if its first or last quote is a ditto mark.
  bool is_flow_alone(std::string_view line) const {
    return std::ranges::any_of(std::array{line.npos, line.find('"'), line.rfind('"')}, [&](size_t quote) {
      std::string text(line);
      if (quote != line.npos) text[quote] = '=';
      return is_flow(cells_of(text));
    });
  }

  // Two ditto marks look like the ends of a quoted text. The row's own cells are on its first or last line.
  void refuse_quoted_flows(std::string_view row) const {
    if (row.find('\n') == row.npos) return;
    const Row lines = split(row, "\n");
    for (size_t i = 1; i < lines.size(); ++i) {
      if (is_flow_alone(lines[i]) && (i + 1 < lines.size() || is_flow_alone(lines[0])))
        file_.fail(
            "a quote opens here, and takes in the flow on a later line.\nRemove it, or close it on this "
            "line.");
    }
  }

  void check_columns(const Row& row) const {
    if (row.size() > header_.names.size()) {
      file_.fail(
          "this row has {} fields, but the header has {}.\nCheck for a separator inside a number or a text "
          "without quotes.",
          row.size(), header_.names.size());
    }
    for (const size_t column : unknown_columns_) {
      if (cell(row, column).empty()) continue;
      file_.fail(
          "the column {0} holds {1}, which would have no effect: a flow has only {2}.\nCorrect its name, or "
          "to "
          "play the flows without it, set traffic.ignore_columns: [{0}].",
          quoted_text(header_.names[column]), quoted_text(row[column]), fmt::join(FlowHeader::kNames, ", "));
    }
  }

  // In 0,1,64,000,700 a spare column takes up the cell that the thousands' separator made.
  void refuse_cut_number(const Row& row) const {
    if (header_.delimiter != ',' && header_.delimiter != ' ') return;
    const auto is_amount = [&](size_t column) {
      return column == header_.position[kBytes] || column == header_.position[kStart] ||
             column == header_.position[kDelay];
    };
    const auto is_group = [](std::string_view text) {
      return !text.empty() && text.size() <= 3 && has_only_digits(text);
    };
    for (size_t i = 1; i < row.size(); ++i) {
      if (row[i].size() != 3 || row[i][0] != '0' || !is_group(row[i]) || !is_group(row[i - 1]) ||
          row[i - 1][0] == '0' || !is_amount(i - 1) ||
          (!is_amount(i) && std::ranges::count(kRemarks, header_.names[i]) == 0))
        continue;
      Row joined = row;
      joined.erase(joined.begin() + static_cast<ptrdiff_t>(i));
      if (is_flow(joined)) {
        file_.fail(
            "{}{}{} could be one number, or two cells.\nWrite numbers without separators or leading zeros.",
            row[i - 1], header_.delimiter, row[i]);
      }
    }
  }

  void read_flow(const Row& row) {
    const auto number = [&](FlowHeader::Column column) {
      const std::string_view field = cell(row, header_.position[column]);
      if (field.empty())
        file_.fail("{} is empty.\nFill it in, or remove the row.", FlowHeader::kNames[column]);
      return plain_number(file_, field, header_.delimiter);
    };
    const HostId source = flows_.host(number(kSource), "src");
    const HostId destination = flows_.host(number(kDestination), "dst");
    const std::string size = number(kBytes);
    // A run's table gives a flow without an end 0 bytes, and no ideal time.
    const bool was_endless =
        any_ideal_column_ != kAbsent && cell(row, any_ideal_column_).empty() && parse_number(size) == 0;
    const uint64_t bytes =
        (!has_only_digits(size) && is_endless(size)) || was_endless ? kEndlessBytes : flows_.bytes(size);
    VirtualTime start = flows_.start(number(kStart), 1ns);
    if (flows_.size() == 0) first_start_ = start;
    is_by_start_ &= std::exchange(last_start_, start) <= start;
    const bool has_delay = !cell(row, header_.position[kDelay]).empty();
    delay_ = has_delay ? flows_.duration(number(kDelay), 1ns, "delay_ns") : 0ns;
    if (cell(row, header_.position[kAfter]).empty()) start += delay_;
    const FlowClass kind = flows_.kind(cell(row, header_.position[kClass]));
    const bool has_from = !cell(row, header_.position[kSourceNic]).empty(),
               has_to = !cell(row, header_.position[kDestinationNic]).empty();
    if (!has_from && !has_to) return flows_.add(source, destination, bytes, start, kind);
    // One that is left out has the other's index.
    const auto nic = [&](HostId host, FlowHeader::Column column) {
      return flows_.nic(host, number(column), FlowHeader::kNames[column]);
    };
    const NicId from = nic(source, has_from ? kSourceNic : kDestinationNic);
    flows_.add(from, nic(destination, has_to ? kDestinationNic : kSourceNic), bytes, start, kind);
  }

  void check_address(std::string_view address, const Flow& flow) const {
    if (address.empty() || address == address_text(flow.dst)) return;
    file_.fail(
        "dst_address is {}, but the flow goes to h{}, which is {}.\nCorrect one of them, or to go by dst, "
        "set "
        "traffic.ignore_columns: [dst_address].",
        quoted_text(address), host_of(flow.dst), address_text(flow.dst));
  }

  [[noreturn]] void refuse_lost_wait(std::string_view column) const {
    file_.fail(
        "by its {0}, this flow's time includes a wait for other flows, which a run's flows.csv does not "
        "list.\nAdd a "
        "column after, or to begin every flow at its start_ns, set traffic.ignore_columns: [{0}].",
        column);
  }

  // The tables of models 1 and 2 do not say which flows waited, but their ideal times include the waits.
  void look_for_lost_wait(const Row& row, const Flow& flow) {
    if (std::exchange(ideals_start_, flow.start) != flow.start) ideals_.clear();
    const double ideal = parse_number(cell(row, ideal_column_)).value_or(0);
    const bool is_finished = !cell(row, find("fct_ns")).empty();
    const auto twin = ideals_.emplace(std::tuple(flow.src, flow.dst, flow.bytes, is_finished), ideal).first;
    // Only a finished flow's ideal follows its sender's packets. Waiting for one's twin doubles the time.
    const auto unlike = ideals_.find({flow.src, flow.dst, flow.bytes, !is_finished});
    if (twin->second != ideal || flow.kind == FlowClass::kReply ||
        (unlike != ideals_.end() && ideal + 1 >= 2 * unlike->second && ideal != 0))
      refuse_lost_wait("ideal_ns");
  }

  size_t find(std::string_view name) const {
    const auto found = std::ranges::find(header_.names, name);
    return found == header_.names.end() ? kAbsent : found - header_.names.begin();
  }

  bool has_ids() const { return id_column_ < header_.names.size(); }

  void note_waits(const Row& row) {
    if (has_ids() || number_column_ != kAbsent)
      names_.add_id(cell(row, has_ids() ? id_column_ : number_column_));
    names_.add_waits(flows_.size() - 1, cell(row, header_.position[kAfter]), file_.line(), delay_);
  }

  FlowList& flows_;
  DataFile& file_;
  const FlowHeader& header_;
  const size_t any_ideal_column_ = find("ideal_ns");
  size_t id_column_ = kAbsent, address_column_ = kAbsent, ideal_column_ = kAbsent, waited_column_ = kAbsent,
         number_column_ = kAbsent;
  VirtualTime first_start_, last_start_;  // as they are written
  Duration delay_{};                      // of the latest row
  bool is_by_start_ = true;
  bool has_full_rows_ = false, has_ragged_rows_ = false;  // if each blank ends a cell
  VirtualTime ideals_start_;
  std::map<std::tuple<NicId, NicId, uint64_t, bool>, double> ideals_;  // of the rows with that start
  std::vector<size_t> unknown_columns_;
  NamedWaits names_;  // only if there is a column after
};

struct alignas(128) TableReader::Part {
  Part(const TableReader& whole, DataFile part)
      : file(std::move(part)), flows(whole.flows_, file, classes), reader(flows, whole.header_) {
    reader.has_full_rows_ = whole.has_full_rows_;
    reader.has_ragged_rows_ = whole.has_ragged_rows_;
  }

  DataFile file;
  FlowClasses classes;
  FlowList flows;
  TableReader reader;
};

void TableReader::read() {
  constexpr size_t kPartsMax = 32, kPartBytesMin = 64 << 10;
  if (has_single_blanks()) survey_blanks();
  const bool compares_rows = ideal_column_ != kAbsent;
  std::deque<Part> parts;
  for (DataFile& file : file_.cut_rest(compares_rows ? SIZE_MAX : file_.bytes() / kPartsMax + kPartBytesMin))
    parts.emplace_back(*this, std::move(file));
  side_by_side(parts.size(), [&](size_t part) { parts[part].reader.read_rows(); });

  size_t all = 0;
  for (const Part& part : parts) all += part.flows.size();
  NamedWaits::Table table;
  if (has_ids()) table.id_column = header_.names[id_column_];
  for (auto& [file, classes, flows, reader] : parts) {
    if (flows.size() == 0) continue;
    table.is_by_start &=
        std::exchange(last_start_, reader.last_start_) <= reader.first_start_ && reader.is_by_start_;
    table.parts.emplace_back(&reader.names_, flows_.size());
    flows_.append(flows, all);
  }
  NamedWaits::resolve(table, flows_);
}

}  // namespace

void read_csv_flows(FlowList& flows) { TableReader(flows, find_flow_header(flows.file())).read(); }

}  // namespace slowlight
