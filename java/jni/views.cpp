// coblob.View has checked that the view is open and that each range is within it.
#include <cstring>

#include "arguments.h"

namespace coblob::java {
namespace {

void release_view(JNIEnv* /*environment*/, jlong owner) {
  client::ViewAccess::make_view({.owner = static_cast<uintptr_t>(owner)});
}

// Returns the size bytes at address as the low bytes of a little-endian number.
jlong read_number(JNIEnv* /*environment*/, jlong address, jint size) {
  static_assert(std::endian::native == std::endian::little);
  const auto load = [address]<typename Number>(Number number) {
    std::memcpy(&number, reinterpret_cast<const void*>(address), sizeof(number));
    return jlong{number};
  };
  return size == sizeof(jlong) ? load(jlong()) : size == sizeof(jint) ? load(jint()) : load(jbyte());
}

void copy_to_bytes(JNIEnv* environment, jlong address, jbyteArray destination, jint offset, jint count) {
  environment->SetByteArrayRegion(destination, offset, count, reinterpret_cast<const jbyte*>(address));
}

void copy_to_doubles(JNIEnv* environment, jlong address, jobject destination, jint offset, jint count) {
  environment->SetDoubleArrayRegion(static_cast<jdoubleArray>(destination), offset, count,
                                    reinterpret_cast<const jdouble*>(address));
}

void copy_to_direct_buffer(JNIEnv* environment, jlong address, jobject destination, jint count) {
  std::copy_n(reinterpret_cast<const std::byte*>(address), count,
              static_cast<std::byte*>(environment->GetDirectBufferAddress(destination)));
}

jlong get_buffer_address(JNIEnv* environment, jobject buffer) {
  return reinterpret_cast<jlong>(environment->GetDirectBufferAddress(buffer));
}

jobject wrap_memory(JNIEnv* environment, jlong address, jint size) {
  return environment->NewDirectByteBuffer(reinterpret_cast<void*>(address), size);
}

}  // namespace

void register_view_methods(JNIEnv* environment) {
  register_method<release_view>(environment, "releaseView");
  register_method<read_number>(environment, "readNumber");
  register_method<copy_to_bytes>(environment, "copyToBytes");
  register_method<copy_to_doubles>(environment, "copyToDoubles");
  register_method<copy_to_direct_buffer>(environment, "copyToDirectBuffer");
  register_method<get_buffer_address>(environment, "getBufferAddress");
  register_method<wrap_memory>(environment, "wrapMemory");
}

}  // namespace coblob::java
