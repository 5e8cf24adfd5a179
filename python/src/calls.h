// Calls that wait without a thread. coblob.asyncio creates them with a CallFactory and awaits them.
#pragma once

#include "bindings.h"
#include "client/background_call.h"

namespace coblob::python {

class CallFactory {
 public:
  explicit CallFactory(nb::pointer_and_handle<BoundClient> client) : owner_(nb::borrow(client.h)), client_(client.p) {}

  const Client& get_client() const { return client_->client; }
  const BoundClient& get_bound_client() const { return *client_; }
  nb::handle get_client_object() const { return owner_; }

 private:
  nb::object owner_;
  const BoundClient* client_;
};

// A BackgroundCall with the conversion of its result. Only the BackgroundCall is used without the GIL.
struct PreparedCall {
  CallFactory factory;
  client::CallPointer call;
  // Call it once, after the call has finished. Returns the result or throws the error.
  std::function<nb::object()> take_result;
  std::shared_ptr<AsyncWrite> async_write = nullptr;  // Only of put_async and delete_async.
};

// The result is convert(*call), or the failure of call, which names key. key stays alive for convert.
template <typename Call, typename Convert>
PreparedCall prepare_call(const CallFactory& factory, std::shared_ptr<Call> call, nb::handle key, Convert convert) {
  return {factory, call, [call, key = nb::borrow(key), convert]() -> nb::object {
            check_outcome(call->get_outcome(), key);
            return convert(*call);
          }};
}

// Binds the scheduling of calls: the classes PreparedCall and CompletionQueue.
void bind_call_scheduling(nb::module_& module);
// Binds the calls that are not writes. Those that have no other implementation also become blocking methods of Client.
void bind_calls(nb::class_<CallFactory>& factory_class, nb::class_<BoundClient>& client_class);
void bind_closing(nb::module_& module, nb::class_<BoundClient>& client_class, nb::class_<CallFactory>& factory_class);
void bind_datasets(nb::module_& module, nb::class_<BoundClient>& client_class);
void bind_subscriptions(nb::module_& module, nb::class_<BoundClient>& client_class,
                        nb::class_<CallFactory>& factory_class);
void bind_writes(nb::module_& module, nb::class_<BoundClient>& client_class, nb::class_<CallFactory>& factory_class);

}  // namespace coblob::python
