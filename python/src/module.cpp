#include <nanobind/stl/string_view.h>

#include "blocking.h"
#include "calls.h"
#include "client/connection.h"
#include "results.h"
#include "shared_state_lock.h"
#include "writer_identity.h"

namespace coblob::python {
namespace {

using namespace nb::literals;

void connect_client(BoundClient* self, nb::handle socket_path, const Seconds& timeout, std::optional<bool> prefault) {
  const nb::bytes encoded_path(socket_path.is_none() ? nb::bytes("")
                                                     : nb::module_::import_("os").attr("fsencode")(socket_path));
  const std::string_view path(encoded_path.c_str(), encoded_path.size());
  ClientOptions options{.should_interrupt = run_signal_handlers, .prefault = prefault};
  options.timeout = convert_duration(timeout).value_or(options.timeout);
  Client client = *call_checked([&] { return Client::connect(path, options); });
  new (self) BoundClient{std::move(client), timeout};
}

nb::object run_admin_command(const BoundClient& self, std::string_view command, const Seconds& seconds) {
  const Timeout timeout = convert_duration(seconds);
  return convert_admin_reply(*call_checked([&] { return self.client.run_admin_command(command, timeout); }));
}

// The path is the resolved one, so the copy depends on neither COBLOB_SOCKET nor the working directory.
// Unless this client has disabled prefaulting, the COBLOB_PREFAULT of the receiving process applies.
nb::tuple reduce_client(const BoundClient& self) {
  const client::DaemonConnection& connection = client::ClientAccess::get_connection(self.client);
  const std::string& path = connection.get_socket_path();
  const std::optional<bool> prefault = connection.is_prefaulting() ? std::nullopt : std::optional(false);
  return nb::make_tuple(nb::type<BoundClient>(),
                        nb::make_tuple(nb::bytes(path.data(), path.size()), self.timeout, prefault));
}

void bind_module(nb::module_& module) {
  nb::set_leak_warnings(false);  // A daemon thread may still hold a Client when the interpreter exits.
  SharedStateLock::initialize_lock(module);
  initialize_errors();
  initialize_writer_identity();
  module.attr("__version__") = COBLOB_VERSION;
  bind_view(module);
  bind_array_index(module);
  bind_arrow_ranges(module);
  bind_record_types(module);
  bind_call_scheduling(module);
  nb::class_<BoundClient> client_class(module, "Client", "A thread-safe connection to the daemon of this node.",
                                       nb::is_final(), nb::is_weak_referenceable());
  client_class
      .def("__init__", connect_client, "socket_path"_a = nb::none(), "timeout"_a = nb::none(),
           "prefault"_a = nb::none())
      .def("__enter__", [](nb::handle self) { return nb::borrow(self); })
      .def("__reduce__", reduce_client)
      .def("run_admin_command", run_admin_command, "command"_a, nb::kw_only(), "timeout"_a = nb::none(),
           "Send an operator command such as 'status' to the daemon and return its parsed JSON reply.")
      .def_prop_ro(
          "miss_count", [](const BoundClient& self) { return self.client.get_miss_count(); },
          "The number of reads that shared memory could not answer.");
  nb::class_<CallFactory> factory_class(module, "CallFactory", nb::is_final());
  bind_reads(client_class);
  bind_calls(factory_class, client_class);
  bind_closing(module, client_class, factory_class);
  bind_subscriptions(module, client_class, factory_class);
  bind_writes(module, client_class, factory_class);
  bind_datasets(module, client_class);
}

}  // namespace
}  // namespace coblob::python

NB_MODULE(_native, module) { coblob::python::bind_module(module); }
