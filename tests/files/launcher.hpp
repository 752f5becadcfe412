// A launching machine in a scratch folder, with a coordinator's store and one worker's cache.
#pragma once

#include <gmock/gmock.h>

#include <chrono>
#include <fstream>
#include <thread>

#include "base/scratch_folder.hpp"
#include "files/file_cache.hpp"
#include "files/file_store.hpp"

namespace slowlight {

namespace fs = std::filesystem;

class Launcher : public testing::Test {
 protected:
  Launcher() {
    policy.experiment_folder = root / "lab";
    policy.hidden = {root / "lab/out"};
    fs::create_directories(policy.experiment_folder);
  }

  void write(const Path& path, ByteView bytes) {
    fs::create_directories((root / path).parent_path());
    std::ofstream(root / path) << bytes;
  }

  void launch() {
    policy.launch_ns = std::chrono::system_clock::now().time_since_epoch() / std::chrono::nanoseconds(1);
    resume({});
    std::this_thread::sleep_for(std::chrono::milliseconds(25));  // the kernel dates files by a coarse clock
  }

  void resume(const Pins& committed, const char* worker = "worker") {
    store = std::make_unique<FileStore>(policy, root / "lab/out/files", committed);
    const auto source = [this](ByteView question) {
      ++questions;
      return store->answer(question);
    };
    const auto flows = [](HostId host, std::string_view, size_t first, const auto& take) {
      const std::array<Bytes, 3> pieces = {"flows", " of ", fmt::format("{}", host)};
      while (first < pieces.size() && take(pieces[first])) ++first;
    };
    cache = std::make_unique<FileCache>(root / worker, source, flows);
  }

  contract::FileReply ask(FileQuestion question, const std::string& path, HostId host = 0) {
    const contract::FileRequest request{question};
    const Bytes reply =
        cache->serve(host, Bytes(reinterpret_cast<const char*>(&request), sizeof request) + path);
    contract::FileReply fields{};
    Decoder(reply).read(&fields, sizeof fields);
    return fields;
  }

  bool sees(const std::string& path) { return ask(FileQuestion::kEntry, path).kind != EntryKind::kMissing; }

  std::optional<Bytes> read(const std::string& path, HostId host = 0) {
    const BlobId blob = ask(FileQuestion::kContent, path, host).blob;
    return blob ? std::optional(read_file(cache->fetch(host, blob))) : std::nullopt;
  }

  std::vector<std::string> list(const std::string& path) {
    const Bytes listing = read(path).value_or("");
    std::vector<std::string> names;
    contract::for_each_listed(listing, [&](EntryKind, ByteView name) { names.emplace_back(name); });
    return names;
  }

  ScratchFolder scratch;
  Path root = canonical(scratch.path());
  FilePolicy policy;
  std::unique_ptr<FileStore> store;
  std::unique_ptr<FileCache> cache;
  int questions = 0;
};

}  // namespace slowlight
