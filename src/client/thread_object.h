#pragma once

#include <pthread.h>

#include <array>
#include <memory>
#include <optional>
#include <utility>

namespace coblob::client {

// Returns this thread's Object, which ends with the thread. A thread_local object would be destroyed before the exit
// handlers that may still use it, and glibc aborts if it has no memory to register its destructor.
template <typename Object>
Object& get_thread_object() {
  alignas(Object) thread_local std::array<std::byte, sizeof(Object)> storage;
  thread_local Object* object = nullptr;
  if (object != nullptr) return *object;

  static const std::optional<pthread_key_t> destructor_key = [] {
    pthread_key_t key{};
    const auto destroy_object = [](void* pointer) {
      std::destroy_at(std::exchange(*static_cast<Object**>(pointer), nullptr));
    };
    return pthread_key_create(&key, destroy_object) == 0 ? std::optional(key) : std::nullopt;
  }();
  object = new (storage.data()) Object;
  if (destructor_key) pthread_setspecific(*destructor_key, &object);
  return *object;
}

}  // namespace coblob::client
