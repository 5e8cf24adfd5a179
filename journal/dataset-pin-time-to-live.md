# `list_pins` reported a time to live that the pin never had

**Found by** a model tester. **How it showed:** about 4,000 of 18,000 pins of six hours were listed with 60 s.

**Cause:** the time came from the listing of the unconfirmed pin, and the contents from the later read of the confirmed one.

**Fix:** if their versions differ, a `stat` and the read are repeated for that pin.

**Test:** `ListedPinHasItsOwnTimeToLive`.
