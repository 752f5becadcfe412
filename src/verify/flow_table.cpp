#include "verify/flow_table.hpp"

#include <fcntl.h>

#include <algorithm>

#include "base/side_by_side.hpp"
#include "base/table_reader.hpp"

namespace slowlight::verify {
namespace {

constexpr const char* kName = "flows.csv";
constexpr const char* kColumns = "flow,src,dst,bytes,class,start_ns,fct_ns,ideal_ns,slowdown";
constexpr size_t kBlockBytes = 256 << 10;  // it stays in a core's cache

[[gnu::flatten]] FlowRow parse_row(const Record& record, const TableReader& row, int64_t id, size_t columns) {
  row.expect(row.integer(0) == id, "flow {} should come next", id);
  FlowRow flow{id,
               static_cast<uint64_t>(row.integer(1)),
               static_cast<uint64_t>(row.integer(2)),
               row.integer(3),
               row.text(4),
               row.integer(5)};
  row.expect(flow.source < record.hosts.size() && flow.destination < record.hosts.size(),
             "there is no such host");
  const size_t nic_columns = record.host_nics > 1 ? 2 : 0;  // the last ones
  const auto link_of = [&](uint64_t host, size_t column) {
    const uint64_t index = nic_columns != 0 ? row.integer(column) : 0;
    row.expect(index < record.host_nics, "there is no such NIC");
    return host * record.host_nics + index;
  };
  flow.source_link = link_of(flow.source, columns - 2);
  flow.destination_link = link_of(flow.destination, columns - 1);
  if (flow.bytes != 0) flow.ideal_ns = row.text(6).empty() ? ideal_in(row, 7, flow.start_ns) : row.integer(7);
  flow.has_waited = columns > 9 + nic_columns && row.integer(9) == 1;
  if (row.text(6).empty()) {
    row.expect(row.text(8).empty(), "an unfinished flow has no slowdown");
    return flow;
  }
  const int64_t fct_ns = row.integer(6);
  const int64_t rate_bps =
      flow.is_inside() && nic_columns != 0
          ? record.internal_rate_bps
          : std::min(record.links[flow.source_link].rate_bps, record.links[flow.destination_link].rate_bps);
  row.expect(flow.bytes != 0, "a flow without an end cannot finish");
  row.expect(flow.bytes <= bytes_in(rate_bps, (fct_ns + 1) * 1000),
             "the flow is faster than its hosts' links");
  flow.done_ns = flow.start_ns + fct_ns;
  row.expect(std::abs(row.real(8) - flow.slowdown()) < 0.0001, "the slowdown is {:.4f}", flow.slowdown());
  return flow;
}

// The rows that follow the line ends within one block of the file, so never the header.
ByteView read_block(const Fd& file, size_t index, Bytes& buffer) {
  constexpr size_t kMoreBytes = 4096;
  size_t end = Bytes::npos;
  for (size_t wanted = kBlockBytes + kMoreBytes; end == Bytes::npos; wanted *= 2) {
    buffer.resize(wanted);
    const auto offset = static_cast<off_t>(index * kBlockBytes);
    buffer.resize(or_throw(pread(file.get(), buffer.data(), wanted, offset), "read flows.csv"));
    end = buffer.find('\n', kBlockBytes);
    if (buffer.size() < wanted) break;
  }
  const size_t begin = buffer.find('\n');
  if (begin >= kBlockBytes) return {};
  return ByteView(buffer).substr(begin + 1, end - begin);
}

struct Blocks {
  explicit Blocks(const Record& whole) : record(whole) {}

  // `id` is the one that should come next. Without it, the first row's is trusted.
  void read(size_t block, Bytes& buffer, std::optional<int64_t>& id, const auto& take) const {
    const ByteView text = read_block(file, block, buffer);
    if (text.empty()) return;
    if (!id) id = std::clamp<int64_t>(std::strtoll(text.data(), nullptr, 10), 0, kNoEnd / 2);
    for (TableReader row(kName, text, columns, *id + 1); row.next();)
      take(parse_row(record, row, (*id)++, columns));
  }

  const Record& record;
  const Path path = record.folder / kName;
  const size_t columns = std::ranges::count(TableReader(path, kColumns).line(), ',') + 1;
  const Fd file = open_file(path, O_RDONLY);
  const size_t count = file_size(path) / kBlockBytes + 1;
};

}  // namespace

bool marks_waits(const Record& record) {
  return TableReader(record.folder / kName, kColumns).line().find(",waited") != ByteView::npos;
}

size_t flow_parts(const Record& record) {
  std::error_code missing;
  const uint64_t bytes = file_size(record.folder / kName, missing);
  return missing ? 1 : std::min<size_t>(busy_threads(), bytes / kBlockBytes + 1);
}

void read_flows(const Record& record, size_t part, size_t parts,
                const std::function<void(const FlowRow&)>& take) {
  const Blocks blocks(record);
  std::optional<int64_t> id;
  if (part == 0) id = 0;
  Bytes buffer;
  for (size_t block = part * blocks.count / parts; block < (part + 1) * blocks.count / parts; ++block)
    blocks.read(block, buffer, id, take);
}

void read_all_flows(const Record& record, const std::function<void(std::span<const FlowRow>)>& take,
                    const std::function<void()>& on_error) {
  constexpr size_t kBlocksAhead = 8;
  const Blocks blocks(record);
  struct Ahead {
    Bytes buffer;
    std::vector<FlowRow> rows;  // none if anything is amiss
    Aside reading;
  };
  std::vector<Ahead> ahead(kBlocksAhead + 1);
  const auto read_ahead = [&](size_t block) {
    if (block >= blocks.count) return;
    Ahead& own = ahead[block % ahead.size()];
    own.reading.start([&own, &blocks, block] {
      own.rows.clear();
      try {
        std::optional<int64_t> id;
        blocks.read(block, own.buffer, id, [&](const FlowRow& row) { own.rows.push_back(row); });
      } catch (const BadRecord&) {
        own.rows.clear();
      }
    });
  };
  for (size_t block = 0; block < kBlocksAhead; ++block) read_ahead(block);
  std::optional<int64_t> id = 0;
  try {
    for (size_t block = 0; block < blocks.count; ++block) {
      Ahead& own = ahead[block % ahead.size()];
      own.reading.join();
      if (own.rows.empty() || own.rows.front().id != id) {  // This names the row.
        own.rows.clear();
        blocks.read(block, own.buffer, id, [&](const FlowRow& row) { own.rows.push_back(row); });
      }
      if (!own.rows.empty()) id = own.rows.back().id + 1;
      take(own.rows);
      read_ahead(block + kBlocksAhead);
    }
    take({});
  } catch (const std::exception&) {
    on_error();
    throw;
  }
}

}  // namespace slowlight::verify
