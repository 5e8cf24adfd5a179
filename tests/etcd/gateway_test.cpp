#include "etcd/gateway.h"

#include <gtest/gtest.h>

namespace coblob::etcd {
namespace {

// The destructor races with the end of the attempt's thread. ThreadSanitizer reports any use of a destroyed member.
TEST(GatewayTest, DestructionAtTheEndOfAnAttemptCancelsItsCallback) {
  asio::io_context io_context;
  EtcdOptions options;
  options.endpoints = {"http://127.0.0.1:1"};  // The operation sends nothing.
  for (int round = 0; round < 500; ++round) {
    std::atomic<bool> has_run = false;
    std::optional<Gateway> gateway(std::in_place, io_context, options);
    gateway->run_single_attempt<bool>([&](Endpoint& /*endpoint*/) { return has_run = true; },
                                      [](std::optional<bool> /*result*/) { ADD_FAILURE() << "the callback has run"; });
    while (!has_run) std::this_thread::yield();
    gateway.reset();
    io_context.restart();
    EXPECT_EQ(io_context.poll(), 1U);
  }
}

}  // namespace
}  // namespace coblob::etcd
