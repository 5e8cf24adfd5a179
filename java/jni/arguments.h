// The parameters and results of the native methods. The Java side has rejected null and negative arguments.
#pragma once

#include <algorithm>

#include "binding.h"
#include "client/view.h"

namespace coblob::java {

// What the address of a NativeHandle points to.
struct OwnedObject {
  virtual ~OwnedObject() = default;
};

// A NativeHandle. Its reference keeps the Cleaner from destroying the object during the call.
template <typename T>
class Handle {
 public:
  using JavaType = jobject;

  Handle(JNIEnv* environment, jobject handle)
      : object_(static_cast<Holder*>(
            reinterpret_cast<OwnedObject*>(environment->GetLongField(handle, runtime.handle_address)))) {}

  // Returns the address for a new NativeHandle.
  static jlong create_address(T value) {
    auto object = std::make_unique<Holder>();
    object->value = std::move(value);
    return reinterpret_cast<jlong>(static_cast<OwnedObject*>(object.release()));
  }

  T& operator*() const { return object_->value; }
  T* operator->() const { return &object_->value; }

 private:
  struct Holder : OwnedObject {
    T value;
  };

  Holder* object_;
};

// A key, a prefix, a name or a path. A short one needs no allocation.
class Text {
 public:
  using JavaType = jbyteArray;

  Text(JNIEnv* environment, jbyteArray array) : size_(environment->GetArrayLength(array)) {
    if (size_ > short_bytes_.size()) long_bytes_.resize(size_);
    char* const bytes = long_bytes_.empty() ? short_bytes_.data() : long_bytes_.data();
    environment->GetByteArrayRegion(array, 0, static_cast<jsize>(size_), reinterpret_cast<jbyte*>(bytes));
  }

  std::string_view operator*() const { return {long_bytes_.empty() ? short_bytes_.data() : long_bytes_.data(), size_}; }

 private:
  size_t size_;
  std::array<char, 128> short_bytes_;
  std::vector<char> long_bytes_;
};

class TextList {
 public:
  using JavaType = jobjectArray;

  TextList(JNIEnv* environment, jobjectArray arrays) {
    const jsize count = environment->GetArrayLength(arrays);
    for (jsize index = 0; index < count; ++index) {
      auto* const array = static_cast<jbyteArray>(environment->GetObjectArrayElement(arrays, index));
      texts_.emplace_back(*Text(environment, array));
      environment->DeleteLocalRef(array);
    }
  }

  std::vector<std::string_view> operator*() const { return {texts_.begin(), texts_.end()}; }

 private:
  std::vector<std::string> texts_;
};

// A byte[] or a whole direct ByteBuffer. An array is copied, because holding it would stop the garbage collector.
class ValueArgument {
 public:
  using JavaType = jobject;

  ValueArgument(JNIEnv* environment, jobject value) : environment_(environment), value_(value) {
    const jlong capacity = environment->GetDirectBufferCapacity(value);
    is_array_ = capacity < 0;
    size_ = is_array_ ? environment->GetArrayLength(static_cast<jbyteArray>(value)) : capacity;
    if (size_ > kMaxValueSize) {
      throw Failure{Outcome(Status::kInvalidArgument, "value size " + std::to_string(size_) + " exceeds the limit of " +
                                                          std::to_string(kMaxValueSize) + " bytes")};
    }
  }

  // Returns function(bytes).
  template <typename Function>
  Outcome call_with_bytes(Function function) const {
    if (!is_array_)
      return function(ByteSpan(static_cast<std::byte*>(environment_->GetDirectBufferAddress(value_)), size_));
    const auto bytes = std::make_unique_for_overwrite<std::byte[]>(size_);
    copy_array(bytes.get());
    return function(ByteSpan(bytes.get(), size_));
  }

  // For a large array, publishing the result of copy_to_buffer saves a copy.
  bool is_large_array() const { return is_array_ && size_ > (size_t{1} << 20); }
  Buffer copy_to_buffer(const Client& client) const {
    Buffer buffer = take_value(client.create_buffer(size_));
    copy_array(buffer.data());
    return buffer;
  }

 private:
  void copy_array(std::byte* destination) const {
    environment_->GetByteArrayRegion(static_cast<jbyteArray>(value_), 0, static_cast<jsize>(size_),
                                     reinterpret_cast<jbyte*>(destination));
  }

  JNIEnv* environment_;
  jobject value_;
  bool is_array_;
  size_t size_;
};

// A number for which -1 means that it is not set.
struct OptionalNumber : std::optional<uint64_t> {
  using JavaType = jlong;

  OptionalNumber(JNIEnv* /*environment*/, jlong number) {
    if (number >= 0) emplace(number);
  }

  std::optional<uint64_t> get_number() const { return *this; }
  Timeout get_duration() const { return has_value() ? Timeout(std::chrono::nanoseconds(**this)) : std::nullopt; }
};

using ViewFields = std::array<jlong, 4>;

// Afterwards, only a coblob.View with these fields can release view.
inline ViewFields take_view_fields(View& view) {
  const auto [data, size, version, owner] = client::ViewAccess::take_fields(view);
  return {reinterpret_cast<jlong>(data), static_cast<jlong>(size), static_cast<jlong>(version),
          static_cast<jlong>(owner)};
}

inline void export_view(JNIEnv* environment, View& view, jlongArray output, size_t view_index = 0) {
  const ViewFields fields = take_view_fields(view);
  environment->SetLongArrayRegion(output, static_cast<jsize>(fields.size() * view_index), fields.size(), fields.data());
}

// The memory of a coblob.ReadFrame.
class ReadFrame {
 public:
  using JavaType = jlong;

  ReadFrame(JNIEnv* /*environment*/, jlong address) : fields_(reinterpret_cast<ViewFields*>(address)) {}

  std::string_view get_key(size_t size) const { return {reinterpret_cast<const char*>(fields_ + 1), size}; }
  // Returns false if the key is absent.
  jboolean export_result(Result<View> result) const {
    if (!is_found(result)) return JNI_FALSE;
    *fields_ = take_view_fields(*result);
    return JNI_TRUE;
  }

 private:
  ViewFields* fields_;
};

// Returns false if the key is absent.
inline jboolean export_result(JNIEnv* environment, Result<View> result, jlongArray output) {
  if (!is_found(result)) return JNI_FALSE;
  export_view(environment, *result, output);
  return JNI_TRUE;
}

// An absent key keeps the version 0 in output. After a failure, no view is exported.
inline void export_results(JNIEnv* environment, std::vector<Result<View>> results, jlongArray output) {
  for (const Result<View>& result : results) is_found(result);
  for (size_t index = 0; index < results.size(); ++index) {
    if (results[index]) export_view(environment, *results[index], output, index);
  }
}

// Returns a byte[] and a long[] for each element, which get_row gives as a pair of a text and an array of numbers.
template <typename Elements, typename GetRow>
jobjectArray export_rows(JNIEnv* environment, const Elements& elements, GetRow get_row) {
  jclass object_class = require_object(environment->FindClass("java/lang/Object"));
  jobjectArray rows =
      require_object(environment->NewObjectArray(static_cast<jsize>(2 * elements.size()), object_class, nullptr));
  jsize index = 0;
  const auto append_object = [&](jobject object) {
    environment->SetObjectArrayElement(rows, index++, object);
    environment->DeleteLocalRef(object);
  };
  for (const auto& element : elements) {
    const auto [text, numbers] = get_row(element);
    append_object(require_object(create_byte_array(environment, text)));
    jlongArray array = require_object(environment->NewLongArray(numbers.size()));
    environment->SetLongArrayRegion(array, 0, numbers.size(), numbers.data());
    append_object(array);
  }
  return rows;
}

template <typename... Numbers>
auto make_row(std::string_view text, Numbers... numbers) {
  return std::pair(text, std::array{static_cast<jlong>(numbers)...});
}

}  // namespace coblob::java
