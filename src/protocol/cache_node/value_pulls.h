#pragma once

#include "base/byte_budget.h"
#include "protocol/cache_node/cache_context.h"
#include "protocol/format/log_entry.h"

namespace coblob::protocol {

// The large values that a child pulls from its parent. They take their turn in NodeConfig::staging_bytes.
class ValuePulls {
 public:
  struct Outcome {
    Status status = Status::kOk;
    Value value;
    ByteBudget::Handle reservation;
  };
  using Callback = std::function<void(const Outcome&)>;
  // A pull ends, and releases its value, soon after its last handle is destroyed.
  using Handle = std::shared_ptr<Callback>;

  explicit ValuePulls(CacheContext& context) : context_(context) {}

  // Sets payload.value if a handle keeps the bytes. Returns false if they must be pulled.
  bool resolve_payload(Payload& payload) const;
  // Starts or joins the pull of an unresolved payload. The callback runs in a later call.
  [[nodiscard]] Handle pull_payload(const Payload& payload, Callback callback);
  // Starts the waiting pulls, and ends those without a handle.
  void advance_pulls();
  // No callback runs afterwards.
  void cancel_pulls();

 private:
  struct Pull {
    uint32_t size = 0;
    std::vector<std::weak_ptr<Callback>> handles;
    ByteBudget::Handle reservation;
    bool is_started = false;
    Value value;
  };

  void finish_pull(ValueId id, Outcome outcome);

  CacheContext& context_;
  ByteBudget budget_{context_.config.staging_bytes};
  std::map<ValueId, Pull> pulls_;
};

}  // namespace coblob::protocol
