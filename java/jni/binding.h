// Registers C++ functions as the native methods of coblob.Native. Their JNI signatures follow from their types, so the
// JVM rejects a mismatch when it loads this library.
#pragma once

#include <jni.h>

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "client/failures.h"
#include "coblob/client.h"

namespace coblob::java {

// JNI_OnLoad sets these.
struct Runtime {
  JavaVM* machine;
  jclass native_class;
  jfieldID handle_address;
  jmethodID throw_failure;
  jmethodID complete_write;
  jmethodID is_interrupted;
};
inline Runtime runtime;

// Ends a native method whose JNI call has thrown a Java exception.
struct PendingException {};
// Ends a native method with a CoblobException.
struct Failure {
  Outcome outcome;
};

template <typename Pointer>
Pointer require_object(Pointer pointer) {
  if (pointer == nullptr) throw PendingException();
  return pointer;
}

inline void check_outcome(const Outcome& outcome) {
  if (!outcome) throw Failure{outcome};
}

// Returns false for kNotFound, and throws for any other failure.
inline bool is_found(const Outcome& outcome) {
  if (outcome.get_status() != Status::kNotFound) check_outcome(outcome);
  return outcome.is_ok();
}

template <typename T>
T take_value(Result<T> result) {
  check_outcome(result);
  return std::move(*result);
}

// Returns null with a pending exception if the JVM has no memory.
inline jbyteArray create_byte_array(JNIEnv* environment, std::string_view bytes) {
  const auto size = static_cast<jsize>(bytes.size());
  jbyteArray array = environment->NewByteArray(size);
  if (array != nullptr) environment->SetByteArrayRegion(array, 0, size, reinterpret_cast<const jbyte*>(bytes.data()));
  return array;
}

// Calls a method of Native whose last three parameters describe outcome.
template <typename... Arguments>
void call_with_outcome(JNIEnv* environment, jmethodID method, const Outcome& outcome, Arguments... arguments) noexcept {
  if (environment->PushLocalFrame(2) != JNI_OK) return;
  jbyteArray status = create_byte_array(environment, get_status_name(outcome.get_status()));
  jbyteArray message = status != nullptr ? create_byte_array(environment, outcome.get_message()) : nullptr;
  if (message != nullptr) {
    environment->CallStaticVoidMethod(runtime.native_class, method, arguments..., status, message,
                                      static_cast<jlong>(outcome.get_version()));
  }
  environment->PopLocalFrame(nullptr);
}

template <typename T>
inline constexpr const char* kSignature = kSignature<typename T::JavaType>;
template <>
inline constexpr const char* kSignature<void> = "V";
template <>
inline constexpr const char* kSignature<jboolean> = "Z";
template <>
inline constexpr const char* kSignature<jint> = "I";
template <>
inline constexpr const char* kSignature<jlong> = "J";
template <>
inline constexpr const char* kSignature<jbyteArray> = "[B";
template <>
inline constexpr const char* kSignature<jlongArray> = "[J";
template <>
inline constexpr const char* kSignature<jobject> = "Ljava/lang/Object;";
template <>
inline constexpr const char* kSignature<jobjectArray> = "[Ljava/lang/Object;";

// A parameter is a JNI type, or a class that is constructed from the JNIEnv and a value of its JavaType.
template <typename T>
struct Parameter {
  using JavaType = T;
  static T convert_argument(JNIEnv* /*environment*/, T value) { return value; }
};
template <typename T>
requires std::is_class_v<T>
struct Parameter<T> {
  using JavaType = typename T::JavaType;
  static T convert_argument(JNIEnv* environment, JavaType value) { return {environment, value}; }
};

template <auto kFunction>
struct NativeMethod;

template <typename Return, typename... Parameters, Return (*kFunction)(JNIEnv*, Parameters...)>
struct NativeMethod<kFunction> {
  static Return JNICALL call_function(JNIEnv* environment, jclass /*native_class*/,
                                      typename Parameter<std::decay_t<Parameters>>::JavaType... arguments) noexcept {
    try {
      return kFunction(environment, Parameter<std::decay_t<Parameters>>::convert_argument(environment, arguments)...);
    } catch (const PendingException&) {
      return Return();
    } catch (const Failure& failure) {
      call_with_outcome(environment, runtime.throw_failure, failure.outcome);
    } catch (const std::exception&) {
      call_with_outcome(environment, runtime.throw_failure, client::translate_exception());
    }
    return Return();
  }

  static std::string format_signature() {
    return (std::string("(") + ... + kSignature<std::decay_t<Parameters>>)+")" + kSignature<Return>;
  }
};

template <auto kFunction>
void register_method(JNIEnv* environment, std::string name) {
  std::string signature = NativeMethod<kFunction>::format_signature();
  const JNINativeMethod method{name.data(), signature.data(),
                               reinterpret_cast<void*>(NativeMethod<kFunction>::call_function)};
  if (environment->RegisterNatives(runtime.native_class, &method, 1) != JNI_OK) throw PendingException();
}

void register_client_methods(JNIEnv* environment);
void register_dataset_methods(JNIEnv* environment);
void register_view_methods(JNIEnv* environment);

}  // namespace coblob::java
