# Polling with a timeout of 0 never saw a change

A model tester found that `wait_for_change` with a timeout of 0 never saw the change of an uncached key: an expired blocking
read is not sent. With less than 100 ms left, the wait now continues as `wait_for_any`, whose fetch outlives the call.

Test: `test_polling_with_a_zero_timeout_sees_the_change_of_an_uncached_key`.
