// Flow tables that are long enough to be read in parts, against the rows that they were written from.
#include <numeric>

#include "experiment/fixture.hpp"
#include "traffic/all_flows.hpp"

namespace slowlight {
namespace {

class LongTable : public ExperimentFolder {
 protected:
  static constexpr uint32_t kRows = 12'000;

  TrafficSettings read(std::string_view text) const {
    write("flows.csv", text);
    return load_with({"traffic.file=flows.csv", "stop=10s"}).traffic.value_or(TrafficSettings{});
  }

  // `row_of` is given each row's number.
  std::string complaint(std::string text, const std::function<std::string(uint32_t)>& row_of) const try {
    for (uint32_t row = 0; row < kRows; ++row) text += '\n' + row_of(row);
    read(text);
    return "";
  } catch (const InputError& error) {
    return error.what();
  }
};

TEST_F(LongTable, has_the_flows_classes_and_waits_of_its_rows) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    Random random(seed);
    const auto name = [&](uint32_t flow) {
      const std::array<std::string_view, 4> spellings{"{}", "0{}", "{}.00", "{}0.0e-1"};
      return fmt::format(fmt::runtime(seed % 3 == 0 ? "f{}" : spellings[random.below(4)]), flow << seed);
    };
    std::vector<std::string> rows;
    std::vector<Waits> waits(kRows);
    for (uint32_t flow = 0; flow < kRows; ++flow) {
      std::string after;
      for (FlowId id = random.below(2 * flow + 1); id < flow; id += 1 + random.below(flow)) {
        waits[flow].after.push_back(id);
        waits[flow].delay = 3ns;
        after += name(id) + " \n"[random.below(2)];
      }
      rows.push_back(fmt::format("{},{},{},{},{},c{},\"{}\",3\n", name(flow), flow % 2, 1 - flow % 2,
                                 flow + 1, 10 * flow, flow / 1000, after));
    }
    for (size_t row = 0; seed % 2 == 1 && row < kRows; ++row) std::swap(rows[row], rows[random.below(kRows)]);
    const TrafficSettings traffic =
        read(fmt::format("flow,src,dst,bytes,start_ns,class,after,delay_ns\n{}", fmt::join(rows, "")));
    ASSERT_EQ(traffic.listed.size(), kRows);
    for (const Flow& flow : all_flows(traffic)) {
      ASSERT_EQ(flow.bytes, flow.id + 1);
      ASSERT_EQ(traffic.classes.name_of(flow.kind), fmt::format("c{}", flow.id / 1000));
      ASSERT_EQ(traffic.waits_of(flow), waits[flow.id]);
    }
  }
}

TEST_F(LongTable, is_refused_at_its_first_bad_line) {
  using testing::HasSubstr;
  EXPECT_THAT(complaint("src,dst,bytes,start_ns,note",
                        [](uint32_t row) {
                          return fmt::format("0,{},100000,0,{}", row % 5000 == 4999 ? 0 : 1,
                                             row + 1 == kRows ? "\"open" : "\"two\nlines\"");
                        }),
              HasSubstr("flows.csv:10000: this flow goes from h0 to itself"));
  EXPECT_THAT(complaint("flow,src,dst,bytes,start_ns,after",
                        [](uint32_t row) {
                          return fmt::format("{},0,1,100000,0,{}", row % 11'000, row == 7000 ? "5" : "");
                        }),
              HasSubstr("flows.csv:7002: after names \"5\", which several rows have"));
  EXPECT_THAT(complaint("row,src,dst,bytes,start_ns,after",
                        [](uint32_t row) {
                          return fmt::format("{},0,1,100000,0,{}", row + row / 11'000,
                                             row == 7000 ? "5" : "");
                        }),
              HasSubstr("flows.csv:7002: after could count the rows from 0"));
  EXPECT_EQ(complaint("row,src,dst,bytes,start_ns,after",
                      [](uint32_t row) {
                        return fmt::format("{0},0,1,100000,{0},{1}", row, row == 7000 ? "11999" : "");
                      }),
            "");
}

// The first row fills a part.
TEST_F(LongTable, compares_starts_across_parts) {
  EXPECT_THROW(read(fmt::format("src,dst,bytes,start_ns,after,note\n0,1,5,9,,{:x<200000}\n0,1,5,8,0\n", "")),
               InputError);
}

}  // namespace
}  // namespace slowlight
