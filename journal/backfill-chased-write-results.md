# A slow backfill chased the results of new writes

Simulator seed 86611 failed with `no_recovery`: a joiner that copied 1,000 bytes per second was still incomplete after 60 s. Its cursor went through the
stored write results of each origin, and the origins added results faster than the pages took them.

The joiner gets those results from its own log. Each stored result now has the index of its entry, and the cursor keeps the source's commit index
at the last page of blobs. Later results and later keys are left out.

Leaving out all results after the joiner's base would be simpler. But a copied blob can be newer than the base, and a joiner that is removed before
it commits that entry can be the source of a salvage. The retry of a conditional put would then fail although its value is visible.
