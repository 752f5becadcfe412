// The checks behind `slowlight verify`. They read an output folder and nothing else, and restate the model's
// rules (framing, sampling, checksums) from the manual rather than call the engine's code.
//
// Each returns what it was able to check, as a phrase, or throws BadRecord.
#pragma once

#include <string>

#include "verify/drop_log.hpp"
#include "verify/record.hpp"

namespace slowlight::verify {

// All else is whole, but this user may not read a file.
class Closed : public Error {
 public:
  using Error::Error;
};

// The links' ends, rates and latencies, and the switches' delays, are those of experiment.yaml.
std::string check_network(const Record& record);

// Promise 1: follows every traced packet over every link.
std::string check_journeys(const Record& record, DropLog& drops);

// Promise 2: the partitions' clocks at every recorded window. Returns nothing if none was recorded.
std::string check_skew(const Record& record);

// Promise 3: both ends of every link agree, and every node passed on, dropped or still holds what it got.
std::string check_accounts(const Record& record, DropLog& drops);

// Promise 4: the epochs leave no gap, and no result lies outside them.
std::string check_epochs(const Record& record);

// Promise 5: every epoch reports its true dilation, and none ran faster than its target.
std::string check_dilation(const Record& record);

// The summary's digest is that of the tables.
std::string check_digest(const Record& record, DropLog& drops);

// All else in the summary that follows from the tables and from experiment.yaml. Its `flows` are
// check_flows'.
std::string check_summary(const Record& record);
std::string check_flows(const Record& record);

// No link carried more in all than its rate allows.
std::string check_total_rates(const Record& record);

// committed/ holds every epoch, and every file that the programs read.
std::string check_committed(const Record& record);

// Every table and every host's file has the size and the checksum that the run listed.
std::string check_files(const Record& record);

}  // namespace slowlight::verify
