#pragma once

#include "protocol/metadata/etcd_log.h"
#include "protocol/runtime/context.h"

namespace coblob::protocol {

// Writes a record log to a new prefix in etcd, and then switches to it with one transaction. Running nodes follow the
// switch at their next read. One copy at a time.
class LogCopyWriter {
 public:
  explicit LogCopyWriter(Context& context) : context_(context) {}

  // image usually ends with a repair entry from RecordLog::make_entry. The switch also runs switch_operations, which
  // must name no key of the log. The callback gets an empty string or the cause of a failure, which may have come
  // after the switch.
  void write_copy(RecordLogImage image, std::vector<MetadataOperation> switch_operations,
                  std::function<void(std::string)> callback);
  bool is_running() const { return callback_ != nullptr; }

 private:
  // Runs the last of transactions_, and then the others.
  void run_next_transaction();
  void finish_copy(std::string failure);

  Context& context_;
  std::mt19937_64 random_ = context_.make_random_generator("log_copy_writer");
  std::vector<MetadataTransaction> transactions_;
  std::function<void(std::string)> callback_;
};

}  // namespace coblob::protocol
