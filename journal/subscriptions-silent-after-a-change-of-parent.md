# Subscriptions stayed silent after a change of parent

**Found by** a model tester. A child with 150 prefixes moved to a parent that had another 150, and 44 subscriptions got no event, gap or error.

**Cause.** The parent refused them at its limit of 256 prefixes, and the child retried for ever. A subscription that resumed after a restart of its daemon
waited in the same way if new ones had come first.

**Fix.** The limits refuse only new subscriptions. Resumed ones have room up to twice the limits, plus that for each possible child. A registration still
has at most 256 prefixes: the node cuts them to the greatest length at which they fit, and discards the further events.

**Cost.** Such a node gets the events of more keys than it needs.

**Test.** `test_subscriptions_move_to_a_parent_that_has_reached_its_limit`.
