#include "cluster/run/file_calls.hpp"

#include <future>
#include <thread>

#include "base/seconds.hpp"
#include "cluster/net/event_loop.hpp"
#include "files/transfer.hpp"

namespace slowlight {

template <class Result>
Result FileCalls::call(std::function<Result()> work) {
  const auto task = std::make_shared<std::packaged_task<Result()>>(std::move(work));
  std::future<Result> result = task->get_future();
  std::thread thread;
  try {
    thread = std::thread([task] { (*task)(); });
  } catch (const std::system_error&) {  // The machine has none to spare.
    (*task)();
    return result.get();
  }
  while (result.wait_for(1s) != std::future_status::ready) {
    if (!is_given_up_) continue;
    thread.detach();
    throw Error("a file of the launching machine has not been read");
  }
  thread.join();
  return result.get();
}

Bytes FileCalls::answer(const std::shared_ptr<FileStore>& store, ByteView question) {
  const auto note = [this](ByteView awaited, const std::string& complaint = "") {
    const std::lock_guard lock(mutex_);
    question_ = awaited;
    complaint_ = complaint;
    asked_ = wall_now();
  };
  note(question);
  for (const WallDuration deadline = wall_now() + file_patience_;; store->look_again()) try {
      Bytes answer = call<Bytes>([store, question = Bytes(question)] { return store->answer(question); });
      note({});
      return answer;
    } catch (const Error& error) {
      if (file_patience_ == 0s) throw;
      const std::string complaint = fmt::format(
          "a guest needs {}, of which this standby has no copy, and no file that is known to be the launch's",
          store->real_path(decode<Question>(question).path).string());
      if (is_given_up_ || wall_now() >= deadline) throw Error("{}: {}", complaint, error.what());
      note(question, fmt::format("{}. Waiting up to {:g} s for it", complaint, to_seconds(file_patience_)));
      std::this_thread::sleep_for(250ms);
    }
}

Pins FileCalls::take_new_pins(const std::shared_ptr<FileStore>& store) {
  return call<Pins>([store] { return store->take_new_pins(); });
}

std::string FileCalls::hindrance(WallDuration patience) const try {
  const std::lock_guard lock(mutex_);
  if (!complaint_.empty()) return complaint_;
  if (question_.empty() || wall_now() - asked_ <= patience) return "";
  const std::string path = decode<Question>(question_).path;
  return path.empty() ? "" : fmt::format("a guest waits for {}, whose file system does not answer", path);
} catch (const DecodeError&) {
  return "";
}

}  // namespace slowlight
