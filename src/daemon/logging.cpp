#include "daemon/logging.h"

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <future>

namespace coblob::daemon {
namespace {

constexpr size_t kLogQueueLength = 512;
constexpr std::chrono::seconds kFinalLogTimeout{2};

}  // namespace

void start_logging(spdlog::level::level_enum level) {
  spdlog::init_thread_pool(kLogQueueLength, 1);
  spdlog::set_default_logger(spdlog::create_async_nb<spdlog::sinks::stderr_sink_st>("coblobd"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l: %v", spdlog::pattern_time_type::utc);
  spdlog::set_level(level);
}

void finish_logging(const std::optional<std::string>& failure) {
  const auto write_messages = [&] {
    spdlog::shutdown();
    if (failure) std::fputs(fmt::format("coblobd: {}\n", *failure).c_str(), stderr);
  };
  // If no thread can start, as in the failure that is being reported, get() writes in this one.
  std::future<void> completion = std::async(std::launch::async | std::launch::deferred, write_messages);
  // A normal exit would wait for the blocked thread, and for its lock on stderr.
  if (completion.wait_for(kFinalLogTimeout) == std::future_status::timeout)
    std::_Exit(failure ? EXIT_FAILURE : EXIT_SUCCESS);
  completion.get();
}

}  // namespace coblob::daemon
