#pragma once

#include <cstdint>
#include <cstdlib>
#include <memory>
#include <string>
#include <utility>

#include "coblob/status.h"

namespace coblob {

// Status, version and error message of one call. Success and a cached kNotFound allocate nothing.
class [[nodiscard]] Outcome {
 public:
  Outcome() = default;
  explicit Outcome(Status status, uint64_t version = 0) : status_(status), version_(version) {}
  Outcome(Status status, std::string message, uint64_t version = 0)
      : status_(status), version_(version), message_(std::make_shared<const std::string>(std::move(message))) {}

  bool is_ok() const { return status_ == Status::kOk; }
  explicit operator bool() const { return is_ok(); }
  Status get_status() const { return status_; }

  // kOk: the version that was read or written. kNotFound from a read: the version of the absence.
  // kVersionMismatch: the current version, or 0 if the key is absent. Otherwise 0.
  uint64_t get_version() const { return version_; }

  // Names the cause of a failure. The string is valid for the lifetime of this object.
  const char* get_message() const { return message_ ? message_->c_str() : get_status_name(status_); }

 private:
  Status status_ = Status::kOk;
  uint64_t version_ = 0;
  std::shared_ptr<const std::string> message_;
};

// An Outcome and a value. The value is default-constructed unless the status is kOk.
template <typename T>
class [[nodiscard]] Result : public Outcome {
 public:
  // Aborts if the status is kOk, which would report success without a value.
  Result(Outcome failure) : Outcome(std::move(failure)) {  // NOLINT(google-explicit-constructor)
    if (is_ok()) std::abort();
  }
  Result(T&& value, uint64_t version = 0)  // NOLINT(google-explicit-constructor)
      : Outcome(Status::kOk, version), value_(std::move(value)) {}

  const Outcome& get_outcome() const { return *this; }

  T& operator*() & { return value_; }
  const T& operator*() const& { return value_; }
  T operator*() && { return std::move(value_); }
  T* operator->() { return &value_; }
  const T* operator->() const { return &value_; }

 private:
  T value_{};
};

}  // namespace coblob
