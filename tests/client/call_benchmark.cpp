// Times every call from C++ and C. The arguments are the value size and the key count.
#include "benchmark_cluster.h"
#include "coblob/arrays.h"
#include "coblob/coblob.h"

namespace coblob::test {
namespace {

using test::require_ok;

void require_ok(coblob_status status) {
  if (status != COBLOB_OK) throw std::runtime_error(coblob_get_last_error_message());
}

// Stored and cached blobs whose keys start with kPrefix.
struct Inputs {
  static constexpr std::string_view kPrefix = "calls/";

  Inputs(size_t value_size, size_t key_count)
      : value(value_size), changes(key_count), views(key_count), statuses(key_count) {
    require_ok(coblob_connect(get_cluster_nodes().front().socket.c_str(), &c_client));
    require_ok(coblob_create_key_handle(key.data(), key.size(), &c_handle));
    for (size_t index = 0; index < key_count; ++index) names.push_back("calls/key" + std::to_string(index));
    for (const std::string& name : names) {
      keys.emplace_back(name);
      c_keys.push_back({name.data(), name.size()});
    }
    store_blobs();
    for (const std::string_view name : keys) {
      const Result<View> view = client.get(name, {.linearizable = true});
      require_ok(view);
      // Only the last key counts as changed.
      known_versions.push_back({name, name == keys.back() ? 0 : view->version()});
      c_known_versions.push_back({{name.data(), name.size()}, known_versions.back().version});
    }
  }
  ~Inputs() {
    require_ok(client.remove_prefix(kPrefix));
    coblob_release_key_handle(c_handle);
    coblob_close(c_client);
  }

  void store_blobs() const {
    for (const std::string& name : names)
      require_ok(client.put_async(name, value, [](const Outcome& outcome) { require_ok(outcome); }));
    require_ok(client.flush());
  }
  void release_views(coblob_status status) {
    require_ok(status);
    for (coblob_view& view : views) coblob_release_view(&view);
  }

  Client client = connect_to_node(0);
  coblob_client* c_client = nullptr;
  std::string key = "calls/key0";
  KeyHandle handle{key};
  coblob_key_handle* c_handle = nullptr;
  std::vector<std::byte> value;
  std::vector<std::string> names;
  std::vector<std::string_view> keys;
  std::vector<coblob_key> c_keys;
  std::vector<KnownVersion> known_versions;
  std::vector<coblob_known_version> c_known_versions;
  std::vector<coblob_key_change> changes;
  std::vector<coblob_view> views;
  std::vector<coblob_status> statuses;
};

using Function = void (*)(Inputs&);

struct Case {
  const char* name;
  bool is_batch;  // The large input has many keys instead of a large value.
  Function call_from_cpp;
  Function call_from_c;
  bool is_destructive = false;
};

const Case kCases[] = {
    {"get", false, [](Inputs& inputs) { require_ok(inputs.client.get(inputs.key)); },
     [](Inputs& inputs) {
       inputs.release_views(
           coblob_get(inputs.c_client, inputs.key.data(), inputs.key.size(), nullptr, inputs.views.data()));
     }},
    {"get_by_handle", false, [](Inputs& inputs) { require_ok(inputs.client.get(inputs.handle)); },
     [](Inputs& inputs) {
       inputs.release_views(coblob_get_by_handle(inputs.c_client, inputs.c_handle, nullptr, inputs.views.data()));
     }},
    {"get_into", false, [](Inputs& inputs) { require_ok(inputs.client.get_into(inputs.key, inputs.value)); },
     [](Inputs& inputs) {
       size_t size = 0;
       require_ok(coblob_get_into(inputs.c_client, inputs.key.data(), inputs.key.size(), inputs.value.data(),
                                  inputs.value.size(), nullptr, &size, nullptr));
     }},
    {"wait_for_change", false, [](Inputs& inputs) { require_ok(inputs.client.wait_for_change(inputs.key, 0)); },
     [](Inputs& inputs) {
       inputs.release_views(
           coblob_wait_for_change(inputs.c_client, inputs.key.data(), inputs.key.size(), 0, 0, inputs.views.data()));
     }},
    {"wait_for_any", true, [](Inputs& inputs) { require_ok(inputs.client.wait_for_any(inputs.known_versions)); },
     [](Inputs& inputs) {
       size_t change_count = 0;
       require_ok(coblob_wait_for_any(inputs.c_client, inputs.c_known_versions.data(), inputs.keys.size(), 0,
                                      inputs.changes.data(), &change_count));
       coblob_release_view(&inputs.changes.front().view);
     }},
    {"stat", false, [](Inputs& inputs) { require_ok(inputs.client.stat(inputs.key)); },
     [](Inputs& inputs) {
       coblob_blob_info info{};
       require_ok(coblob_stat(inputs.c_client, inputs.key.data(), inputs.key.size(), 0, &info));
     }},
    {"set_ttl", false, [](Inputs& inputs) { require_ok(inputs.client.set_ttl(inputs.key, std::chrono::hours(1))); },
     [](Inputs& inputs) {
       require_ok(
           coblob_set_ttl(inputs.c_client, inputs.key.data(), inputs.key.size(), 3'600'000'000'000, nullptr, nullptr));
     }},
    {"get_many", true, [](Inputs& inputs) { require_ok(inputs.client.get_many(inputs.keys).back()); },
     [](Inputs& inputs) {
       inputs.release_views(coblob_get_many(inputs.c_client, inputs.c_keys.data(), inputs.keys.size(), nullptr,
                                            inputs.views.data(), inputs.statuses.data()));
     }},
    {"get_snapshot", true, [](Inputs& inputs) { require_ok(inputs.client.get_snapshot(inputs.keys)); },
     [](Inputs& inputs) {
       inputs.release_views(coblob_get_snapshot(inputs.c_client, inputs.c_keys.data(), inputs.keys.size(), 0,
                                                inputs.views.data(), inputs.statuses.data()));
     }},
    {"prefetch", true, [](Inputs& inputs) { require_ok(inputs.client.prefetch(inputs.keys)); },
     [](Inputs& inputs) { require_ok(coblob_prefetch(inputs.c_client, inputs.c_keys.data(), inputs.keys.size())); }},
    {"put", false, [](Inputs& inputs) { require_ok(inputs.client.put(inputs.key, inputs.value)); },
     [](Inputs& inputs) {
       require_ok(coblob_put(inputs.c_client, inputs.key.data(), inputs.key.size(), inputs.value.data(),
                             inputs.value.size(), nullptr, nullptr));
     }},
    {"put_async_and_flush", true, [](Inputs& inputs) { inputs.store_blobs(); },
     [](Inputs& inputs) {
       for (const coblob_key& key : inputs.c_keys) {
         require_ok(coblob_put_async(
             inputs.c_client, key.data, key.size, inputs.value.data(), inputs.value.size(), nullptr,
             [](void* /*context*/, coblob_status status, uint64_t /*version*/) { require_ok(status); }, nullptr));
       }
       require_ok(coblob_flush(inputs.c_client, 0));
     }},
    {"create_buffer_and_publish", false,
     [](Inputs& inputs) {
       require_ok(inputs.client.publish(inputs.key, *inputs.client.create_buffer(inputs.value.size())));
     },
     [](Inputs& inputs) {
       coblob_buffer buffer{};
       require_ok(coblob_create_buffer(inputs.c_client, inputs.value.size(), &buffer));
       require_ok(coblob_publish(inputs.c_client, inputs.key.data(), inputs.key.size(), &buffer, nullptr, nullptr));
     }},
    {"remove", false, [](Inputs& inputs) { require_ok(inputs.client.remove(inputs.key)); },
     [](Inputs& inputs) { require_ok(coblob_delete(inputs.c_client, inputs.key.data(), inputs.key.size(), nullptr)); },
     true},
    {"list", true, [](Inputs& inputs) { require_ok(inputs.client.list(Inputs::kPrefix)); },
     [](Inputs& inputs) {
       coblob_list_page page{};
       require_ok(coblob_list(inputs.c_client, Inputs::kPrefix.data(), Inputs::kPrefix.size(), nullptr, &page));
       coblob_release_list_page(&page);
     }},
    {"remove_prefix", true, [](Inputs& inputs) { require_ok(inputs.client.remove_prefix(Inputs::kPrefix)); },
     [](Inputs& inputs) {
       require_ok(coblob_delete_prefix(inputs.c_client, Inputs::kPrefix.data(), Inputs::kPrefix.size(), 0, nullptr));
     },
     true},
    {"connect_and_close", false, [](Inputs& /*inputs*/) { connect_to_node(0); },
     [](Inputs& /*inputs*/) {
       coblob_client* client = nullptr;
       require_ok(coblob_connect(get_cluster_nodes().front().socket.c_str(), &client));
       coblob_close(client);
     }},
};

void time_call(benchmark::State& state, Function call, bool is_destructive) {
  Inputs inputs(state.range(0), state.range(1));
  for ([[maybe_unused]] auto iteration : state) {
    call(inputs);
    if (!is_destructive) continue;
    state.PauseTiming();
    inputs.store_blobs();
    state.ResumeTiming();
  }
}

void register_call(const Case& test_case, const std::string& language, Function call) {
  const std::string name = test_case.name + ("/" + language);
  auto* entry = benchmark::RegisterBenchmark(name.c_str(), time_call, call, test_case.is_destructive)->UseRealTime();
  if (test_case.is_destructive) entry->Iterations(20);
  if (test_case.is_batch) {
    entry->Args({512, 4})->Args({512, 1000});
  } else {
    entry->Args({512, 1})->Args({1 << 20, 1})->Args({64 << 20, 1});
  }
}

// The argument is the number of keys of 512 B, none of which is cached.
void time_misses_from_c(benchmark::State& state) {
  static size_t next_number = 0;
  Inputs inputs(512, state.range(0));
  for ([[maybe_unused]] auto iteration : state) {
    state.PauseTiming();
    for (size_t index = 0; index < inputs.names.size(); ++index) {
      const std::string& name = inputs.names[index] = "calls/miss" + std::to_string(next_number++);
      inputs.c_keys[index] = {name.data(), name.size()};
    }
    inputs.store_blobs();
    state.ResumeTiming();
    inputs.release_views(coblob_get_many(inputs.c_client, inputs.c_keys.data(), inputs.c_keys.size(), nullptr,
                                         inputs.views.data(), inputs.statuses.data()));
  }
}
BENCHMARK(time_misses_from_c)->Name("miss/c")->Arg(1)->Iterations(2000)->UseRealTime();
BENCHMARK(time_misses_from_c)->Name("miss/c")->Arg(1000)->Iterations(30)->UseRealTime();

// Each thread has its own client, and rewrites 16 keys.
void time_concurrent_puts_from_c(benchmark::State& state) {
  coblob_client* client = nullptr;
  require_ok(coblob_connect(get_cluster_nodes().front().socket.c_str(), &client));
  const std::vector<std::byte> value(512);
  size_t put_count = 0;
  for ([[maybe_unused]] auto iteration : state) {
    const std::string key = "writers/" + std::to_string(state.thread_index()) + "/" + std::to_string(++put_count % 16);
    require_ok(coblob_put(client, key.data(), key.size(), value.data(), value.size(), nullptr, nullptr));
  }
  coblob_close(client);
  state.SetItemsProcessed(state.iterations());
}
BENCHMARK(time_concurrent_puts_from_c)->Name("concurrent_puts/c")->Threads(64)->Iterations(500)->UseRealTime();

// The argument is the number of arrays, each of 8 doubles.
void time_get_arrays(benchmark::State& state) {
  std::string header;
  for (int64_t index = 0; index < state.range(0); ++index) {
    header += (index == 0 ? "{\"layer." : ",\"layer.") + std::to_string(index) +
              R"(":{"dtype":"F64","shape":[8],"data_offsets":[)" + std::to_string(index * 64) + ',' +
              std::to_string(index * 64 + 64) + "]}";
  }
  header += '}';
  header.append(-header.size() % 8, ' ');
  const uint64_t header_size = header.size();
  const std::string preamble(reinterpret_cast<const char*>(&header_size), sizeof(header_size));
  const Client client = connect_to_node(0);
  require_ok(client.put("arrays", preamble + header + std::string(state.range(0) * 64, '\0')));
  for ([[maybe_unused]] auto iteration : state)
    require_ok(get_arrays(client, "arrays")->get_elements<double>("layer.0"));
}
BENCHMARK(time_get_arrays)->Name("get_arrays/cpp")->Arg(20)->Arg(10'000)->UseRealTime();

[[maybe_unused]] const bool kIsRegistered = [] {
  for (const Case& test_case : kCases) {
    register_call(test_case, "cpp", test_case.call_from_cpp);
    register_call(test_case, "c", test_case.call_from_c);
  }
  return true;
}();

}  // namespace
}  // namespace coblob::test
