# The documented subscription loop hung or raised

A model tester ran the first example of docs/subscriptions.md. It waited forever if the final key existed before the
subscription, because it checked for that key only after an event. It raised `NotFoundError` for a key that was deleted after
its event. It now checks before each wait, and reads with `get_many`.

Test: `test_subscription_recipe_handles_a_deleted_key_and_a_finished_producer` in `tests/python/test_python_samples.py`.
