// The coroutines of a dataset in a worker that loses an allocation.
#include "client_fixture.h"
#include "coblob/dataset.h"
#include "failure_injection.h"

namespace coblob::test {
namespace {

using DatasetFailureTest = ClientFixture;

TEST_F(DatasetFailureTest, CommitIsWholeAndReportsNoFalseFailure) {
  const Result<Dataset> dataset = client_.open_dataset("market");
  ASSERT_OK(dataset);
  ASSERT_OK(dataset->begin_transaction().commit());
  run_at_each_failure_point([&](FailurePoint point) {
    const std::string value = std::to_string(point.index) + (point.is_persistent ? "p" : "o");
    const Transaction transaction = dataset->begin_transaction();
    ASSERT_OK(transaction.put("usd", value));
    ASSERT_OK(transaction.put("eur", value));
    Status status = Status::kOutOfMemory;
    start_injection(point);
    try {
      status = transaction.commit().get_status();
    } catch (const std::bad_alloc&) {
      // Like put, commit throws only before it starts.
    }
    stop_injection();
    if (status == Status::kOutcomeUnknown) {
      ASSERT_OK(dataset->collect_garbage());  // The commit cannot take effect afterwards.
    }
    const Result<DatasetSnapshot> snapshot = dataset->get_snapshot();
    ASSERT_OK(snapshot);
    const bool is_committed = snapshot->get("usd")->get_text() == value;
    EXPECT_EQ(snapshot->get("eur")->get_text() == value, is_committed);
    if (status == Status::kOutcomeUnknown) return;
    EXPECT_EQ(is_committed, status == Status::kOk) << get_status_name(status);
    EXPECT_STATUS(transaction.commit(), is_committed ? Status::kInvalidArgument : Status::kOk) << value;
  });
}

}  // namespace
}  // namespace coblob::test
