#include <linux/filter.h>
#include <linux/seccomp.h>

#include "client_fixture.h"
#include "coblob/coblob.h"

namespace coblob::test {
namespace {

// Any later system call of this thread, other than exit_group, kills the process with SIGSYS.
void forbid_system_calls() {
  std::array<sock_filter, 4> instructions{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_exit_group, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
  }};
  const sock_fprog program{instructions.size(), instructions.data()};
  ASSERT_EQ(prctl(PR_SET_DUMPABLE, 0), 0);
  ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
}

class SystemCallTest : public ForkingFixture {
 protected:
  // Makes a million cached reads of each kind and then reads last_key. Returns the status of waitpid.
  int read_without_system_calls(std::string_view last_key) {
    const std::string value = make_value(512, 1);
    EXPECT_STATUS(client_.put("key", value), Status::kOk);
    run_command("set_lease_ms 600000");
    return ChildProcess([&] {
             coblob_client* c_client = nullptr;
             ASSERT_EQ(coblob_connect(socket_path_.c_str(), &c_client), COBLOB_OK);
             ASSERT_TRUE(client_.get("key") && !client_.get("absent"));
             const KeyHandle handle("key");
             std::array<std::byte, 512> copy{};
             coblob_view view{};
             forbid_system_calls();
             for (int count = 0; count < 1'000'000; ++count) {
               ASSERT_TRUE(client_.get("key")->get_text() == value && client_.get(handle) &&
                           client_.get_into("key", copy));
               ASSERT_EQ(client_.get("absent").get_status(), Status::kNotFound);
               ASSERT_EQ(coblob_get(c_client, "key", 3, nullptr, &view), COBLOB_OK);
               coblob_release_view(&view);
             }
             static_cast<void>(client_.get(last_key));
           })
        .wait_for_exit();
  }
};

TEST_F(SystemCallTest, CachedReadsMakeNoSystemCall) { EXPECT_EQ(read_without_system_calls("key"), 0); }

TEST_F(SystemCallTest, CheckerDetectsAMiss) { EXPECT_EQ(WTERMSIG(read_without_system_calls("uncached")), SIGSYS); }

}  // namespace
}  // namespace coblob::test
