#include "arguments.h"

namespace coblob::java {
namespace {

void destroy_object(JNIEnv* /*environment*/, jlong address) { delete reinterpret_cast<OwnedObject*>(address); }

void load_library(JNIEnv* environment) {
  jclass native_class = require_object(environment->FindClass("coblob/Native"));
  runtime.native_class = require_object(static_cast<jclass>(environment->NewGlobalRef(native_class)));
  jclass handle_class = require_object(environment->FindClass("coblob/NativeHandle"));
  runtime.handle_address = require_object(environment->GetFieldID(handle_class, "address", "J"));
  const auto find_method = [&](const char* name, const char* signature) {
    return require_object(environment->GetStaticMethodID(native_class, name, signature));
  };
  runtime.throw_failure = find_method("throwFailure", "([B[BJ)V");
  runtime.complete_write = find_method("completeWrite", "(Ljava/lang/Object;[B[BJ)V");
  runtime.is_interrupted = find_method("isInterrupted", "()Z");
  register_method<destroy_object>(environment, "destroyObject");
  register_client_methods(environment);
  register_dataset_methods(environment);
  register_view_methods(environment);
}

}  // namespace
}  // namespace coblob::java

extern "C" JNIEXPORT jint JNI_OnLoad(JavaVM* machine, void* /*reserved*/) try {
  JNIEnv* environment = nullptr;
  if (machine->GetEnv(reinterpret_cast<void**>(&environment), JNI_VERSION_10) != JNI_OK) return JNI_ERR;
  coblob::java::runtime.machine = machine;
  coblob::java::load_library(environment);
  return JNI_VERSION_10;
} catch (const coblob::java::PendingException&) {
  return JNI_ERR;
}
